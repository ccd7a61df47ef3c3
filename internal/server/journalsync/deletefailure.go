package journalsync

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// silenceReports holds, for a member that does not reply to the coordinator, the time at which each other server
// has last reported that it cannot reach that member either.
type silenceReports map[clustermap.ServerID]map[clustermap.ServerID]readbarrier.Instant

func (s silenceReports) recordReply(reply roundReply, now readbarrier.Instant) {
	if reply.err != nil {
		return
	}
	delete(s, reply.server)
	for _, member := range reply.unanswered {
		if !slices.Contains(reply.response.Unresponsive, member) {
			delete(s[member], reply.server)
			continue
		}
		if s[member] == nil {
			s[member] = map[clustermap.ServerID]readbarrier.Instant{}
		}
		s[member][reply.server] = now
	}
}

// isDown reports whether more servers fail to reach member than may be faulty themselves.
func (s silenceReports) isDown(member clustermap.ServerID, now readbarrier.Instant) bool {
	reportCount := 0
	for _, reportTime := range s[member] {
		if now < reportTime+readbarrier.QuorumTimeout {
			reportCount++
		}
	}
	return reportCount > clustermap.ParityShardCount
}

// listUnansweredMembers returns the members that have not replied to their last call.
func (p *pendingBatch) listUnansweredMembers() (members []clustermap.ServerID) {
	for server, calls := range p.members {
		if calls.isInFlight || calls.hasFinishedCall && !calls.hasReplied {
			members = append(members, server)
		}
	}
	return members
}

// probeMembers starts probes of members in the background, and returns those that earlier ones have found unresponsive.
func (t *Table) probeMembers(members []clustermap.ServerID) (unresponsive []clustermap.ServerID) {
	for _, member := range members {
		if address := t.node.GetPeer(member).Address; member != t.node.ID && address != "" {
			if t.node.Client.Peers.StartProbe(address); t.node.Client.Peers.IsUnresponsive(address) {
				unresponsive = append(unresponsive, member)
			}
		}
	}
	return unresponsive
}

// newTimeoutError is called with deletes.mutex held.
func (t *Table) newTimeoutError(batch *readbarrier.Batch, pending *pendingBatch) error {
	err := errcode.Convert(errcode.Unavailable.Errorf("fewer than %d slots confirmed the delete: %s", clustermap.QuorumSize, pending.lastFailure))
	if t.isVolumeAtFault(batch, pending) {
		err.Reason = errcode.NoQuorum
	}
	return err
}

// isVolumeAtFault reports whether the members that refuse rounds and those that are down prevent a quorum.
// Another coordinator may reach a member that only this server cannot.
// A member that answers polls and no round counts for neither, because a slow or lossy link passes small messages.
func (t *Table) isVolumeAtFault(batch *readbarrier.Batch, pending *pendingBatch) bool {
	faultyCount := 0
	for _, server := range batch.GetPlacement().Holders() {
		var calls memberCalls
		if sent := pending.members[server]; sent != nil {
			calls = *sent
		}
		isReachable := calls.hasReplied || t.hasRepliedWithin(server, readbarrier.RoundTimeout)
		// A batch that has waited for the window relies on the rounds of the others.
		confirmsOthers := !calls.hasFinishedCall && batch.StalledServers != nil && !slices.Contains(batch.StalledServers, server)
		errorTime, hasErrorReply := t.deletes.errorReplyTimes[server]
		hasFailedOthers := hasErrorReply && t.readClock() < errorTime+readbarrier.QuorumTimeout
		switch {
		case calls.isAnswering || isReachable && confirmsOthers:
		case calls.hasReplied || server == t.node.ID || hasFailedOthers, !isReachable && t.deletes.silenceReports.isDown(server, t.readClock()):
			faultyCount++
		}
	}
	return faultyCount > clustermap.ParityShardCount
}

// hasRepliedWithin reports whether server is this one, or has replied to a poll or a probe in the last period.
func (t *Table) hasRepliedWithin(server clustermap.ServerID, period time.Duration) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return server == t.node.ID || t.member.HasPeerReplied(server, t.readClock()-period) ||
		t.node.Client.Peers.GetQuietDuration(t.node.GetPeer(server).Address) < period
}
