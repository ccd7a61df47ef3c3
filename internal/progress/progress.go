// Package progress counts the work of a job.
package progress

import "sync/atomic"

// Counter is safe for concurrent use. The master cancels a job whose DoneBytes stops rising.
type Counter struct {
	DoneBytes, TotalBytes atomic.Int64
}
