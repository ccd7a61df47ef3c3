package admission

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	minBudgetBytes = 512 << 20
	// minBudgetBodyCount sizes a budget for bodies that are too large for minBudgetBytes.
	minBudgetBodyCount = 4
	// A buffer for incoming bytes starts at initialReadSize and grows by readGrowthFactor when it is
	// full, so a stalled sender holds memory in proportion to what it sent, not to what it declared.
	initialReadSize  = 32 << 10
	readGrowthFactor = 16
)

// ErrBudgetExhausted is the refusal of a Budget in this process.
var ErrBudgetExhausted = errcode.Overloaded.Errorf("the server is overloaded: its memory budget for photo transfers is exhausted")

// Budget bounds memory that is held for as long as a remote client chooses. It never queues.
type Budget struct {
	mutex     sync.Mutex
	freeBytes int64
}

// GetBudgetSize returns the size of a budget for bodies of at most maxBodySize bytes.
func GetBudgetSize(maxBodySize int64) int64 {
	return max(minBudgetBytes, minBudgetBodyCount*maxBodySize)
}

// NewBudget returns a budget of size bytes.
func NewBudget(size int64) *Budget { return &Budget{freeBytes: size} }

// Reservation is the part of a Budget that one request holds. It is safe for concurrent use.
type Reservation struct {
	budget *Budget
	// size and isReleased are guarded by budget.mutex.
	size       int64
	isReleased bool
}

// NewReservation returns an empty reservation, which the caller must release.
func (b *Budget) NewReservation() *Reservation { return &Reservation{budget: b} }

// GrowTo raises r to at least size bytes, or returns errcode.Overloaded. As many bytes must remain
// free, so large transfers cannot lock out smaller ones.
func (r *Reservation) GrowTo(size int64) error {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if size <= r.size || r.isReleased {
		return nil
	}
	remainingBytes := r.budget.freeBytes - (size - r.size)
	if remainingBytes < size {
		return ErrBudgetExhausted
	}
	r.budget.freeBytes, r.size = remainingBytes, size
	return nil
}

// Release returns the bytes of r to the budget. Later calls of GrowTo reserve nothing.
func (r *Reservation) Release() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.budget.freeBytes += r.size
	r.size, r.isReleased = 0, true
}

// ReadAtMost reads source until io.EOF or maxSize bytes into a pooled buffer that is charged to r.
func (r *Reservation) ReadAtMost(source io.Reader, maxSize int64) (*buffer.Buffer, error) {
	contents := &buffer.Buffer{}
	var length int
	var err error
	for err == nil && int64(length) < maxSize {
		if length == len(contents.Bytes) {
			contents, err = r.growBuffer(contents, maxSize)
			continue
		}
		var count int
		count, err = source.Read(contents.Bytes[length:])
		length += count
	}
	if err != nil && !errors.Is(err, io.EOF) {
		contents.Release()
		return nil, err
	}
	contents.Bytes = contents.Bytes[:length]
	return contents, nil
}

// growBuffer replaces full with a larger buffer. After an error it returns full.
func (r *Reservation) growBuffer(full *buffer.Buffer, maxSize int64) (*buffer.Buffer, error) {
	size := min(max(int64(len(full.Bytes))*readGrowthFactor, initialReadSize), maxSize)
	if err := r.GrowTo(size); err != nil {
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

// ReserveBuffer grows the reservation of ctx, if it has one, before the caller allocates size bytes.
func ReserveBuffer(ctx context.Context, size int64) error {
	if reservation, found := ctx.Value(reservationKey{}).(*Reservation); found {
		return reservation.GrowTo(size)
	}
	return nil
}
