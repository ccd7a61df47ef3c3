package admission

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// A buffer for incoming bytes starts at initialReadSize and grows by readGrowthFactor when it is
// full, so a stalled sender holds memory in proportion to what it sent, not to what it declared.
const (
	initialReadSize  = 32 << 10
	readGrowthFactor = 2
)

// Reservation is the part of the memory limit that one request holds. It is safe for concurrent use.
type Reservation struct {
	memory    *memoryLimit
	pool      Pool
	isEvicted atomic.Bool
	// refusedSize is the size of the last failed ReserveBuffer.
	refusedSize atomic.Int64

	// The other fields are guarded by the mutex of memory.
	size       int64
	isReleased bool
	// transfer is set between StartTransfer and FinishTransfer.
	transfer         *list.Element
	abort            func()
	transferredBytes int64
	// progressTime advances from startTime by the duration of each byte at MinTransferRate, but never past the
	// present, so the bytes that fill socket buffers earn no time.
	startTime, progressTime time.Time
}

// NewReservation returns an empty reservation in pool, which the caller must release.
func (c *Controller) NewReservation(pool Pool) *Reservation {
	return &Reservation{memory: &c.memory, pool: pool}
}

// GrowTo raises r to at least size bytes. If they are not free, it evicts lagging transfers and waits. It returns
// ErrMemoryExhausted or the error of ctx.
func (r *Reservation) GrowTo(ctx context.Context, size int64) error {
	m := r.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.tryGrow(r, size) {
		return r.CheckEviction()
	}
	if m.waiters.Len() >= maxQueueLength {
		return ErrMemoryExhausted
	}
	waiter := m.addWaiter(r, size)
	m.mutex.Unlock()
	select {
	case <-waiter.done:
	case <-time.After(maxRoutedWait):
	case <-ctx.Done():
	}
	m.mutex.Lock()
	if m.waiters.Remove(waiter.element); !m.tryGrow(r, size) {
		return cmp.Or(ctx.Err(), ErrMemoryExhausted)
	}
	return r.CheckEviction()
}

// CheckEviction returns ErrMemoryExhausted from before the abort of an evicted transfer.
func (r *Reservation) CheckEviction() error {
	if r.isEvicted.Load() {
		return ErrMemoryExhausted
	}
	return nil
}

// Release returns the bytes of r and ends its transfer. Later calls of GrowTo reserve nothing.
func (r *Reservation) Release() {
	m := r.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r.removeTransfer()
	if r.isReleased = true; r.size > 0 {
		m.setSize(r, 0)
		m.wakeWaiters()
	}
}

// StartTransfer declares that r is now held for as long as a client takes to send or to read. If the client lags while
// other requests wait for memory, abort is called to interrupt the transfer. It must not block, and it is never
// called after FinishTransfer or Release.
func (r *Reservation) StartTransfer(abort func()) {
	now := time.Now()
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.abort, r.startTime, r.progressTime, r.transferredBytes = abort, now, now, 0
	r.transfer = r.memory.transfers.PushBack(r)
}

// RecordProgress counts transferred bytes.
func (r *Reservation) RecordProgress(byteCount int) {
	now := time.Now()
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.transferredBytes += int64(byteCount)
	r.progressTime = r.progressTime.Add(min(time.Duration(byteCount)*time.Second/MinTransferRate, now.Sub(r.progressTime)))
}

// FinishTransfer keeps the bytes of r, which can no longer be evicted. It returns ErrMemoryExhausted if they were.
func (r *Reservation) FinishTransfer() error {
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.removeTransfer()
	return r.CheckEviction()
}

func (r *Reservation) removeTransfer() {
	if r.transfer != nil {
		r.memory.transfers.Remove(r.transfer)
		r.transfer = nil
	}
}

// ReadAtMost reads source until io.EOF or maxSize bytes into a pooled buffer that is charged to r, and records the progress.
func (r *Reservation) ReadAtMost(ctx context.Context, source io.Reader, maxSize int64) (*buffer.Buffer, error) {
	contents := &buffer.Buffer{}
	var length int
	var err error
	for err == nil && int64(length) < maxSize {
		if length == len(contents.Bytes) {
			contents, err = r.growBuffer(ctx, contents, maxSize)
			continue
		}
		var count int
		count, err = source.Read(contents.Bytes[length:])
		length += count
		r.RecordProgress(count)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		contents.Release()
		return nil, err
	}
	contents.Bytes = contents.Bytes[:length]
	return contents, nil
}

// growBuffer replaces full with a larger buffer, of at least the reserved size. After an error it returns full.
func (r *Reservation) growBuffer(ctx context.Context, full *buffer.Buffer, maxSize int64) (*buffer.Buffer, error) {
	r.memory.mutex.Lock()
	size := min(max(int64(len(full.Bytes))*readGrowthFactor, initialReadSize, r.size), maxSize)
	r.memory.mutex.Unlock()
	if err := r.GrowTo(ctx, size); err != nil {
		return full, err
	}
	grown := buffer.Get(int(size))
	copy(grown.Bytes, full.Bytes)
	full.Release()
	return grown, nil
}

type reservationKey struct{}

// WithReservation returns a context in which ReserveBuffer charges reservation. It serves a request
// whose size is known only to a lower layer.
func WithReservation(ctx context.Context, reservation *Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, reservation)
}

// RunCharged runs call WithReservation.
// If ReserveBuffer finds no memory, call fails, and is repeated once after r has grown. So the wait holds no slot and no connection.
func (r *Reservation) RunCharged(ctx context.Context, call func(context.Context) error) error {
	chargedCtx := WithReservation(ctx, r)
	err := call(chargedCtx)
	if size := r.refusedSize.Load(); size > 0 && errors.Is(err, errcode.Overloaded) {
		if err = r.GrowTo(ctx, size); err == nil {
			err = call(chargedCtx)
		}
	}
	return err
}

// ReserveBuffer grows the reservation of ctx, if it has one, before the caller allocates size bytes. It does not wait.
func ReserveBuffer(ctx context.Context, size int64) error {
	r, found := ctx.Value(reservationKey{}).(*Reservation)
	if !found {
		return nil
	}
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	if r.memory.tryGrow(r, size) {
		return nil
	}
	r.refusedSize.Store(size)
	return ErrMemoryExhausted
}
