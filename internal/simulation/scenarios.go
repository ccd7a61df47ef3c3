package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

const (
	// settleDuration is longer than a few round trips on a healthy network.
	settleDuration = 20 * time.Millisecond
	// recoveryDelay is longer than a lost poll and its repeat.
	recoveryDelay = 2 * readbarrier.PollTimeout
	// taskDuration is longer than the detection of a failure and the jobs that follow it.
	taskDuration = 8 * time.Second

	// targetAddress is the spare host to which the scenarios move a slot.
	targetAddress  = clustermap.ShardCount
	spareAddresses = serverAddresses &^ (1<<clustermap.ShardCount - 1)
)

// Scenario is the part of a run that injects faults.
type Scenario struct {
	Name string
	run  func(*simulation)
}

// Directed lists sequences of faults that are too rare for Swarm. The seed still varies the latencies and
// the clocks. Each starts with a writable volume, with host i in slot i and the logs on hosts 0 to 2.
var Directed = append([]Scenario{
	{"isolated-minority", runIsolatedMinority},
	{"frozen-clock-in-minority", runFrozenClockInMinority},
	{"delayed-grants", runDelayedGrants},
	{"polls-across-a-rejoin", runPollsAcrossRejoin},
	{"uninformed-former-member", runUninformedFormerMember},
	{"six-former-members", runSixFormerMembers},
	{"six-dropped-journals", runSixDroppedJournals},
	{"six-old-disks", runSixOldDisks},
	{"seven-members-without-a-catch-up", runSevenMembersWithoutACatchUp},
	{"six-damaged-journals", runSixDamagedJournals},
	{"six-lost-archives", runSixLostArchives},
	{"lost-archives-under-random-faults", runLostArchivesUnderRandomFaults},
	{"all-journals-unmounted", runAllJournalsUnmounted},
	{"six-outdated-journals", runSixOutdatedJournals},
	{"reordered-journals", runReorderedJournals},
	{"six-rejoined-members", runSixRejoinedMembers},
	{"epoch-on-one-member", runEpochOnOneMember},
	{"move-with-too-few-slots", runMoveWithTooFewSlots},

	{"five-stale-slots-in-a-move", runFiveStaleSlotsInAMove},
	{"five-stale-slots-with-a-twin", runFiveStaleSlotsWithATwin},
	{"six-stale-slots-with-a-twin", runSixStaleSlotsWithATwin},
	{"six-stale-slots-with-a-restored-machine", runSixStaleSlotsWithARestoredMachine},
	{"successive-duplicates", runSuccessiveDuplicates},
	{"successive-duplicates-with-restarted-witnesses", runSuccessiveDuplicatesWithRestartedWitnesses},
	{"successive-duplicates-without-a-claim", runSuccessiveDuplicatesWithoutAClaim},
	{"successive-duplicates-with-old-witnesses", runSuccessiveDuplicatesWithOldWitnesses},
	{"claims-under-random-faults", runClaimsUnderRandomFaults},
	{"reads-of-seven-slots", runReadsOfSevenSlots},
	{"restored-machine-under-random-faults", runRestoredMachinesUnderRandomFaults},

	{"sync-beside-a-stalled-epoch", runSyncBesideAStalledEpoch},
	{"deletes-under-the-previous-epoch", runDeletesUnderPreviousEpoch},
	{"old-disks-at-the-previous-epoch", runOldDisksAtPreviousEpoch},
	{"delete-after-a-stalled-epoch", runDeleteAfterStalledEpoch},
	{"peers-two-epochs-behind", runPeersTwoEpochsBehind},
	{"delete-before-the-epoch-polls", runDeleteBeforeEpochPolls},

	{"delayed-first-round", runDelayedFirstRound},
	{"rollbacks-between-rounds", runRollbacksBetweenRounds},
	{"move-between-rounds", runMoveBetweenRounds},
	{"deletes-behind-a-started-batch", runDeletesBehindAStartedBatch},
	{"outdated-coordinator", runOutdatedCoordinator},
	{"delete-during-a-move", runDeleteDuringMove},
	{"delete-after-a-move", runDeleteAfterMove},
	{"delete-on-old-disks", runDeleteOnOldDisks},

	{"lost-replica", runLostReplica},
	{"two-old-logs", runTwoOldLogs},
	{"peer-restart-during-a-merge", runPeerRestartDuringMerge},
	{"merge-of-dropped-logs", runMergeOfDroppedLogs},
	{"three-empty-replicas", runThreeEmptyReplicas},
	{"lost-log-and-two-old-logs", runLostLogAndTwoOldLogs},
	{"damaged-log-and-two-old-logs", runDamagedLogAndTwoOldLogs},
	{"replaced-log", runReplacedLog},
	{"rollback-after-a-listing", runRollbackAfterListing},
	{"late-log-of-an-old-disk", runLateLogOfAnOldDisk},
	{"rollback-between-listings", runRollbackBetweenListings},
	{"isolated-primary", runIsolatedPrimary},
	{"freeze-on-one-replica", runFreezeOnOneReplica},
	{"reused-replica-address", runReusedReplicaAddress},
	{"power-loss-with-two-old-disks", runPowerLossWithTwoOldDisks},

	{"delete-beside-a-twin", runDeleteBesideATwin},
	{"delete-confirmed-by-a-twin", runDeleteConfirmedByATwin},
	{"twin-after-a-full-restart", runTwinAfterAFullRestart},
	{"uploads-through-a-twin", runUploadsThroughATwin},
	{"seal-from-a-twin", runSealFromATwin},

	{"encodes-with-members-down", runEncodesWithMembersDown},
	{"corruption-after-a-degraded-seal", runCorruptionAfterDegradedSeal},
	{"old-log-with-members-down", runOldLogWithMembersDown},
	{"rollbacks-before-a-commit", runRollbacksBeforeCommit},
	{"corruption-before-a-log-drop", runCorruptionBeforeLogDrop},
	{"three-members-down", runThreeMembersDown},

	{"unreadable-compaction", runUnreadableCompaction},
	{"undecodable-photo", runUndecodablePhoto},
	{"acknowledged-loss", runAcknowledgedLoss},
	{"retained-generation-under-random-faults", runRetainedGenerationUnderRandomFaults},
	{"relocations-of-retained-shards", runRelocationsOfRetainedShards},
	{"relocations-under-random-faults", runRelocationsUnderRandomFaults},
	{"ten-shards-on-one-member", runTenShardsOnOneMember},
	{"shard-outside-its-slot", runShardOutsideItsSlot},
	{"corruption-before-a-duplicate-drop", runCorruptionBeforeDuplicateDrop},

	{"corrupt-move-target", runCorruptMoveTarget},
	{"restarted-move-target", runRestartedMoveTarget},
	{"damaged-move-target", runDamagedMoveTarget},
	{"isolated-move-target", runIsolatedMoveTarget},
	{"two-moves-to-one-target", runTwoMovesToOneTarget},
	{"delayed-drop-order", runDelayedDropOrder},
	{"repairs-without-a-quorum", runRepairsWithoutQuorum},
	{"tenth-member-beside-old-disks", runTenthMemberBesideOldDisks},
	{"tenth-member-under-random-faults", runTenthMemberUnderRandomFaults},

	{"placement-on-one-member", runPlacementOnOneMember},
	{"two-master-groups", runTwoMasterGroups},
	{"orders-after-a-fence", runOrdersAfterFence},
	{"undetected-master-rollback", runUndetectedMasterRollback},
	{"repeated-master-recovery", runRepeatedMasterRecovery},
	{"superseded-freeze", runSupersededFreeze},
	{"sibling-moves", runSiblingMoves},
	{"drop-on-unfenced-members", runDropOnUnfencedMembers},
	{"drop-after-an-unfenced-repair", runDropAfterUnfencedRepair},
	{"fence-lost-in-two-rollbacks", runFenceLostInTwoRollbacks},
	{"drop-by-older-masters", runDropByOlderMasters},
	{"epoch-during-an-encode", runEpochDuringEncode},

	{"drops-before-a-compacted-epoch", runDropsBeforeACompactedEpoch},
	{"wrong-master", runWrongMaster},
	{"crossed-drop-orders", runCrossedDropOrders},
	{"delayed-log-drop", runDelayedLogDrop},
	{"retirement-without-a-record", runRetirementWithoutRecord},

	{"premature-retirement", runPrematureRetirement},
}, salvageScenarios...)

