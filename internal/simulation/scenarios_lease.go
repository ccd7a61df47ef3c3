package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/lease"
	"github.com/bellhaven-photos/bellstore/internal/tombstone"
)

const (
	// staleAddress is the member that misses a delete in most scenarios. It belongs to minority.
	staleAddress            = 13
	staleMember  addressSet = 1 << staleAddress
)

// minority is the largest set of members that a quorum can miss.
var minority = selectAddresses(10, staleAddress)

// runIsolatedMinority deletes a photo just after the other side of a partition has renewed its leases.
func runIsolatedMinority(s *simulation) {
	s.driver.sleep(2 * lease.Duration)
	s.readFromAll()
	s.isolateAddresses(minority, allTraffic&^heartbeatTraffic)
	s.deleteAndWait(1)
	s.readRepeatedly()
}

// runFrozenClockInMinority gives a member that slept through a delete a few grants with the current time.
func runFrozenClockInMinority(s *simulation) {
	s.readFromAll()
	s.isolateAddresses(minority, allTraffic)
	s.hosts[staleAddress].server.pauseProcess(2*lease.Duration, true)
	s.deleteAndWait(1)
	s.waitUntil(func() bool { return !s.hosts[staleAddress].server.isPaused() })
	s.readRepeatedly()
}

// runDelayedGrants delivers grants from before a delete late, while the client's clock is slow.
func runDelayedGrants(s *simulation) {
	s.clientClockOffset = -time.Minute
	grants := s.bufferMessages(allAddresses, staleMember, syncTraffic)
	s.readFromAll()
	s.isolateAddresses(staleMember, allTraffic)
	s.driver.schedule(lease.PollTimeout*3/4, func() { s.endPartitions(grants) })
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
	s.readFromAll()
	rejoining := s.hosts[staleAddress]
	s.moveAndWait(staleAddress)
	s.waitUntil(func() bool { return rejoining.disk.journal.Condition == tombstone.Dropped })
	s.startMove(staleAddress, staleAddress)
	s.waitUntil(func() bool { return rejoining.disk.journal.Placement.HasMember(rejoining.id) })
}

// runUninformedFormerMember removes a member that no order reaches, and then deletes a photo without a wait.
func runUninformedFormerMember(s *simulation) {
	s.startMove(staleAddress, targetAddress)
	s.dropMessages(masterAddresses, staleMember, orderTraffic|dropTraffic)
	s.driver.sleep(2 * lease.Duration)
	s.readFromAll()
	s.deleteAndWait(1)
}

// runSixFormerMembers leaves 10 shards on servers that have caught up and lack a tombstone, under three epochs.
func runSixFormerMembers(s *simulation) {
	s.sealVolume()
	s.replaceSixMembers(func(group addressSet) { s.isolateAddresses(group, allTraffic) })
	runIsolatedMinority(s)
}

// runSixDroppedJournals offers the first epoch again to 6 former members, through 4 members that still hold it.
func runSixDroppedJournals(s *simulation) {
	formerMembers := selectAddresses(4, 9)
	s.isolateAddresses(minority, allTraffic&^heartbeatTraffic)
	for index, h := range s.listHosts(formerMembers) {
		s.startMove(h.address, targetAddress+index)
		s.waitForBranch("journal dropped", h, func() { s.restartServer(h, 0) })
	}
	s.deleteAndWait(1)
	s.healNetwork()
	s.isolateAddresses(formerMembers|minority, allTraffic)
	s.readRepeatedly()
}

// runSixOldDisks exceeds the loss budget. Only one of the 10 members without the tombstone reaches the other 9.
func runSixOldDisks(s *simulation) {
	s.sealVolume()
	restoreDisks, restored := s.snapshotDisks(), selectAddresses(4, 9)
	runIsolatedMinority(s)
	s.healNetwork()
	s.isolateAddresses(restored|minority, allTraffic)
	s.dropMessages(restored, minority&^staleMember, allTraffic)
	restoreDisks(restored)
	s.readRepeatedly()
}

// runSixDamagedJournals exceeds the loss budget with damage that the servers detect.
func runSixDamagedJournals(s *simulation) {
	damaged := selectAddresses(4, 9)
	runIsolatedMinority(s)
	s.healNetwork()
	s.isolateAddresses(damaged|minority, allTraffic)
	for _, h := range s.listHosts(damaged) {
		s.replaceDisk(h, h.disk.truncateJournal(0), 0)
	}
	s.readRepeatedly()
}

// runReorderedJournals exceeds the loss budget. All peers of a member lose an unacknowledged tombstone,
// and store another at its index.
func runReorderedJournals(s *simulation) {
	restoreDisks := s.snapshotDisks()
	s.dropMessages(allAddresses, staleMember, deleteTraffic)
	s.startDelete(s.hosts[0], 1)
	s.driver.sleep(settleDuration)
	s.readFromAll()
	s.isolateAddresses(staleMember, syncTraffic)
	restoreDisks(selectAddresses(0, staleAddress-1))
	s.readRepeatedly()
	s.deleteAndWait(2)
	s.healNetwork()
	s.readRepeatedly()
}
