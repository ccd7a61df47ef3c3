package objectstore

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	checkPageSize    = 1000
	checkConcurrency = 32
)

// CheckResult is the state of one object's photos.
type CheckResult struct {
	index.Name
	// IsMissing means that the store has proved the absence of a photo. Any other Err leaves that open.
	IsMissing bool
	Err       error
}

// CheckObjects reports, in order, each object that exists throughout the call. It is safe beside running gateways.
func (s *Store) CheckObjects(ctx context.Context, report func(CheckResult) error) error {
	buckets, err := s.Index.ListBuckets(ctx)
	for _, bucket := range buckets {
		if err := s.checkBucket(ctx, bucket.Name, report); err != nil && !errors.Is(err, s3error.NoSuchBucket) {
			return err
		}
	}
	return err
}

func (s *Store) checkBucket(ctx context.Context, bucket string, report func(CheckResult) error) error {
	for query := (index.ListQuery{Bucket: bucket, MaxEntryCount: checkPageSize}); ; {
		page, err := s.Index.ListObjects(ctx, query)
		if err != nil {
			return err
		}
		results := make([]CheckResult, len(page.Entries))
		var checks errgroup.Group
		checks.SetLimit(checkConcurrency)
		for position, entry := range page.Entries {
			checks.Go(func() error {
				results[position] = s.checkObject(ctx, index.Name{Bucket: bucket, Key: entry.Key})
				return ctx.Err()
			})
		}
		if err := checks.Wait(); err != nil {
			return err
		}
		for _, result := range results {
			if query.AfterKey = result.Key; errors.Is(result.Err, s3error.NoSuchKey) || errors.Is(result.Err, s3error.NoSuchBucket) {
				continue
			}
			if err := report(result); err != nil {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
	}
}

func (s *Store) checkObject(ctx context.Context, name index.Name) CheckResult {
	err := s.visitObject(ctx, name, func(content *index.Content) error {
		for _, photo := range content.Photos {
			if _, err := s.Client.GetMetadata(ctx, photo.ID); err != nil {
				return err
			}
		}
		return nil
	})
	return CheckResult{name, errors.Is(err, errPhotoMissing), err}
}
