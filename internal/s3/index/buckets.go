package index

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// Bucket is a row of the table buckets.
type Bucket struct {
	Name         string
	CreationTime time.Time
	// CORS is an XML document, or empty.
	CORS string
}

func scanBucket(row scanner) (bucket Bucket, err error) {
	err = row.Scan(&bucket.Name, unixTime{&bucket.CreationTime}, &bucket.CORS)
	return bucket, err
}

// CreateBucket succeeds without a change if the bucket exists, as S3 does in us-east-1.
func (x *Index) CreateBucket(ctx context.Context, name string) error {
	return x.write(ctx, func(s session) error {
		// The update makes a repeated request wait for the synchronous standby, as the first one does.
		_, err := s.execute(`INSERT INTO buckets VALUES ($1, {now}, '') ON CONFLICT (name) DO UPDATE SET cors = buckets.cors`, name)
		return err
	})
}

// GetBucket returns the bucket or s3error.NoSuchBucket.
func (x *Index) GetBucket(ctx context.Context, name string) (bucket Bucket, err error) {
	err = x.read(ctx, func(s session) error {
		bucket, err = scanBucket(s.queryRow(`SELECT name, creation_time, cors FROM buckets WHERE name = $1`, name))
		return replaceNoRows(err, s3error.NoSuchBucket)
	})
	return bucket, err
}

// ListBuckets returns all buckets in byte order.
func (x *Index) ListBuckets(ctx context.Context) ([]Bucket, error) {
	buckets, err := readRows(ctx, x, scanBucket, `SELECT name, creation_time, cors FROM buckets`)
	slices.SortFunc(buckets, func(a, b Bucket) int { return strings.Compare(a.Name, b.Name) })
	return buckets, err
}

// SetCORS replaces Bucket.CORS.
func (x *Index) SetCORS(ctx context.Context, name, cors string) error {
	return x.write(ctx, func(s session) error {
		_, err := scanString(s.queryRow(`UPDATE buckets SET cors = $2 WHERE name = $1 RETURNING name`, name, cors))
		return replaceNoRows(err, s3error.NoSuchBucket)
	})
}

// DeleteBucket deletes a bucket that has no object, and aborts its multipart uploads.
func (x *Index) DeleteBucket(ctx context.Context, name string) error {
	return x.write(ctx, func(s session) error {
		// This waits for each transaction that has called lockBucket, so the next statement sees its object.
		if _, err := scanString(s.queryRow(`DELETE FROM buckets WHERE name = $1 RETURNING name`, name)); err != nil {
			return replaceNoRows(err, s3error.NoSuchBucket)
		}
		keys, err := queryRows(s, scanString, `SELECT key FROM objects WHERE bucket = $1 ORDER BY key LIMIT 1`, name)
		if err != nil {
			return err
		} else if len(keys) > 0 {
			return s3error.BucketNotEmpty
		}
		_, err = s.abortUploads(`bucket = $1`, name)
		return err
	})
}

// lockBucket keeps the bucket from being deleted until the transaction ends.
func (s session) lockBucket(name string) error {
	_, err := scanString(s.queryRow(`SELECT name FROM buckets WHERE name = $1 {share}`, name))
	return replaceNoRows(err, s3error.NoSuchBucket)
}

// explainAbsence returns absenceErr if the bucket exists.
func (x *Index) explainAbsence(ctx context.Context, bucket string, absenceErr error) error {
	if _, err := x.GetBucket(ctx, bucket); err != nil {
		return err
	}
	return absenceErr
}