// selectAddresses returns the addresses from first to last, inclusive.
func selectAddresses(first, last int) addressSet { return 1<<(last+1) - 1<<first }

func (s *simulation) dropMessages(senders, receivers addressSet, traffic trafficSet) *partition {
	return s.addPartition(senders, receivers, traffic, false)
}

func (s *simulation) bufferMessages(senders, receivers addressSet, traffic trafficSet) *partition {
	return s.addPartition(senders, receivers, traffic, true)
}

func (s *simulation) isolateAddresses(group addressSet, traffic trafficSet) {
	s.dropMessages(group, ^group, traffic)
	s.dropMessages(^group, group, traffic)
}

// waitUntil also returns after taskDuration, because the correct code may refuse the awaited step.
func (s *simulation) waitUntil(isDone func() bool) {
	for deadline := s.now + taskDuration; !isDone() && s.now < deadline; {
		s.driver.sleep(time.Millisecond)
	}
}

// waitForBranch calls intercept inside the event that next runs branch for subject.
func (s *simulation) waitForBranch(branch string, subject *host, intercept func()) {
	s.onBranch = func(current string, currentSubject *host) {
		if current == branch && currentSubject == subject {
			s.onBranch = nil
			intercept()
		}
	}
	s.waitUntil(func() bool { return s.onBranch == nil })
}

