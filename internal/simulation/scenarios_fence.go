package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// waitForCommit calls intercept inside the commit of the next placement that matches.
func (s *simulation) waitForCommit(matches func(*clustermap.Placement) bool, intercept func()) {
	s.onBranch = func(branch string, _ *host) {
		if branch == "epoch committed" && matches(s.masters.getPlacement()) {
			s.onBranch = nil
			intercept()
		}
	}
	s.waitUntil(func() bool { return s.onBranch == nil })
}

// deliverOrdersOfOriginalLeader pauses the current leader, while original reaches only the unfenced members. It then stops original.
func (s *simulation) deliverOrdersOfOriginalLeader(original *leader, unfenced addressSet, orders *partition) {
	restored := s.masters.leader
	restored.pauseProcess(taskDuration, false)
	restored.lostAddresses, original.lostAddresses = unfenced, ^unfenced
	s.endPartitions(orders)
	s.waitUntil(func() bool { return !restored.isPaused() })
	restored.lostAddresses, original.isStopped = 0, true
}

// runDropOnUnfencedMembers lets restored masters compact while 4 members receive their shards but no order and no
// poll. The frozen leader of the original masters then drops those shards as abandoned.
func runDropOnUnfencedMembers(s *simulation) {
	s.sealVolume()
	s.deleteAndWait(1)
	s.driver.sleep(2 * protocol.HeartbeatInterval)
	original, generation := s.masters.leader, s.masters.getPlacement().Generation
	original.hasSeparateLog = true
	original.pauseProcess(taskDuration, true)
	s.isolateAddresses(minority, syncTraffic)
	orders := s.dropMessages(masterAddresses, minority, orderTraffic|dropTraffic)
	s.restoreMasterState(s.masters.getState())
	s.deposeLeader(0, 2*taskDuration, 0)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	s.waitUntil(func() bool { return s.masters.getPlacement().Generation != generation })
	s.driver.sleep(time.Second)
	s.deliverOrdersOfOriginalLeader(original, minority, orders)
}

// runDropAfterUnfencedRepair is runDropOnUnfencedMembers for shards that a repair adds to a degraded seal.
func runDropAfterUnfencedRepair(s *simulation) {
	const executorAddress = 11
	unfenced := minority &^ (1 << executorAddress)
	setFull := func(group addressSet, isFull bool) {
		for _, h := range s.listHosts(group) {
			h.isFull = isFull
			h.server.markReportChanged()
		}
	}
	setFull(minority, true)
	s.disconnectMembers(0)
	original := s.masters.leader
	original.hasSeparateLog = true
	original.pauseProcess(3*taskDuration, true)
	s.isolateAddresses(unfenced, syncTraffic)
	orders := s.dropMessages(masterAddresses, unfenced, orderTraffic|dropTraffic)
	s.restoreMasterState(s.masters.getState())
	s.deposeLeader(0, 4*taskDuration, 0)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return s.masters.getPlacement().State == clustermap.Sealed })
	s.driver.sleep(time.Second)
	s.masters.leader.pauseProcess(5*settleDuration, false) // The planner gets the 4 reports together.
	setFull(minority, false)
	s.driver.sleep(original.resumeTime - s.now - 2*time.Second)
	s.deliverOrdersOfOriginalLeader(original, unfenced, orders)
}

// runFenceLostInTwoRollbacks returns 6 of 10 fenced members to older disks, in two groups that the loss budget allows.
// Masters of a lower incarnation then compact, before the first epoch of the higher one arrives.
func runFenceLostInTwoRollbacks(s *simulation) {
	s.masters.config.RepairDelay = 0
	s.sealVolume()
	s.deleteAndWait(1)
	oldState, restoreDisks := s.masters.getState(), s.snapshotDisks()
	fences := s.dropMessages(masterAddresses, minority, orderTraffic)
	s.restoreMasterState(oldState)
	s.replaceLeader(0, time.Hour)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	var orders *partition
	s.waitForCommit(func(*clustermap.Placement) bool { return true }, func() {
		s.endPartitions(fences)
		orders = s.bufferMessages(masterAddresses, allAddresses, orderTraffic)
	})
	s.driver.sleep(settleDuration)
	orders.receivers, s.masters.leader.isStopped = 0, true
	s.restoreMasterState(oldState)
	for _, group := range []addressSet{selectAddresses(4, 6), selectAddresses(7, 9)} {
		restoreDisks(group)
		s.requireProgress("the loss budget is not renewed", func() bool { return s.budget.losses == 0 })
	}

	s.isolateAddresses(selectAddresses(0, 3), allTraffic)
	s.electLeader(0)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	s.driver.sleep(time.Minute)
}
