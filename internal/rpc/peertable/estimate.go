package peertable

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"
)

const (
	// sampleDivisor is the inverse weight of one sample in an average.
	sampleDivisor = 8
	// halfLife lets a peer that callers avoid for its estimate get new samples.
	halfLife = 2 * time.Second
	// rateHalfLife is longer, because a peer's rate is mostly a property of its hardware.
	rateHalfLife = 8 * halfLife
	// defaultByteTime, in nanoseconds, is that of 2 Gbit/s. It applies without recent samples.
	defaultByteTime = 4
	// RequestBytes is the number of body bytes that cost as much as one request. A smaller body is no sample of a rate.
	RequestBytes = 64 << 10
)

// decayValue moves value toward limit, halfway for each period of its age.
func decayValue(value, limit float64, age, period time.Duration) float64 {
	return limit + (value-limit)*math.Exp2(-float64(age)/float64(period))
}

// median follows the median of recent samples from all peers. Up to 4 slow members of 14 do not raise it; distance,
// or a saturated CPU or link of this process, does. Concurrent samples may overwrite each other.
type median struct {
	// idleValue is what the median decays to.
	idleValue  float64
	valueBits  atomic.Uint64
	sampleTime atomic.Int64
}

func (m *median) getValue(now time.Duration) float64 {
	return decayValue(math.Float64frombits(m.valueBits.Load()), m.idleValue, now-time.Duration(m.sampleTime.Load()), halfLife)
}

func (m *median) addSample(sample float64, now time.Duration) {
	const step = 1 + 1.0/(2*sampleDivisor)
	value := math.Float64frombits(m.valueBits.Load())
	switch {
	case now-time.Duration(m.sampleTime.Load()) > halfLife || value == 0:
		value = sample
	case sample > value:
		value *= step
	default:
		value /= step
	}
	m.valueBits.Store(math.Float64bits(value))
	m.sampleTime.Store(int64(now))
}

// RecordRequest is called when a request is sent that an idle peer answers at once. Pass its result to RecordDelay.
func (p *Peer) RecordRequest() (sendTime time.Duration) {
	sendTime = p.table.getTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requestTime == 0 {
		p.requestTime = sendTime
	}
	return sendTime
}

// RecordDelay is called at the start of the reply to such a request. The delay includes the queues of the peer's
// kernel and link, which its process cannot see.
func (p *Peer) RecordDelay(sendTime time.Duration) {
	now := p.table.getTime()
	p.table.typicalDelay.addSample(float64(now-sendTime), now)
	p.table.leastDelay.addSample(now-sendTime, now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addDelaySample(sendTime, now)
}

// addDelaySample needs mutex.
func (p *Peer) addDelaySample(sendTime, now time.Duration) {
	delay := p.getDelay(now)
	p.delay, p.delayTime, p.requestTime = delay+(now-sendTime-delay)/sampleDivisor, now, 0
}

// RecordBody is called when a reply's body of size bytes has arrived within duration.
func (p *Peer) RecordBody(size int64, duration time.Duration) {
	p.recordLatestRate(size, duration)
	if size < RequestBytes {
		return
	}
	now, sample := p.table.getTime(), float64(duration)/float64(size)
	p.table.typicalByteTime.addSample(sample, now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	byteTime := p.getByteTime(p.table.typicalByteTime.getValue(now), now)
	p.byteTime, p.byteTimeTime = byteTime+(sample-byteTime)/sampleDivisor, now
}

// getDelay returns the decayed average. The caller holds mutex.
func (p *Peer) getDelay(now time.Duration) time.Duration {
	return time.Duration(decayValue(float64(p.delay), 0, now-p.delayTime, halfLife))
}

// getCurrentDelay is getDelay, or the time for which requests have had no reply if that is longer. The caller holds mutex.
func (p *Peer) getCurrentDelay(now time.Duration) time.Duration {
	return max(p.getDelay(now), now-cmp.Or(p.requestTime, now))
}

// getByteTime returns the average, which decays to the typical one. The caller holds mutex.
func (p *Peer) getByteTime(typical float64, now time.Duration) float64 {
	return decayValue(p.byteTime, typical, now-p.byteTimeTime, rateHalfLife)
}

// EstimateCompletion returns the time in which address would deliver size bytes, behind the calls in flight to it.
// A peer with few samples counts as a little faster than the typical one, so that it gets more. The delay is at least
// the time for which requests or probes have had no reply, or a silent peer would decay into the preferred one.
func (t *Table) EstimateCompletion(address string, size int) time.Duration {
	now := t.getTime()
	delay, byteTime, callCount := time.Duration(t.typicalDelay.getValue(now)/2), t.typicalByteTime.getValue(now), int64(0)
	if peer := t.findPeer(address); peer != nil {
		peer.mutex.Lock()
		delay, byteTime = max(delay, peer.getCurrentDelay(now), peer.getSilenceDuration(now)), peer.getByteTime(byteTime, now)
		peer.mutex.Unlock()
		callCount = peer.callCount.Load()
	}
	return (delay + time.Duration(byteTime*float64(size))) * time.Duration(callCount+1)
}
