package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

func (s *simulation) loseLogs(group addressSet) {
	for _, h := range s.listHosts(group) {
		contents := h.disk
		contents.hasLog, contents.logPhotos = false, 0
		s.replaceDisk(h, contents, 0)
	}
}

// attemptOperation gives an operation the time that it needs if nothing refuses it.
func (s *simulation) attemptOperation(kind protocol.OperationKind) {
	s.requestOperation(lifecycle.Intent{Kind: kind})
	s.driver.sleep(taskDuration)
}

// runTwoEmptyReplicas seals a volume while the only log with its photos is unreachable.
func runTwoEmptyReplicas(s *simulation) {
	s.masters.config.RepairDelay = 0
	s.isolateAddresses(1<<2, transferTraffic)
	s.loseLogs(selectAddresses(0, 1))
	s.driver.sleep(2 * fetchMethod.timeout)
	s.isolateAddresses(1<<2, allTraffic)
	s.driver.sleep(taskDuration)
	s.attemptOperation(protocol.OperationSeal)
}

// runPeerRestartDuringMerge moves the only copy of the photos from host 1 to host 0 between their listings by host 2.
func runPeerRestartDuringMerge(s *simulation) {
	firstRecovery := s.dropMessages(1<<0, 1<<1, listingTraffic)
	s.loseLogs(1<<0 | 1<<2)
	secondListing := s.bufferMessages(1<<2, 0, listingTraffic)
	s.waitForBranch("log listed", s.hosts[1], func() { secondListing.receivers = 1 << 1 })
	s.driver.sleep(settleDuration)
	s.endPartitions(firstRecovery)
	s.waitUntil(func() bool { return s.hosts[0].server.isLogCaughtUp })
	s.isolateAddresses(1<<1, transferTraffic)
	s.loseLogs(1 << 1)
	s.endPartitions(secondListing)
	s.driver.sleep(time.Second)
}

// runMergeOfDroppedLogs lets an empty replica that has missed the seal merge peers that have lost every file since.
func runMergeOfDroppedLogs(s *simulation) {
	s.isolateAddresses(1<<2, listingTraffic)
	s.loseLogs(1 << 2)
	s.driver.sleep(settleDuration)
	s.isolateAddresses(1<<2, allTraffic)
	s.driver.sleep(taskDuration)
	s.attemptOperation(protocol.OperationSeal)
	s.healNetwork()
	s.isolateAddresses(replicaAddresses, allTraffic)
	for _, h := range s.hosts[:2] {
		s.replaceDisk(h, disk{}, settleDuration)
	}
	s.driver.sleep(taskDuration)
}
