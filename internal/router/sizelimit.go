package router

import "context"

type maxSizeKey struct{}

// WithMaxRecordSize returns a context in which the read of a larger record may fail with errcode.TooLarge and its RecordSize, before any transfer.
func WithMaxRecordSize(ctx context.Context, size int) context.Context {
	if size == 0 {
		return ctx
	}
	return context.WithValue(ctx, maxSizeKey{}, size)
}

// getMaxRecordSize returns zero for no limit.
func getMaxRecordSize(ctx context.Context) int {
	size, _ := ctx.Value(maxSizeKey{}).(int)
	return size
}
