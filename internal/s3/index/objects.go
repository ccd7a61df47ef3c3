package index

import (
	"context"
	"database/sql"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	selectObject = `SELECT ` + contentColumns + ` FROM objects WHERE bucket = $1 AND key = $2`
	// uniqueViolationCode is an SQLSTATE.
	uniqueViolationCode = "23505"
)

// Name identifies an object.
type Name struct{ Bucket, Key string }

// Precondition returns an error unless a write may replace current, which is nil if the key does not exist.
type Precondition func(current *Content) error

// GetObject returns the last committed content of name.
func (x *Index) GetObject(ctx context.Context, name Name) (content *Content, err error) {
	err = x.read(ctx, func(s session) error {
		content, err = scanContent(s.queryRow(selectObject, name.Bucket, []byte(name.Key)))
		return err
	})
	if errors.Is(err, sql.ErrNoRows) {
		return nil, x.explainAbsence(ctx, name.Bucket, s3error.NoSuchKey)
	}
	return content, err
}

// PutObject makes content, whose photos write has stored, the object of name.
func (x *Index) PutObject(ctx context.Context, name Name, content *Content, write Write, check Precondition) error {
	if isPostgres := x.committer == nil; isPostgres && len(write.Attempts) == 1 && check(nil) == nil {
		if wasInserted, err := x.insertNewObject(ctx, name, content, write); wasInserted || err != nil {
			return err
		}
	}
	return x.write(ctx, func(s session) error {
		if err := s.lockBucket(name.Bucket); err != nil {
			return err
		}
		if err := s.commitAttempts(write); err != nil {
			return err
		}
		return s.replaceObject(name, content, check)
	})
}

// insertNewObject commits the usual put, of one photo under a new key, in one round trip to PostgreSQL instead of six.
// It takes the locks in the order of PutObject's transaction, and changes nothing unless it inserts the row.
func (x *Index) insertNewObject(ctx context.Context, name Name, content *Content, write Write) (wasInserted bool, err error) {
	rowCount, err := x.writeStatement(ctx, `WITH committed AS (
			DELETE FROM attempts WHERE write_id = $8 AND attempt = $9
			AND EXISTS (SELECT 1 FROM buckets WHERE name = $1 {share})
			AND NOT EXISTS (SELECT 1 FROM objects WHERE bucket = $1 AND key = $2) RETURNING 1)
		INSERT INTO objects SELECT $1, $2, $3, $4, $5, $6, $7 FROM committed`,
		append(content.listValues(name.Bucket, []byte(name.Key)), write.ID, string(write.Attempts[0]))...)
	if failure, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && failure.Code == uniqueViolationCode {
		return false, nil // A concurrent put has inserted the key, and the whole statement is rolled back.
	}
	return rowCount == 1, err
}

func (s session) replaceObject(name Name, content *Content, check Precondition) error {
	values := content.listValues(name.Bucket, []byte(name.Key))
	// A missing row cannot be locked, so an insert may lose to another one. The timeout of s bounds the repetitions.
	for {
		current, err := scanContent(s.queryRow(selectObject+` {lock}`, name.Bucket, []byte(name.Key)))
		if err := replaceNoRows(err, nil); err != nil {
			return err
		}
		if err := check(current); err != nil {
			return err
		}
		if current != nil {
			if err := s.discardPhotos(current.Photos); err != nil {
				return err
			}
			_, err = s.execute(`UPDATE objects SET (`+contentColumns+`) = ($3, $4, $5, $6, $7) WHERE bucket = $1 AND key = $2`, values...)
			return err
		}
		rowCount, err := s.execute(`INSERT INTO objects VALUES ($1, $2, $3, $4, $5, $6, $7) ON CONFLICT DO NOTHING`, values...)
		if err != nil || rowCount == 1 {
			return err
		}
	}
}

// DeleteObjects deletes those of keys that exist.
func (x *Index) DeleteObjects(ctx context.Context, bucket string, keys ...string) error {
	return x.write(ctx, func(s session) error {
		if err := s.lockBucket(bucket); err != nil {
			return err
		}
		// All transactions lock their keys in one order, and so cannot deadlock.
		for _, key := range slices.Sorted(slices.Values(keys)) {
			if err := s.discardRows(`DELETE FROM objects WHERE bucket = $1 AND key = $2`, bucket, []byte(key)); err != nil {
				return err
			}
		}
		return nil
	})
}
