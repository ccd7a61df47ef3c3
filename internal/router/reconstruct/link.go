package reconstruct

import (
	"sync"
	"time"
)

// linkSampleLifetime is long, because the capacity of a link is a property of its hardware.
const linkSampleLifetime = 10 * time.Minute

// linkCapacity is a lower bound of the rate of this process's link: the best that a recent stripe has reached, from its first
// request to its last byte. The zero value has no sample.
type linkCapacity struct {
	mutex sync.Mutex
	// byteTime is in nanoseconds.
	byteTime   float64
	expiryTime time.Time
}

func (l *linkCapacity) recordTransfer(size int, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now, sample := time.Now(), float64(duration)/float64(max(size, 1)); sample <= l.byteTime || now.After(l.expiryTime) {
		l.byteTime, l.expiryTime = sample, now.Add(linkSampleLifetime)
	}
}

// limitDuration returns estimate, or the time in which the link is known to carry size bytes if that is less.
func (l *linkCapacity) limitDuration(size int, estimate time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Now().After(l.expiryTime) {
		return estimate
	}
	return min(estimate, time.Duration(l.byteTime*float64(size)))
}

// estimateTransferTime returns the time for which size bytes occupy the link. The typical rate of a reply alone would
// mistake busy CPUs, or a lack of samples, for a slow link.
func (r *Reconstructor) estimateTransferTime(size int) time.Duration {
	peers := r.config.Planner.Peers
	return r.link.limitDuration(size, peers.EstimateCompletion("", size)-peers.EstimateCompletion("", 0))
}
