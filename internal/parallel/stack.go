package parallel

import "runtime"

// requestFrameSize gives a stack of 16 KiB, the largest that the runtime caches per processor.
const requestFrameSize = 8 << 10

// GrowStack is the first call of a goroutine that is started per request and calls the transport or a disk. The runtime
// would otherwise double the stack several times, and adjust every frame each time (journal/uploads.md).
//
//go:noinline
func GrowStack() {
	var frame [requestFrameSize]byte
	runtime.KeepAlive(&frame)
}
