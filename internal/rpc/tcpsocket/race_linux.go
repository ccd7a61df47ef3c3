//go:build race

package tcpsocket

import "sync/atomic"

var socketOperationCount atomic.Uint64

// synchronizeRaceDetector tells the race detector that a send happens before the receive of its bytes,
// as the syscall package does for ordinary reads and writes.
func synchronizeRaceDetector() { socketOperationCount.Add(1) }
