package requesttrace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// maxCallCount bounds the calls that a trace keeps. A large photo needs hundreds of ranges.
	maxCallCount = 32
	// maxDescribedCount bounds the calls with one result in a description.
	maxDescribedCount = 4
	// LocalAddress is the address of a call that the node answers itself.
	LocalAddress = "this server"
)

// Trace holds the calls of one request. It is safe for concurrent use, and the methods of a nil trace do nothing.
type Trace struct {
	id        ID
	startTime time.Time

	mutex sync.Mutex
	calls []*Call
	// firstCall and firstCalls spare a request with one call two allocations.
	firstCall  Call
	firstCalls [1]*Call
}

// Call is one RPC of a trace. The mutex of that trace guards its fields.
type Call struct {
	trace           *Trace
	method, address string
	// startOffset is the time since the start of the trace, and duration is valid once isDone.
	startOffset, duration time.Duration
	isDone                bool
	err                   error
	// timing is nil unless the call has returned a photo.
	timing *Timing
}

// New starts a trace with a random ID.
func New() *Trace { return &Trace{id: newID(), startTime: time.Now()} }

type contextKey struct{}

// NewContext returns a context whose RPCs are recorded in t.
func NewContext(ctx context.Context, t *Trace) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// FromContext returns the trace of ctx, or nil.
func FromContext(ctx context.Context) *Trace {
	t, _ := ctx.Value(contextKey{}).(*Trace)
	return t
}

// Restart excludes the time so far from t, which has no call yet.
func (t *Trace) Restart() { t.startTime = time.Now() }

// GetID returns zero if t is nil.
func (t *Trace) GetID() ID {
	if t == nil {
		return 0
	}
	return t.id
}

// StartCall records the start of a call of method on address.
func (t *Trace) StartCall(method, address string) *Call {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call, now := &t.firstCall, time.Since(t.startTime)
	if t.calls == nil {
		t.calls = t.firstCalls[:0]
	} else {
		call = new(Call)
	}
	*call = Call{trace: t, method: method, address: address, startOffset: now}
	if len(t.calls) == maxCallCount {
		slices.SortFunc(t.calls, compareByDuration(now))
		t.calls = t.calls[:maxCallCount/2]
	}
	t.calls = append(t.calls, call)
	return call
}

// Finish records the result of c, which may be nil. timing, if not nil, is that of the server's reply with a photo.
func (c *Call) Finish(timing *Timing, err error) {
	if c == nil {
		return
	}
	c.trace.mutex.Lock()
	defer c.trace.mutex.Unlock()
	if c.duration, c.isDone, c.err = time.Since(c.trace.startTime)-c.startOffset, true, err; err == nil {
		c.timing = timing
	}
}

func (c *Call) getDuration(now time.Duration) time.Duration {
	if c.isDone {
		return c.duration
	}
	return now - c.startOffset
}

// compareByDuration puts the longest call first.
func compareByDuration(now time.Duration) func(a, b *Call) int {
	return func(a, b *Call) int { return cmp.Compare(b.getDuration(now), a.getDuration(now)) }
}

// FormatServerTiming returns a Server-Timing header and the duration of t so far. The header has the phases of the last
// reply with a photo, if there is one.
func (t *Trace) FormatServerTiming() (header string, total time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	total = time.Since(t.startTime)
	queue, last := total, (*Call)(nil)
	// Calls are dropped and reordered, but never firstCall's fields.
	if t.calls != nil {
		queue = t.firstCall.startOffset
	}
	for _, call := range t.calls {
		if call.timing != nil && (last == nil || call.startOffset+call.duration > last.startOffset+last.duration) {
			last = call
		}
	}
	encoded := make([]byte, 0, 160)
	if last == nil {
		encoded = appendMetric(encoded, "queue", queue)
	} else {
		encoded = appendMetric(encoded, "queue", queue+last.timing.Queue)
		encoded = appendMetric(encoded, "barrier", last.timing.Barrier)
		encoded = appendMetric(encoded, "disk", last.timing.Disk)
		encoded = appendMetric(encoded, "reconstruction", last.timing.Reconstruction)
		if last != &t.firstCall {
			encoded = appendMetric(encoded, "failover", last.startOffset-queue)
		}
	}
	return string(appendMetric(encoded, "total", total)), total
}

// DescribeCalls lists the longest calls with each result, in the order of their starts. Unresponsive peers thus hide no slow one.
func (t *Trace) DescribeCalls() string {
	if t == nil {
		return ""
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Since(t.startTime)
	var selected []*Call
	countsByResult := map[string]int{}
	for _, call := range slices.SortedStableFunc(slices.Values(t.calls), compareByDuration(now)) {
		result := call.describeResult()
		if countsByResult[result]++; countsByResult[result] <= maxDescribedCount {
			selected = append(selected, call)
		}
	}
	slices.SortStableFunc(selected, func(a, b *Call) int { return cmp.Compare(a.startOffset, b.startOffset) })
	descriptions := make([]string, len(selected))
	for index, call := range selected {
		descriptions[index] = fmt.Sprintf("%s on %s: %s after %v", call.method, call.address, call.describeResult(), round(call.getDuration(now)))
		if call.timing != nil {
			descriptions[index] += " (" + call.timing.String() + ")"
		}
	}
	return strings.Join(descriptions, "; ")
}

// describeResult gives only the class of an error, whose message may name the photo.
func (c *Call) describeResult() string {
	switch {
	case !c.isDone, isInterruption(c.err):
		return "no reply"
	case c.err != nil:
		return string(errcode.Classify(c.err))
	}
	return "ok"
}
