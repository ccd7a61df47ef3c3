package simulation

import (
	"time"
)

// uninformedMembers are as many as a later boot can do without.
var uninformedMembers = selectAddresses(3, 6)

// cloneWithTwinIsolated returns once the second process of the host at address has caught up.
func (s *simulation) cloneWithTwinIsolated(address int) {
	h := s.hosts[address]
	s.isolateAddresses(1<<twinAddress, allTraffic)
	s.cloneHost(h, h.disk, 0)
	s.waitUntil(func() bool {
		return h.server != nil && h.server.IsJournalCaughtUp() && h.server.isLogCaughtUp == h.disk.hasLog
	})
}

func (s *simulation) uploadAndWait() {
	s.startUpload()
	s.driver.sleep(settleDuration)
}

// runDeleteBesideATwin deletes a photo that all holders confirm, beside a twin that has just synced.
func runDeleteBesideATwin(s *simulation) {
	s.driver.sleep(2 * recoveryDelay)
	s.readFromAll()
	s.cloneWithTwinIsolated(5)
	s.driver.sleep(settleDuration)
	s.deleteAndWait(1)
}

// runDeleteConfirmedByATwin lets the twin confirm a delete whose coordinator has not heard of the later boot.
func runDeleteConfirmedByATwin(s *simulation) {
	cloned := s.hosts[5]
	s.driver.sleep(2 * recoveryDelay)
	s.dropMessages(1<<cloned.address, 1<<0, allTraffic)
	s.dropMessages(allAddresses, 1<<cloned.address, deleteTraffic)
	s.isolateAddresses(1<<twinAddress, allTraffic&^deleteTraffic)
	s.cloneHost(cloned, cloned.disk, 0)
	s.driver.sleep(2 * recoveryDelay)
	s.readFromAll()
	s.deleteAndWait(1)
}

// runTwinAfterAFullRestart lets a replica's twin return when only the disks of the members know of its successor,
// which has taken an upload and stopped.
func runTwinAfterAFullRestart(s *simulation) {
	s.cloneWithTwinIsolated(1)
	s.uploadAndWait()
	s.masters.leader.pauseProcess(taskDuration, false)
	for _, h := range s.hosts {
		s.restartServer(h, 0)
	}
	s.isolateAddresses(1<<1, allTraffic)
	s.driver.sleep(time.Second)
	s.healNetwork()
	s.isolateAddresses(1<<1, allTraffic)
	s.readRepeatedly()
}

// runUploadsThroughATwin offers uploads to the twin of a primary or a secondary. For some seeds, the other
// replicas first restart on disks that predate its successor.
func runUploadsThroughATwin(s *simulation) {
	cloned, restoreDisks := s.random.IntN(2), s.snapshotDisks()
	s.readFromAll()
	s.masters.leader.pauseProcess(taskDuration, false)
	s.dropMessages(1<<cloned, uninformedMembers, allTraffic)
	s.cloneWithTwinIsolated(cloned)
	s.healNetwork()
	s.isolateAddresses(1<<twinAddress, syncTraffic)
	s.isolateAddresses(1<<cloned, allTraffic)
	if s.twinSharesAddress = s.drawBool(0.5); !s.twinSharesAddress {
		s.dropMessages(replicaAddresses, 1<<twinAddress, deleteTraffic)
		lateReplies := s.bufferMessages(serverAddresses&^uninformedMembers, replicaAddresses, deleteTraffic)
		restoreDisks(replicaAddresses &^ (1 << cloned))
		s.driver.sleep(10 * settleDuration)
		s.endPartitions(lateReplies)
	}
	for range 50 {
		s.uploadAndWait()
	}
}

// runSealFromATwin seals a volume whose only reachable log is that of a twin, which lacks an upload. The
// masters have not heard of the later boot.
func runSealFromATwin(s *simulation) {
	s.masters.config.RepairDelay = 0
	s.isolateAddresses(1<<1, heartbeatTraffic)
	s.dropMessages(1<<1, uninformedMembers, allTraffic)
	s.cloneWithTwinIsolated(1)
	s.twin.isFull = true // Another member encodes.
	s.uploadAndWait()
	s.healNetwork()
	s.isolateAddresses(replicaAddresses, allTraffic)
	s.isolateAddresses(1<<twinAddress, syncTraffic)
	s.twinSharesAddress = true
	s.driver.sleep(2 * taskDuration)
}
