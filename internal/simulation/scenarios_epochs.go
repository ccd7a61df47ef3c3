package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// scenarioStallDuration outlasts the faults of each scenario in this file.
const scenarioStallDuration = time.Minute

// freezeStaleMember leaves staleMember one epoch ahead of the other members, which keep answering its polls.
func (s *simulation) freezeStaleMember() {
	s.stallPlacementWrites(serverAddresses&^staleMember, scenarioStallDuration)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return s.hosts[staleAddress].disk.journal.Placement.State == clustermap.Sealing })
}

// runSyncBesideAStalledEpoch requires a full sync from peers that are one epoch behind, which must not complete the epoch.
func runSyncBesideAStalledEpoch(s *simulation) {
	s.freezeStaleMember()
	s.requireFullSync(s.hosts[staleAddress])
}

// runDeletesUnderPreviousEpoch requires a member to learn of two deletes, and answer reads, from peers that are one epoch behind.
func runDeletesUnderPreviousEpoch(s *simulation) {
	requests := s.dropMessages(allAddresses, staleMember, syncTraffic|deleteTraffic)
	s.freezeStaleMember()
	s.deleteAndWait(1)
	s.deleteAndWait(2)
	requests.traffic = deleteTraffic
	s.readRepeatedly()
	s.requireReads(staleMember)
}

// runOldDisksAtPreviousEpoch exceeds the loss budget. A member reaches 9 peers that are one epoch behind
// and lack a tombstone. Six of them are on old disks, and cannot catch up.
func runOldDisksAtPreviousEpoch(s *simulation) {
	restoreDisks := s.snapshotDisks()
	requests := s.dropMessages(^minority, minority, syncTraffic|deleteTraffic)
	s.deleteAndWait(1)
	s.freezeStaleMember()
	s.isolateAddresses(quorumOverlap|minority, syncTraffic)
	restoreDisks(quorumOverlap)
	s.endPartitions(requests)
	s.readRepeatedly()
	// The 10 members without the tombstone must receive it before they can catch up from each other under one epoch.
	s.healNetwork()
	s.dropMessages(quorumOverlap, quorumOverlap, syncTraffic)
	s.readRepeatedly()
}

// runDeleteAfterStalledEpoch lets only the coordinator persist the last epoch of a move.
// The source answers reads until a delete delivers that epoch to all members.
func runDeleteAfterStalledEpoch(s *simulation) {
	s.startMove(staleAddress, targetAddress)
	s.onBranch = func(string, *host) {
		if s.masters.getPlacement().Members[staleAddress] == s.hosts[targetAddress].id {
			s.onBranch = nil
			s.stallPlacementWrites(serverAddresses&^coordinatorAddresses, scenarioStallDuration)
		}
	}
	s.waitUntil(func() bool { return s.onBranch == nil })
	s.readRepeatedly()
	s.readRepeatedly()
	s.isolateAddresses(staleMember, allTraffic)
	s.deleteAndWait(1)
}

// runPeersTwoEpochsBehind requires a sync, and a missed delete, from 6 peers at a member's new epoch and 3 that are two behind.
func runPeersTwoEpochsBehind(s *simulation) {
	s.isolateAddresses(minority, allTraffic&^heartbeatTraffic)
	s.moveAndWait(3)
	s.deleteAndWait(1)
	s.driver.sleep(2 * recoveryDelay)
	s.healNetwork()
	s.stallPlacementWrites(minority&^staleMember, scenarioStallDuration)
	s.isolateAddresses(selectAddresses(4, staleAddress), syncTraffic)
	s.readRepeatedly()
	s.requireReads(staleMember)
}

// runDeleteBeforeEpochPolls cuts off a member between its write of an epoch and the polls for it.
func runDeleteBeforeEpochPolls(s *simulation) {
	s.readRepeatedly()
	s.readRepeatedly()
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return s.hosts[staleAddress].disk.journal.Placement.State == clustermap.Sealing })
	s.isolateAddresses(staleMember, allTraffic)
	s.deleteAndWait(1)
}
