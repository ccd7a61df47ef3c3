package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// rollBackLogs leaves one needle in each log, because the upload mark would reveal the loss of all.
func (s *simulation) rollBackLogs(group addressSet) {
	for _, h := range s.listHosts(group) {
		contents := h.disk
		contents.logPhotos = newPhotoSet(1)
		s.replaceDisk(h, contents, 0)
	}
}

// attemptOperation gives an operation the time that it needs if nothing refuses it.
func (s *simulation) attemptOperation(kind protocol.OperationKind) {
	s.requestOperation(lifecycle.Intent{Kind: kind})
	s.driver.sleep(taskDuration)
}

// runLostReplica requires a volume with two logs to get parity without an operator.
func runLostReplica(s *simulation) {
	s.masters.config.RepairDelay = 0
	s.isolateAddresses(1<<1, allTraffic)
	s.requireProgress("the volume is not sealed", func() bool { return s.masters.getPlacement().State == clustermap.Sealed })
}

// runTwoOldLogs seals a volume while the only log with its photos is unreachable.
func runTwoOldLogs(s *simulation) {
	s.masters.config.RepairDelay = 0
	s.isolateAddresses(1<<2, transferTraffic)
	s.rollBackLogs(selectAddresses(0, 1))
	s.driver.sleep(2 * fetchMethod.timeout)
	s.isolateAddresses(1<<2, allTraffic)
	s.driver.sleep(taskDuration)
	s.attemptOperation(protocol.OperationSeal)
}

// runPeerRestartDuringMerge moves the only copy of the photos from host 1 to host 0 between their listings by host 2.
func runPeerRestartDuringMerge(s *simulation) {
	firstRecovery := s.dropMessages(1<<0, 1<<1, listingTraffic)
	s.rollBackLogs(1<<0 | 1<<2)
	secondListing := s.bufferMessages(1<<2, 0, listingTraffic)
	s.waitForBranch("log listed", s.hosts[1], func() { secondListing.receivers = 1 << 1 })
	s.driver.sleep(settleDuration)
	s.endPartitions(firstRecovery)
	s.waitUntil(func() bool { return s.hosts[0].server.isLogCaughtUp })
	s.isolateAddresses(1<<1, transferTraffic)
	s.rollBackLogs(1 << 1)
	s.endPartitions(secondListing)
	s.driver.sleep(time.Second)
}

// runMergeOfDroppedLogs lets a replica with an old log miss the end of a seal, and merge peers that have lost every file since.
func runMergeOfDroppedLogs(s *simulation) {
	s.disconnectMembers(staleMember)
	s.attemptOperation(protocol.OperationSeal)
	s.dropMessages(1<<2, replicaAddresses, transferTraffic)
	s.rollBackLogs(1 << 2)
	s.driver.sleep(time.Second)
	s.healNetwork()
	s.dropMessages(1<<2, replicaAddresses, transferTraffic)
	s.onBranch = func(string, *host) {
		if len(s.masters.getPlacement().Replicas) == 0 {
			s.onBranch = nil
			s.isolateAddresses(1<<2, allTraffic&^heartbeatTraffic)
		}
	}
	s.driver.sleep(taskDuration)
	s.healNetwork()
	s.isolateAddresses(replicaAddresses, allTraffic)
	for _, h := range s.hosts[:2] {
		s.replaceDisk(h, disk{}, settleDuration)
	}
	s.driver.sleep(s.drawDuration(time.Second, taskDuration)) // For some seeds, the partition ends during the final sync.
}

// runThreeEmptyReplicas exceeds the loss budget, and destroys the photos. The new logs are listed before
// their journals have the upload mark: by each other, and for some seeds by an encoder.
func runThreeEmptyReplicas(s *simulation) {
	s.history.mayBeLost = s.history.uploaded
	syncs := s.bufferMessages(allAddresses, replicaAddresses, syncTraffic)
	for _, h := range s.listHosts(replicaAddresses) {
		s.replaceDisk(h, disk{}, 0)
	}
	s.waitUntil(func() bool { return s.hosts[0].disk.hasLog && s.hosts[1].disk.hasLog && s.hosts[2].disk.hasLog })
	s.driver.sleep(syncWaitTimeout / 4)
	if s.drawBool(0.5) {
		s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	}
	s.driver.sleep(syncWaitTimeout / 4)
	s.endPartitions(syncs)
}

// runRollbackAfterListing lets a replica lose its freeze mark after an encoder has listed its log. The
// encoder is no replica, because the only live one is full, and no other member knows of the freeze.
func runRollbackAfterListing(s *simulation) {
	const encoderAddress = 4
	listed, restoreDisks := s.hosts[2], s.snapshotDisks()
	listed.isFull = true
	s.dropMessages(masterAddresses, allAddresses&^(1<<encoderAddress), orderTraffic)
	s.bufferMessages(1<<encoderAddress, allAddresses, syncTraffic)
	s.isolateAddresses(selectAddresses(0, 1), heartbeatTraffic)
	syncs := s.dropMessages(1<<listed.address, allAddresses, syncTraffic)
	s.waitUntil(func() bool { return listed.disk.journal.Placement.State == clustermap.Sealing })
	restoreDisks(1 << listed.address)
	s.endPartitions(syncs)
	s.waitUntil(func() bool { return listed.server != nil && listed.server.isLogCaughtUp })
	s.startUpload()
	s.driver.sleep(settleDuration)
}

