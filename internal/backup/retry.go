package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// An object is damaged once maxObjectFailureCount reads of it have failed in a row, and the marker was readable after each.
	maxObjectFailureCount = 5
	// minReadRetryDelay doubles with each failure, up to maxReadRetryDelay.
	minReadRetryDelay, maxReadRetryDelay = 50 * time.Millisecond, 2 * time.Second
	// segmentOutageTimeout is the time for which the read of a segment waits for a store that does not answer. An import
	// that fails has to read its whole volume again.
	segmentOutageTimeout = 2 * time.Minute
)

// retryRead calls read, which reads the object name, until its result is final. It returns errcode.Corrupt for an object
// that the store cannot read, as with a bad sector, and the error of read once the store has failed for outageTimeout.
func (b *Backup) retryRead(ctx context.Context, name string, outageTimeout time.Duration, read func() error) error {
	var outageTime time.Time
	for delay, failureCount := minReadRetryDelay, 0; ; delay = min(2*delay, maxReadRetryDelay) {
		err := read()
		if err == nil || ctx.Err() != nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if b.isMarkerReadable(ctx) {
			_, isKnown := b.unreadableNames.Load(name)
			if failureCount++; isKnown || failureCount == maxObjectFailureCount {
				b.unreadableNames.Store(name, true)
				return b.newDamageError(name, "is unreadable: %v", err)
			}
		} else if failureCount, outageTime = 0, cmp.Or(outageTime, time.Now()); time.Since(outageTime) >= outageTimeout {
			return err
		}
		if !wait.Sleep(ctx, delay) {
			return err
		}
	}
}

func (b *Backup) isMarkerReadable(ctx context.Context) bool {
	return slices.ContainsFunc([]string{markerName, markerName + copySuffix}, func(name string) bool {
		_, err := b.store.Read(ctx, name)
		return err == nil
	})
}

// readContents is Store.Read with the retries of retryRead.
func (b *Backup) readContents(ctx context.Context, name string, outageTimeout time.Duration) (contents []byte, err error) {
	err = b.retryRead(ctx, name, outageTimeout, func() (err error) {
		contents, err = b.store.Read(ctx, name)
		return err
	})
	return contents, err
}

// readSegmentRange is Store.ReadRange with the retries of retryRead.
func (b *Backup) readSegmentRange(ctx context.Context, name string, offset int64, destination []byte) error {
	return b.retryRead(ctx, name, segmentOutageTimeout, func() error { return b.store.ReadRange(ctx, name, offset, destination) })
}
