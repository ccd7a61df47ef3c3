package peertable

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

const (
	// rateHalfLife exceeds that of a delay, because a peer's rate is mostly a property of its hardware.
	rateHalfLife = 8 * planner.HalfLife
	// defaultByteTime, in nanoseconds, is that of 2 Gbit/s. It applies without recent samples.
	defaultByteTime = 4
)

// median follows the median of recent samples from all peers. Up to 4 slow members of 14 do not raise it; distance,
// or a saturated CPU or link of this process, does. Concurrent samples may overwrite each other.
type median struct {
	// idleValue is what the median decays to.
	idleValue  float64
	valueBits  atomic.Uint64
	sampleTime atomic.Int64
}

func (m *median) getValue(now time.Duration) float64 {
	return planner.DecayValue(math.Float64frombits(m.valueBits.Load()), m.idleValue, now-time.Duration(m.sampleTime.Load()), planner.HalfLife)
}

func (m *median) addSample(sample float64, now time.Duration) {
	if value := math.Float64frombits(m.valueBits.Load()); now-time.Duration(m.sampleTime.Load()) <= planner.HalfLife && value != 0 {
		sample = stepToward(value, sample)
	}
	m.setValue(sample, now)
}

func stepToward(value, sample float64) float64 {
	const step = 1 + 1.0/(2*planner.SampleDivisor)
	if sample > value {
		return value * step
	}
	return value / step
}

func (m *median) setValue(value float64, now time.Duration) {
	m.valueBits.Store(math.Float64bits(value))
	m.sampleTime.Store(int64(now))
}

// RecordRequest is called when a request is sent that an idle peer answers at once. Pass its result to RecordDelay.
func (p *Peer) RecordRequest() (sendTime time.Duration) {
	sendTime = p.table.getTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delay.RecordRequest(sendTime)
	return sendTime
}

// RecordDelay is called at the start of the reply to such a request. The delay includes the queues of the peer's
// kernel and link, which its process cannot see.
func (p *Peer) RecordDelay(sendTime time.Duration) {
	now := p.table.getTime()
	p.table.typicalDelay.addSample(float64(now-sendTime), now)
	p.table.leastDelay.addSample(now-sendTime, now)
	p.baseRoundTrip.addSample(now-sendTime, now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delay.RecordSample(now-sendTime, now)
	p.answeredSendTime = max(p.answeredSendTime, sendTime)
}

func (t *Table) getTypicalDelay(now time.Duration) time.Duration {
	return time.Duration(max(t.typicalDelay.getValue(now), t.typicalReadDelay.getValue(now)))
}

// RecordBody is called when a reply's body of size bytes has arrived within duration. A small body is no sample of a rate.
func (p *Peer) RecordBody(size int64, duration time.Duration) {
	p.recordLatestRate(size, duration)
	if size < planner.RequestBytes {
		return
	}
	now, sample := p.table.getTime(), float64(duration)/float64(size)
	p.table.typicalByteTime.addSample(sample, now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	byteTime := p.getByteTime(p.table.typicalByteTime.getValue(now), now)
	p.byteTime, p.byteTimeTime = byteTime+(sample-byteTime)/planner.SampleDivisor, now
}

// getByteTime returns the average, which decays to the typical one. The caller holds mutex.
func (p *Peer) getByteTime(typical float64, now time.Duration) float64 {
	return planner.DecayValue(p.byteTime, typical, now-p.byteTimeTime, rateHalfLife)
}

// GetState implements planner.Peers. A peer with few samples counts as a little faster than the typical one, so that it gets
// more. Its delay is at least the time for which requests or probes have had no reply, or an unresponsive peer would decay into the preferred one.
func (t *Table) GetState(address string) planner.PeerState {
	now := t.getTime()
	state := planner.PeerState{Delay: t.getTypicalDelay(now) / 2, ByteTime: t.typicalByteTime.getValue(now)}
	peer := t.local
	if address != "" {
		if peer = t.findPeer(address); peer == nil {
			return state
		}
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	for class := planner.DirectCall; class < planner.ClassCount; class++ {
		state.Windows[class] = peer.windows[class].GetState(now)
	}
	if address != "" {
		state.Delay = max(state.Delay, peer.delay.GetCurrent(now), state.Windows[planner.DirectCall].Wait, peer.getSilenceDuration(now))
		state.HasJustReturned = now-time.Duration(peer.returnTime.Load()) < returnPeriod
		state.IsUnresponsive, state.ByteTime, state.CallCount = peer.checkSilence(), peer.getByteTime(state.ByteTime, now), int(peer.callCount.Load())
	}
	return state
}

// EstimateCompletion is that of the state of address.
func (t *Table) EstimateCompletion(address string, size int) time.Duration {
	state := t.GetState(address)
	return state.EstimateCompletion(size)
}
