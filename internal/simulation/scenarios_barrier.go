package simulation

import (
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	// staleAddress is the member that misses a delete in most scenarios. It belongs to minority.
	staleAddress            = 13
	staleMember  addressSet = 1 << staleAddress
)

// minority is the largest set of members that a quorum can miss.
var minority = selectAddresses(10, staleAddress)

// quorumOverlap is the smallest set of members that makes a quorum with minority.
var quorumOverlap = selectAddresses(4, 9)

// runIsolatedMinority deletes a photo just after the other side of a partition has synced.
func runIsolatedMinority(s *simulation) {
	s.driver.sleep(2 * recoveryDelay)
	s.readFromAll()
	s.isolateAddresses(minority, allTraffic&^heartbeatTraffic)
	s.deleteAndWait(1)
	s.readRepeatedly()
}

// runFrozenClockInMinority reads from a member whose last sync seems recent, because its clock stood still during a delete.
func runFrozenClockInMinority(s *simulation) {
	s.readFromAll()
	s.isolateAddresses(minority, allTraffic)
	s.hosts[staleAddress].server.pauseProcess(2*recoveryDelay, true)
	s.deleteAndWait(1)
	s.waitUntil(func() bool { return !s.hosts[staleAddress].server.isPaused() })
	s.readRepeatedly()
}

// runDelayedGrants delivers grants from before a delete late.
func runDelayedGrants(s *simulation) {
	grants := s.bufferMessages(allAddresses, staleMember, syncTraffic)
	s.readFromAll()
	s.isolateAddresses(staleMember, allTraffic)
	s.driver.schedule(readbarrier.PollTimeout*3/4, func() { s.endPartitions(grants) })
	s.deleteAndWait(1)
}

// runPollsAcrossRejoin delays polls, or their replies, while the poller leaves, drops its journal and rejoins.
func runPollsAcrossRejoin(s *simulation) {
	s.deleteAndWait(1)
	if s.drawBool(0.5) {
		s.bufferMessages(staleMember, allAddresses, syncTraffic)
	} else {
		s.bufferMessages(allAddresses, staleMember, syncTraffic)
	}
	rejoining := s.hosts[staleAddress]
	s.pollAllPeers(rejoining)
	s.moveAndWait(staleAddress)
	s.waitUntil(func() bool { return rejoining.disk.journal.Condition == tombstone.Dropped })
	s.startMove(staleAddress, staleAddress)
	s.waitUntil(func() bool { return rejoining.disk.journal.Placement.HasMember(rejoining.id) })
}

// runUninformedFormerMember removes a member that no order reaches, and then deletes a photo without a wait.
func runUninformedFormerMember(s *simulation) {
	s.startMove(staleAddress, targetAddress)
	s.dropMessages(masterAddresses, staleMember, orderTraffic|dropTraffic)
	s.driver.sleep(2 * recoveryDelay)
	s.readFromAll()
	s.deleteAndWait(1)
	if former := s.hosts[staleAddress]; former.disk.journal.Placement.HasMember(former.id) {
		s.reportBrokenInvariant("%s has polled the members of a newer epoch, and has not persisted it", former)
	}
}

// runSixFormerMembers leaves 10 shards on servers that have caught up and lack a tombstone, under three epochs.
func runSixFormerMembers(s *simulation) {
	s.sealVolume()
	s.replaceSixMembers(func(group addressSet) { s.isolateAddresses(group, allTraffic) })
	runIsolatedMinority(s)
}

// moveQuorumOverlap replaces and restarts the members in quorumOverlap, without the knowledge of minority.
func (s *simulation) moveQuorumOverlap() {
	s.isolateAddresses(minority, allTraffic&^heartbeatTraffic)
	for index, h := range s.listHosts(quorumOverlap) {
		s.startMove(h.address, targetAddress+index)
		s.waitForBranch("journal dropped", h, func() {
			// The list of expected files is lost too, so that only the journal's own file tells of the drop.
			h.disk.expectedJournal = tombstone.Expectation{}
			s.restartServer(h, 0)
		})
	}
}

// runSixDroppedJournals offers the first epoch again to 6 former members, through 4 members that still hold it.
func runSixDroppedJournals(s *simulation) {
	s.moveQuorumOverlap()
	s.deleteAndWait(1)
	s.healNetwork()
	s.isolateAddresses(quorumOverlap|minority, allTraffic)
	s.readRepeatedly()
}

// runSixOldDisks exceeds the loss budget. Only one of the 10 members without the tombstone reaches the other 9.
func runSixOldDisks(s *simulation) {
	s.sealVolume()
	restoreDisks, restored := s.snapshotDisks(), quorumOverlap
	runIsolatedMinority(s)
	s.healNetwork()
	s.isolateAddresses(restored|minority, allTraffic)
	s.dropMessages(restored, minority&^staleMember, allTraffic)
	restoreDisks(restored)
	s.readRepeatedly()
}

