package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

// ReadMonitor shows the progress of one read to another goroutine. The zero value is ready for use.
type ReadMonitor struct {
	mutex     sync.Mutex
	transfers []*peertable.Transfer
}

// ReadMonitored is Read with a monitor, which may be nil.
func (r *Reader) ReadMonitored(ctx context.Context, id photoid.ID, monitor *ReadMonitor) (*Photo, error) {
	return (&readOperation{Reader: r, ctx: ctx, id: id, monitor: monitor}).readPhoto()
}

// HasProgressWithin reports whether a server has sent a part of the photo within duration.
func (m *ReadMonitor) HasProgressWithin(duration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.transfers, func(transfer *peertable.Transfer) bool {
		return transfer.GetSize() > 0 && transfer.GetProgress(time.Now()).IdleTime < duration
	})
}

func (m *ReadMonitor) addTransfer(transfer *peertable.Transfer) {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.transfers = append(m.transfers, transfer)
	}
}
