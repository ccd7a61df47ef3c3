package peertable

import "time"

// RecordDatagram is called for a reply that is a datagram. It ends no silence, because a firewall may drop only TCP.
func (p *Peer) RecordDatagram(roundTrip time.Duration) {
	now := p.table.getTime()
	p.datagramTime.Store(int64(now))
	p.RecordDelay(now - roundTrip)
	p.table.queueing.addExcess(max(roundTrip-p.baseRoundTrip.getValue(now), 0), now)
}

// GetProcessQuietDuration is GetQuietDuration, but also counts datagrams. They show that the process on address runs.
func (t *Table) GetProcessQuietDuration(address string) time.Duration {
	return min(t.GetQuietDuration(address), t.getTime()-time.Duration(t.GetPeer(address).datagramTime.Load()))
}
