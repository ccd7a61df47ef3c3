// Package progress counts the work of a job.
package progress

import "sync/atomic"

// Counter is safe for concurrent use. The master cancels a job whose DoneBytes stops rising.
type Counter struct {
	DoneBytes, TotalBytes atomic.Int64
}

// AddUnplannedBytes counts finished work that TotalBytes did not include.
func (c *Counter) AddUnplannedBytes(byteCount int) {
	c.TotalBytes.Add(int64(byteCount))
	c.DoneBytes.Add(int64(byteCount))
}