// runSevenMembersWithoutACatchUp is runSixOldDisks with a read quorum of stale members that report no epoch.
func runSevenMembersWithoutACatchUp(s *simulation) {
	runSixOldDisks(s)
	s.restartServer(s.hosts[10], 0)
	s.readRepeatedly()
}

// runSixDamagedJournals exceeds the loss budget with damage that the servers detect.
func runSixDamagedJournals(s *simulation) {
	runIsolatedMinority(s)
	s.healNetwork()
	s.isolateAddresses(quorumOverlap|minority, allTraffic)
	for _, h := range s.listHosts(quorumOverlap) {
		s.replaceDisk(h, h.disk.truncateJournal(0), 0)
	}
	s.readRepeatedly()
}

// runReorderedJournals exceeds the loss budget. All peers of a member lose an unacknowledged tombstone,
// and store another at its index.
func runReorderedJournals(s *simulation) {
	restoreDisks := s.snapshotDisks()
	s.dropMessages(allAddresses, staleMember, deleteTraffic)
	confirmations := s.dropMessages(allAddresses, coordinatorAddresses, deleteTraffic)
	s.startDelete(s.hosts[0], 1)
	s.driver.sleep(settleDuration)
	s.pollAllPeers(s.hosts[staleAddress])
	s.isolateAddresses(staleMember, syncTraffic)
	restoreDisks(selectAddresses(0, staleAddress-1))
	s.endPartitions(confirmations)
	s.readRepeatedly()
	s.deleteAndWait(2)
	s.healNetwork()
	s.readRepeatedly()
}

// runSixRejoinedMembers makes 6 members leave and rejoin without a restart. Their new journals have a
// tombstone before the cursors of a member that missed all of this.
func runSixRejoinedMembers(s *simulation) {
	s.isolateAddresses(quorumOverlap|minority, syncTraffic|deleteTraffic)
	s.dropMessages(allAddresses, minority, deleteTraffic)
	s.startDelete(s.hosts[4], 1)
	s.startDelete(s.hosts[0], 2)
	queries := s.bufferMessages(staleMember, quorumOverlap|minority, syncTraffic) // Only a poll with another digest gets a cursor.
	s.driver.sleep(settleDuration)
	s.readFromAll()
	s.endPartitions(queries)
	s.driver.sleep(settleDuration)
	s.healNetwork()
	s.isolateAddresses(minority, allTraffic&^heartbeatTraffic)
	s.waitForDelete(2)
	for _, h := range s.listHosts(quorumOverlap) {
		s.moveAndWait(h.address)
		s.waitUntil(func() bool { return h.disk.journal.Condition == tombstone.Dropped })
		// Only hosts 0 to 3 stored tombstone 2 before tombstone 1.
		syncs := s.bufferMessages(^selectAddresses(0, 3), 1<<h.address, syncTraffic)
		s.startMove(h.address, h.address)
		s.waitUntil(func() bool { return h.server.listMissingTombstones() == 0 })
		s.endPartitions(syncs)
	}
	s.healNetwork()
	s.isolateAddresses(quorumOverlap|minority, allTraffic)
	// The stale member must poll first, because a poll of a peer would bring the new epoch and reset its cursors.
	replies, polls := s.dropMessages(quorumOverlap, minority, allTraffic), s.bufferMessages(staleMember, quorumOverlap, syncTraffic)
	s.readRepeatedly()
	replies.receivers &^= staleMember
	s.endPartitions(polls)
	s.readRepeatedly()
}

// runEpochOnOneMember offers a member the grants of the previous epoch, before and after a restart.
func runEpochOnOneMember(s *simulation) {
	s.readFromAll()
	syncs := s.freezeOneMember(staleAddress)
	s.readFromAll()
	s.restartServer(s.hosts[staleAddress], 0)
	s.endPartitions(syncs)
	s.driver.sleep(settleDuration)
}

// runMoveWithTooFewSlots connects as many servers as each quorum needs, two of which hold the same slot.
func runMoveWithTooFewSlots(s *simulation) {
	source := s.hosts[3]
	s.interruptMove(source.address)
	for _, quorum := range []readbarrier.Quorum{readbarrier.FullQuorum, readbarrier.ReadQuorum} {
		s.isolateAddresses(selectAddresses(quorum.CountSlots()-1, staleAddress), allTraffic)
		source.server.startTask(func() {
			if source.server.waitForSync(source.server.startSync(quorum)) == nil {
				s.reportBrokenInvariant("%s has synced while it reached only %d slots", source, quorum.CountSlots()-1)
			}
		})
		s.driver.sleep(readbarrier.PollTimeout)
	}
}
