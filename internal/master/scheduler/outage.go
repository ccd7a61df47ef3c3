package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// fullScore is the score that a volume gives to a server whose return alone makes it readable.
const fullScore = 1 << 20

// volumeOutage is what an unreadable volume lacks. It assumes that an unusable server still has its files,
// because a new leader has no report from it.
type volumeOutage struct {
	// members and replicas hold the unusable servers that can return.
	members, replicas []clustermap.ServerID
	// missingCount members must return, and one of the replicas if needsReplica is set.
	missingCount int
	needsReplica bool
}

func (s *Scheduler) describeOutage(entry *volume) volumeOutage {
	listAwaited := func(servers []clustermap.ServerID) []clustermap.ServerID {
		return slices.DeleteFunc(slices.Clone(servers), func(id clustermap.ServerID) bool {
			state := s.registry.GetServerState(id)
			return state.IsLive || state.IsReplaced
		})
	}
	outage := volumeOutage{members: listAwaited(entry.placement.Members[:])}
	switch status := &entry.status; status.State {
	case clustermap.Sealed:
		outage.missingCount = max(clustermap.DataShardCount-status.ShardCount, 0)
	case clustermap.Writable, clustermap.Sealing:
		outage.missingCount, outage.replicas = max(clustermap.QuorumSize-status.MemberCount, 0), listAwaited(entry.placement.Replicas)
		hasLiveReplica := status.NeedleCount == 0 && len(outage.replicas) < len(entry.placement.Replicas)
		// Without a quorum, no log can catch up.
		hasLiveLog := status.ReplicaCount > 0 || status.NeedleCount > 0 && outage.missingCount > 0
		outage.needsReplica = !hasLiveLog && (!hasLiveReplica || outage.missingCount == 0)
	default:
		// No server's return brings back a fenced volume.
		outage.missingCount = len(outage.members) + 1
	}
	return outage
}

func (o *volumeOutage) isOver() bool { return o.missingCount == 0 && !o.needsReplica }

// addScores adds sign times the volume's score to each server that brings it closer to readable.
func (o *volumeOutage) addScores(scores map[clustermap.ServerID]int, sign int) {
	if o.isOver() || o.missingCount > len(o.members) {
		return
	}
	servers := o.members
	if o.needsReplica {
		servers = o.replicas
	}
	for _, server := range servers {
		if scores[server] += sign * (fullScore / max(o.missingCount, 1)); scores[server] == 0 {
			delete(scores, server)
		}
	}
}

func (o *volumeOutage) returnServer(server clustermap.ServerID) {
	if index := slices.Index(o.members, server); index >= 0 {
		o.members, o.missingCount = slices.Delete(o.members, index, index+1), max(o.missingCount-1, 0)
	}
	o.needsReplica = o.needsReplica && !slices.Contains(o.replicas, server)
}

// planRecovery greedily orders the servers that end outages. A volume that lacks fewer servers weighs more.
func planRecovery(outages []volumeOutage) (steps []protocol.RecoveryStep) {
	scores, outagesByServer := map[clustermap.ServerID]int{}, map[clustermap.ServerID][]*volumeOutage{}
	for index := range outages {
		outage := &outages[index]
		outage.addScores(scores, 1)
		for _, server := range slices.Concat(outage.members, outage.replicas) {
			outagesByServer[server] = append(outagesByServer[server], outage)
		}
	}
	for unreadableCount := len(outages); len(scores) > 0; {
		best := slices.MaxFunc(slices.Collect(maps.Keys(scores)), func(a, b clustermap.ServerID) int { return cmp.Or(scores[a]-scores[b], cmp.Compare(b, a)) })
		for _, outage := range outagesByServer[best] {
			if outage.isOver() {
				continue
			}
			outage.addScores(scores, -1)
			outage.returnServer(best)
			outage.addScores(scores, 1)
			if outage.isOver() {
				unreadableCount--
			}
		}
		steps = append(steps, protocol.RecoveryStep{Server: best, UnreadableCount: unreadableCount})
	}
	return steps
}
