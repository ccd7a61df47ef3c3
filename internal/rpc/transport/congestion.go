package transport

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// delaySampleDivisor is the inverse weight of one sample in the average reply delay.
	delaySampleDivisor = 8
	// delayHalfLife lets an address that callers avoid for its delay get new samples.
	delayHalfLife = 2 * time.Second
	// maxQueuedDelay bounds the product of an address's reply delay and the prompt calls in flight to it.
	// With n clients and a service time s, the server's queue settles at sqrt(n * s * maxQueuedDelay).
	maxQueuedDelay = time.Second
	// congestionTimeout is the longest wait for that bound.
	congestionTimeout = time.Second
)

var errCongested = errcode.Overloaded.Errorf("the server is overloaded: the request waited over %v for the replies to earlier ones", congestionTimeout)

// congestionWindow limits the prompt calls to one address by the time from a request to the start of its
// reply. That time includes the queues of the server's kernel and link, which its process cannot see, and
// in which excess reads would delay the polls and the probes until leases expire.
type congestionWindow struct {
	// queueHead is held by the oldest waiting call, which waits for callFinished.
	queueHead    chan struct{}
	callFinished wait.Signal

	mutex        sync.Mutex
	callCount    int
	averageDelay time.Duration
	sampleTime   time.Time
	// silenceStart is the send time of the first request since the last reply, or zero.
	silenceStart time.Time
}

func newCongestionWindow() *congestionWindow {
	return &congestionWindow{queueHead: make(chan struct{}, 1), callFinished: wait.NewSignal()}
}

// startCall waits until the window admits a call, for which the caller must then call finishCall.
func (w *congestionWindow) startCall(ctx context.Context) error {
	if len(w.queueHead) == 0 && w.tryStartCall() {
		return nil
	}
	timeout := time.After(congestionTimeout)
	select {
	case w.queueHead <- struct{}{}:
		defer func() { <-w.queueHead }()
	case <-timeout:
		return errCongested
	case <-ctx.Done():
		return ctx.Err()
	}
	for !w.tryStartCall() {
		select {
		case <-w.callFinished:
		case <-timeout:
			return errCongested
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *congestionWindow) tryStartCall() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.callCount > 0 && time.Duration(w.callCount)*w.getDelay(time.Now()) >= maxQueuedDelay {
		return false
	}
	w.callCount++
	return true
}

func (w *congestionWindow) finishCall() {
	w.mutex.Lock()
	w.callCount--
	w.mutex.Unlock()
	w.callFinished.Notify()
}

func (w *congestionWindow) recordRequest(sendTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.silenceStart.IsZero() {
		w.silenceStart = sendTime
	}
}

func (w *congestionWindow) recordReply(sendTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	delay := w.getDelay(now)
	w.averageDelay, w.sampleTime = delay+(now.Sub(sendTime)-delay)/delaySampleDivisor, now
	w.silenceStart = time.Time{}
}

// getDelay returns the decayed average. The caller holds mutex.
func (w *congestionWindow) getDelay(now time.Time) time.Duration {
	return time.Duration(float64(w.averageDelay) * math.Exp2(-float64(now.Sub(w.sampleTime))/float64(delayHalfLife)))
}

// EstimateDelay returns the recent reply delay of address, multiplied by one more than the number of calls
// in flight to it. The delay is at least the time for which requests have had no reply.
// Otherwise the average of a silent address would decay, and make it the preferred one.
func (c *Client) EstimateDelay(address string) time.Duration {
	target := c.findEndpoint(address)
	if target == nil {
		return 0
	}
	target.window.mutex.Lock()
	defer target.window.mutex.Unlock()
	now, callCount := time.Now(), target.callCount.Load()
	delay := target.window.getDelay(now)
	if !target.window.silenceStart.IsZero() {
		delay = max(delay, now.Sub(target.window.silenceStart))
	}
	return delay * time.Duration(callCount+1)
}

// SetReportedDelay stores the delay that the node on address has measured for itself.
func (c *Client) SetReportedDelay(address string, delay time.Duration) {
	c.getOrCreateEndpoint(address).reportedDelay.Store(int64(delay))
}

// GetReportedDelay returns the value of SetReportedDelay, or zero once address has been unused for expiryInterval.
func (c *Client) GetReportedDelay(address string) time.Duration {
	if target := c.findEndpoint(address); target != nil {
		return time.Duration(target.reportedDelay.Load())
	}
	return 0
}
