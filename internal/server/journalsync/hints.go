package journalsync

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// maxLatePeerCount bounds the list that every read reply carries.
	maxLatePeerCount = 8
	// pollDelayDivisor is the inverse weight of one sample in the poll delay.
	pollDelayDivisor = 512
)

// GetPollDelay returns the moving average of the round trips of polls. It covers all peers, so servers
// differ in it by their own queues.
func (t *Table) GetPollDelay() time.Duration { return time.Duration(t.pollDelay.Load()) }

func (t *Table) recordPollDelay(roundTrip time.Duration) {
	t.pollDelay.Add(int64(roundTrip-t.GetPollDelay()) / pollDelayDivisor)
}

// ListLatePeers returns the latest peers whose poll in flight is older than addressCheckInterval. The
// result must not be modified.
func (t *Table) ListLatePeers() []clustermap.ServerID {
	if peers := t.latePeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (t *Table) setPeerLate(id clustermap.ServerID, isLate bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := slices.DeleteFunc(slices.Clone(t.ListLatePeers()), func(peer clustermap.ServerID) bool { return peer == id })
	if isLate {
		peers = append(peers, id)
	}
	peers = peers[max(len(peers)-maxLatePeerCount, 0):]
	t.latePeers.Store(&peers)
}
