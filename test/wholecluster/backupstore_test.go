package wholecluster

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// faultyLocation is a directory in which a share of the calls is delayed, or fails before or after its effect.
type faultyLocation struct {
	objectstore.Directory
	random *rand.Rand
	// faultPercent is that share.
	faultPercent atomic.Int32
	// writeInterval is the duration for which each quarter of a segment is in transit.
	writeInterval atomic.Int64
	// volumeCallCount counts the calls on the objects of any volume.
	volumeCallCount atomic.Int64
}

type faultyStore struct {
	objectstore.Store
	location *faultyLocation
}

func (l *faultyLocation) Open(ctx context.Context) (objectstore.Store, error) {
	store, err := l.Directory.Open(ctx)
	return faultyStore{store, l}, err
}

// runCall lets a delayed call take effect after its caller has given up, as a request in the network does.
func (l *faultyLocation) runCall(ctx context.Context, name string, call func(context.Context) error) error {
	if strings.HasPrefix(name, "volumes/") {
		l.volumeCallCount.Add(1)
	}
	if ctx.Err() != nil || l.random.Int32N(100) >= l.faultPercent.Load() {
		return call(ctx)
	}
	switch l.random.IntN(3) {
	case 0:
		time.Sleep(time.Duration(l.random.Int64N(int64(20*time.Second))) >> l.random.IntN(8))
		return call(context.WithoutCancel(ctx))
	case 1:
		_ = call(ctx) // Its reply is lost.
	}
	return syscall.EIO
}

func (s faultyStore) Create(ctx context.Context, name string, contents []byte) error {
	if interval := time.Duration(s.location.writeInterval.Load()); interval > 0 && strings.HasSuffix(name, ".segment") {
		for range 4 {
			if !wait.Sleep(ctx, interval) {
				return ctx.Err()
			}
			objectstore.RecordProgress(ctx, len(contents)/4)
		}
	}
	return s.location.runCall(ctx, name, func(ctx context.Context) error { return s.Store.Create(ctx, name, contents) })
}

func (s faultyStore) Remove(ctx context.Context, name string) error {
	return s.location.runCall(ctx, name, func(ctx context.Context) error { return s.Store.Remove(ctx, name) })
}

func (s faultyStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	return s.location.runCall(ctx, name, func(ctx context.Context) error { return s.Store.ReadRange(ctx, name, offset, destination) })
}

func (s faultyStore) Read(ctx context.Context, name string) (contents []byte, err error) {
	err = s.location.runCall(ctx, name, func(ctx context.Context) (err error) {
		contents, err = s.Store.Read(ctx, name)
		return err
	})
	return contents, err
}

func (s faultyStore) List(ctx context.Context, directory string) (names []string, err error) {
	err = s.location.runCall(ctx, directory, func(ctx context.Context) (err error) {
		names, err = s.Store.List(ctx, directory)
		return err
	})
	return names, err
}
