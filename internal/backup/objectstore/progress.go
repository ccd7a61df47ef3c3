package objectstore

import (
	"context"
	"io"
)

type progressKey struct{}

// WithProgress makes the calls of a Store under the returned context report their progress. onProgress gets the number of
// bytes that have been transferred, or zero for a call that the store has answered. Any goroutine may call it.
func WithProgress(ctx context.Context, onProgress func(byteCount int)) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

// RecordProgress is for an implementation of Store.
func RecordProgress(ctx context.Context, byteCount int) {
	if onProgress, found := ctx.Value(progressKey{}).(func(int)); found {
		onProgress(byteCount)
	}
}

// ProgressReader passes the size of each read that has returned bytes to OnProgress.
type ProgressReader struct {
	io.Reader
	OnProgress func(byteCount int)
}

func (r ProgressReader) Read(destination []byte) (int, error) {
	byteCount, err := r.Reader.Read(destination)
	if byteCount > 0 {
		r.OnProgress(byteCount)
	}
	return byteCount, err
}
