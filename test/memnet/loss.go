package memnet

import "time"

const (
	packetSize = 1460
	// retransmissionTimeout is the minimum of a connection to a near peer.
	retransmissionTimeout = 20 * time.Millisecond
)

// LosePackets makes each stream from or to the machine lose one packet in interval, which stalls only that stream for
// retransmissionTimeout. At an interval of 5, 150 KB take 410 ms; Linux needs a median of 480 ms with Reno, and 230 ms with BBR.
func (m *Machine) LosePackets(interval int) { m.lossInterval.Store(int64(interval)) }

// sendSegment runs deliver with c.changed.L held, in the order of sending.
func (c *connection) sendSegment(size int, deliver func()) {
	c.machine.sendSegment(c.peer.machine, size, func() {
		c.updateState(func() {
			if delay := c.addRetransmissions(size); delay > 0 {
				time.AfterFunc(delay, func() { c.updateState(deliver) })
			} else {
				deliver()
			}
		})
	})
}

// addRetransmissions needs c.changed.L. It returns the time until the delivery of a segment of size bytes that has just arrived.
func (c *connection) addRetransmissions(size int) time.Duration {
	delay := time.Until(c.retransmissionTime)
	interval := int(max(c.machine.lossInterval.Load(), c.peer.machine.lossInterval.Load()))
	if interval == 0 && delay < 0 {
		return 0
	}
	// Timers with equal deadlines fire in any order.
	delay = max(delay, 0) + time.Nanosecond
	if previousCount := c.lossyPacketCount; interval > 0 {
		c.lossyPacketCount += (size + packetSize - 1) / packetSize
		delay += time.Duration(c.lossyPacketCount/interval-previousCount/interval) * retransmissionTimeout
	}
	c.retransmissionTime = time.Now().Add(delay)
	return delay
}
