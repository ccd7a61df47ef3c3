package simulation

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// This file stands for the retire command.

// submitRequest returns once the leader has committed or refused request.
func (s *simulation) submitRequest(request protocol.Operation) {
	s.masters.fenceRequest = &request
	s.waitUntil(func() bool { return s.masters.fenceRequest == nil })
	s.masters.fenceRequest = nil
	s.driver.sleep(settleDuration)
}

// requestRetirement reports whether the leader has committed it.
func (s *simulation) requestRetirement(isForced bool) bool {
	s.submitRequest(protocol.Operation{Kind: protocol.OperationRetire, IsForced: isForced})
	return s.masters.getPlacement().State == clustermap.Retired
}

func (l *leader) commitFence() bool {
	next, request := l.state, l.masters.fenceRequest
	if l.masters.fenceRequest = nil; request.Kind == protocol.OperationSalvage {
		return l.commitSalvage(request)
	}
	fenced, err := lifecycle.FencePlacement(next.record.Placement, request, next.incarnation, l.registry.GetReports(volumeID), l.registry.GetServerState)
	if err != nil {
		l.logEvent("leader refuses %s: %v", request.Kind, err)
		return true
	}
	next.record = new(*next.record)
	next.record.Placement = fenced
	return l.commitState(next)
}

// discardVolume stores a record on one member, from which the other servers learn of it.
func (s *simulation) discardVolume() {
	s.history.mayBeLost = ^photoSet(0)
	s.requireProgress("the volume is not retired", func() bool {
		var last *host
		for _, id := range s.masters.getPlacement().Members {
			if h := s.hosts[getAddress(id)]; h.disk.journal.Placement != nil {
				last = h
			}
		}
		record := protocol.DiscardRecord{CoversAll: true, FenceEpoch: s.masters.getPlacement().FenceEpoch}
		_, err := callServers(s.newProcess(s.newMachine(masterAddress)), []clustermap.ServerID{last.id}, listingMethod, func(target *server) (struct{}, error) {
			target.disk.discard = &record
			target.syncDisk()
			target.markReportChanged()
			return struct{}{}, nil
		})
		s.driver.sleep(minHeartbeatGap + settleDuration)
		return err == nil && s.requestRetirement(true)
	})
}

// runPrematureRetirement issues the command too early, and without its flag. It then deletes a photo through members
// that only the masters cannot reach.
func runPrematureRetirement(s *simulation) {
	if s.requestRetirement(true) {
		s.reportViolation(NoRecovery, "a volume with 14 live members is retired, and will never answer a read")
	}
	s.isolateAddresses(quorumOverlap, heartbeatTraffic)
	s.disconnectMembers(0)
	if s.requestRetirement(false) {
		s.reportViolation(NoRecovery, "a volume that no operator has given up is retired, and will never answer a read")
	}
	s.requireProgress("the volume is not retired", func() bool { return s.requestRetirement(true) })
	s.deleteAndWait(1)
}