// runIsolatedPrimary seals a volume whose primary has just synced and cannot learn of the freeze.
func runIsolatedPrimary(s *simulation) {
	s.readFromAll()
	s.isolateAddresses(1<<0, allTraffic&^heartbeatTraffic)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return s.masters.leader.runningJob != nil })
	s.startUpload()
	s.driver.sleep(settleDuration)
	if appended := s.hosts[0].disk.logPhotos &^ s.history.uploaded; appended != 0 {
		s.reportBrokenInvariant("the primary appended photos %s after the start of the encode", appended)
	}
}

// runFreezeOnOneReplica restarts a replica while only one of its peers knows of the freeze.
func runFreezeOnOneReplica(s *simulation) {
	s.freezeOneMember(1)
	restarted := s.hosts[0]
	s.restartServer(restarted, 0)
	s.waitForBranch("log caught up", restarted, func() {
		if restarted.disk.journal.Placement.State == clustermap.Writable {
			s.reportBrokenInvariant("the log on %s takes uploads after merging a frozen log", restarted)
		}
	})
}

// runReusedReplicaAddress is runTwoOldLogs, with a new server at the address of the only current log. The
// masters cannot tell that from a wipe of that replica, so it must not complete the index.
func runReusedReplicaAddress(s *simulation) {
	s.restartServer(s.hosts[2], 2*taskDuration)
	s.rollBackLogs(selectAddresses(0, 1))
	spare := s.hosts[hostCount-1]
	s.wipeHost(spare, 0)
	spare.advertisedAddress = s.hosts[2].advertisedAddress
	s.requireProgress("the volume is not sealed after the replacement of a replica", func() bool {
		return s.masters.leader.registry.GetServerState(s.hosts[2].id).IsReplaced && s.masters.getPlacement().State == clustermap.Sealed
	})
}

// runPowerLossWithTwoOldDisks requires a complete index, although the seal precedes the return of two
// replicas, whose disks may be older than the volume.
func runPowerLossWithTwoOldDisks(s *simulation) {
	s.masters.config.RepairDelay = 5 * time.Minute
	for _, h := range s.hosts {
		if h.address < maxReplicaLossCount {
			s.replaceDisk(h, drawElement(s, disk{}, drawElement(s, h.snapshots...)), s.drawDuration(time.Second, 2*taskDuration))
		} else {
			s.restartServer(h, time.Second)
		}
	}
	s.requireCompleteIndex()
}

// runLateLogOfAnOldDisk returns a replica on a disk that is older than the volume, after a seal without it.
// It sends heartbeats for some seconds before it can receive the placement and create its log.
func runLateLogOfAnOldDisk(s *simulation) {
	s.masters.config.RepairDelay = 5 * time.Minute
	s.replaceDisk(s.hosts[0], disk{}, 2*taskDuration)
	for _, h := range s.hosts[1:] {
		s.restartServer(h, time.Second)
	}
	placements := s.dropMessages(allAddresses, 1<<0, allTraffic&^heartbeatTraffic)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.driver.sleep(2*taskDuration + 3*time.Second)
	s.endPartitions(placements)
	s.requireCompleteIndex()
}

func (s *simulation) requireCompleteIndex() {
	s.sealVolume()
	if s.hosts[2].disk.shards[0].isIncomplete {
		s.reportViolation(NoRecovery, "the index stays incomplete after the return of all replicas")
	}
}

// runRollbackBetweenListings moves the only copy of the photos from host 2 to hosts 0 and 1 between
// their listings by an encoder. Host 2 returns to an old disk only after they have caught up, so at most 2 logs are old at once.
func runRollbackBetweenListings(s *simulation) {
	merges := s.dropMessages(selectAddresses(0, 1), 1<<2, transferTraffic)
	s.rollBackLogs(selectAddresses(0, 1))
	s.driver.sleep(time.Second)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	lastListing := s.bufferMessages(1<<0, 0, listingTraffic)
	s.waitForBranch("logs probed", s.hosts[0], func() { lastListing.receivers = 1 << 2 })
	s.driver.sleep(settleDuration)
	lastListing.receivers = 0
	s.endPartitions(merges)
	s.requireProgress("the old logs have not caught up", func() bool { return s.hosts[0].server.isLogCaughtUp && s.hosts[1].server.isLogCaughtUp })
	s.driver.sleep(2 * recoveryDelay)
	merges = s.dropMessages(1<<2, replicaAddresses, transferTraffic)
	s.rollBackLogs(1 << 2)
	s.driver.sleep(settleDuration)
	s.endPartitions(lastListing)
	s.driver.sleep(settleDuration)
	s.endPartitions(merges)
	s.driver.sleep(taskDuration)
}
