package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

// ReadMonitor shows the progress of one read to another goroutine. The zero value is ready for use.
type ReadMonitor struct {
	mutex      sync.Mutex
	transfers  []*peertable.Transfer
	wasRefused atomic.Bool
}

// ReadMonitored is Read with a monitor, which may be nil.
func (r *Router) ReadMonitored(ctx context.Context, id photoid.ID, monitor *ReadMonitor) (*Photo, error) {
	return (&readOperation{Router: r, ctx: ctx, id: id, monitor: monitor}).readPhoto()
}

// HasProgressWithin reports whether a server has sent a part of the photo within duration.
func (m *ReadMonitor) HasProgressWithin(duration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.transfers, func(transfer *peertable.Transfer) bool {
		return transfer.GetSize() > 0 && transfer.GetProgress(time.Now()).IdleTime < duration
	})
}

// WasRefused reports whether an overloaded server has refused a request that the read depends on.
func (m *ReadMonitor) WasRefused() bool { return m.wasRefused.Load() }

func (m *ReadMonitor) recordResult(finished *readAttempt, err error) {
	if m != nil && finished.MaxDuration == 0 && errors.Is(err, errcode.Overloaded) {
		m.wasRefused.Store(true)
	}
}

func (m *ReadMonitor) addTransfer(transfer *peertable.Transfer) {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.transfers = append(m.transfers, transfer)
	}
}