// readFromAll makes each server sync.
func (s *simulation) readFromAll() {
	for _, h := range s.listRunningHosts() {
		s.startRead(h)
	}
	s.driver.sleep(settleDuration)
}

// pollAllPeers makes h send a journal poll to each peer, as check-stop does.
func (s *simulation) pollAllPeers(h *host) {
	polling := h.server
	polling.member.RequestGrants(volumeID, polling.member.StartCheck(nil), polling.readClock())
	polling.performActions()
	s.driver.sleep(settleDuration)
}

// readRepeatedly outlasts the polls that an earlier partition has lost.
func (s *simulation) readRepeatedly() {
	for range 4 {
		s.readFromAll()
		s.driver.sleep(readbarrier.PollTimeout / 2)
	}
}

func (s *simulation) waitForDelete(key photoid.Key) {
	s.waitUntil(func() bool { return s.history.deleted&newPhotoSet(key) != 0 })
}

// deleteAndWait uses host 0 as the coordinator.
func (s *simulation) deleteAndWait(key photoid.Key) {
	s.startDelete(s.hosts[0], key)
	s.waitForDelete(key)
}

func (s *simulation) startMove(slot, address int) {
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationMove, Slot: slot, Target: s.hosts[address].id})
}

func (s *simulation) moveAndWait(slot int) {
	s.startMove(slot, targetAddress)
	s.waitUntil(func() bool { return s.masters.getPlacement().Members[slot] == s.hosts[targetAddress].id })
}

// interruptMove pauses the leader while slot has two holders, and lets every holder sync under that epoch.
func (s *simulation) interruptMove(slot int) {
	s.startMove(slot, targetAddress)
	s.waitUntil(func() bool { return s.hosts[targetAddress].disk.journal.Placement != nil })
	s.masters.leader.pauseProcess(taskDuration, false)
	s.driver.sleep(2 * recoveryDelay)
}

// freezeOneMember commits the freeze, and lets only the host at address learn of it.
func (s *simulation) freezeOneMember(address int) (syncs *partition) {
	syncs = s.dropMessages(1<<address, allAddresses, syncTraffic)
	s.dropMessages(masterAddresses, allAddresses&^(1<<address), orderTraffic)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return s.hosts[address].disk.journal.Placement.State == clustermap.Sealing })
	return syncs
}

// snapshotDisks returns a function that restarts a group on the current disks, whatever the loss budget.
func (s *simulation) snapshotDisks() (restoreDisks func(addressSet)) {
	var disks [hostCount]disk
	for address, h := range s.hosts {
		disks[address] = h.disk
	}
	return func(group addressSet) {
		for _, h := range s.listHosts(group) {
			s.replaceDisk(h, disks[h.address], 0)
		}
	}
}

// replaceSixMembers moves slots 4 to 9 to the spare hosts, three at a time, after disconnect has hidden their members.
func (s *simulation) replaceSixMembers(disconnect func(addressSet)) {
	for index := range 6 {
		slot := 4 + index
		if index%3 == 0 {
			disconnect(selectAddresses(slot, slot+2))
			s.driver.sleep(registry.HeartbeatTimeout + protocol.HeartbeatInterval)
		}
		s.requestOperation(lifecycle.Intent{Kind: protocol.OperationRebalance, Slot: slot, Source: s.hosts[slot].id})
		s.waitUntil(func() bool { return !s.masters.getPlacement().HasMember(s.hosts[slot].id) })
	}
}
