package router

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
)

// The number of reads, outliers excluded, and of uploads that a reader and its clones run at once.
const (
	minWindowSize     = 128
	windowSizePerCore = 16
	// minServerWindowSize is the size to which a server's window shrinks while most requests are slow.
	minServerWindowSize = 16
	// clientUploadWindowSize admits the highest --concurrency of "bellstore put".
	clientUploadWindowSize = 1024
)

// newWindows gives a client fixed windows, because its latency may be distance and not queueing.
func newWindows(config Config) (reads, uploads *admission.Window) {
	size := max(minWindowSize, windowSizePerCore*runtime.GOMAXPROCS(0))
	if config.ReadLocal == nil {
		return admission.NewWindow(size), admission.NewWindow(clientUploadWindowSize)
	}
	return admission.NewAdaptiveWindow(minServerWindowSize, size), admission.NewAdaptiveWindow(minServerWindowSize, size)
}

// readSlot is the admission of one read to this process. It is safe for concurrent use.
type readSlot struct {
	window     *admission.Window
	startTime  time.Time
	isReleased atomic.Bool
}

func (s *sharedState) admitRead(ctx context.Context) (*readSlot, error) {
	if err := s.readWindow.AcquireSlot(ctx); err != nil {
		return nil, err
	}
	return &readSlot{window: s.readWindow, startTime: time.Now()}, nil
}

// yield gives the slot up for the rest of a read that waits for something other than this process. Otherwise
// the reads of a silent server or an unreadable volume would starve the others.
func (s *readSlot) yield() {
	if !s.isReleased.Swap(true) {
		s.window.ReleaseSlot(0)
	}
}

func (s *readSlot) release() {
	if !s.isReleased.Swap(true) {
		s.window.ReleaseSlot(time.Since(s.startTime))
	}
}
