package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const coordinatorAddresses addressSet = 1

// runDelayedFirstRound stores a tombstone seconds after it was first sent.
func runDelayedFirstRound(s *simulation) {
	rounds := s.bufferMessages(coordinatorAddresses, ^staleMember, deleteTraffic)
	s.dropMessages(coordinatorAddresses, staleMember, allTraffic)
	s.isolateAddresses(coordinatorAddresses, syncTraffic)
	s.startDelete(s.hosts[0], 1)
	s.finishDelayedDelete(rounds, 2*recoveryDelay)
}

// finishDelayedDelete delivers rounds after delay, just after the stale member has synced.
func (s *simulation) finishDelayedDelete(rounds *partition, delay time.Duration) {
	s.driver.sleep(delay)
	s.readFromAll()
	s.isolateAddresses(staleMember, allTraffic)
	s.endPartitions(rounds)
	s.waitForDelete(1)
}

// runRollbacksBetweenRounds makes 6 of the 10 confirmations of each round void, in two groups that catch up in turn.
func runRollbacksBetweenRounds(s *simulation) {
	retaining, groups := selectAddresses(0, 3), []addressSet{selectAddresses(4, 7), selectAddresses(8, 9)}
	restoreDisks := s.snapshotDisks()
	s.isolateAddresses(retaining, syncTraffic)
	s.dropMessages(coordinatorAddresses, minority, deleteTraffic)
	var requests []*partition
	for _, group := range groups {
		requests = append(requests, s.bufferMessages(coordinatorAddresses, group, deleteTraffic))
	}
	s.startDelete(s.hosts[0], 1)
	for range 2 {
		s.driver.sleep(settleDuration)
		replies := s.bufferMessages(quorumOverlap, coordinatorAddresses, deleteTraffic)
		for index, group := range groups {
			s.endPartitions(requests[index])
			requests[index] = s.bufferMessages(coordinatorAddresses, group, deleteTraffic)
			s.driver.sleep(settleDuration)
			restoreDisks(group)
			s.driver.sleep(settleDuration)
			s.waitUntil(func() bool {
				return !slices.ContainsFunc(s.listHosts(group), func(h *host) bool {
					h.server.resolveMissedBoot()
					return !h.server.IsJournalCaughtUp()
				})
			})
			// The polls of the claims end before the next group has the tombstone.
			s.driver.sleep(settleDuration)
		}
		s.endPartitions(replies)
	}
	s.readRepeatedly()
}

// runDeletesBehindAStartedBatch adds two deletes and a retry while a batch waits for its second round.
func runDeletesBehindAStartedBatch(s *simulation) {
	firstRound := s.bufferMessages(coordinatorAddresses, allAddresses, deleteTraffic)
	s.startDelete(s.hosts[0], 1)
	s.driver.sleep(settleDuration)
	s.endPartitions(firstRound)
	secondRound := s.bufferMessages(coordinatorAddresses, allAddresses, deleteTraffic)
	for _, key := range []photoid.Key{2, 3, 2} {
		s.driver.sleep(settleDuration)
		s.startDelete(s.hosts[0], key)
	}
	s.driver.sleep(settleDuration)
	s.endPartitions(secondRound)
	s.requireProgress("the deletes are not acknowledged", func() bool { return s.history.deleted == newPhotoSet(1)|newPhotoSet(2)|newPhotoSet(3) })
}

// runOutdatedCoordinator deletes a photo through a member that has missed a move.
func runOutdatedCoordinator(s *simulation) {
	s.isolateAddresses(coordinatorAddresses, syncTraffic|orderTraffic)
	s.moveAndWait(staleAddress)
	s.driver.sleep(2 * recoveryDelay)
	s.readFromAll()
	s.startDelete(s.hosts[0], 1)
	s.requireProgress("the delete is not acknowledged", func() bool { return s.history.deleted != 0 })
}

// runDeleteDuringMove deletes a photo on all holders but the move target.
func runDeleteDuringMove(s *simulation) {
	s.interruptMove(staleAddress)
	s.readFromAll()
	s.isolateAddresses(1<<targetAddress, allTraffic)
	s.deleteAndWait(1)
}

// runDeleteAfterMove deletes a photo on all members just after a former member has synced.
func runDeleteAfterMove(s *simulation) {
	s.driver.sleep(2 * recoveryDelay)
	s.readFromAll()
	s.isolateAddresses(staleMember, allTraffic)
	s.moveAndWait(staleAddress)
	s.driver.sleep(settleDuration)
	s.deleteAndWait(1)
}

// runDeleteOnOldDisks exceeds the loss budget. A delete reaches 10 holders of an obsolete epoch, 6 of them on old disks.
func runDeleteOnOldDisks(s *simulation) {
	restoreDisks := s.snapshotDisks()
	s.moveQuorumOverlap()
	s.healNetwork()
	s.isolateAddresses(quorumOverlap|minority, allTraffic)
	s.dropMessages(quorumOverlap, allAddresses, syncTraffic)
	restoreDisks(quorumOverlap)
	s.startDelete(s.hosts[staleAddress], 1)
	s.waitForDelete(1)
	s.readFromAll()
}

// runMoveBetweenRounds delivers only one round of a delete before a move, and only rounds of the old epoch after it.
func runMoveBetweenRounds(s *simulation) {
	rounds := s.bufferMessages(coordinatorAddresses, 0, deleteTraffic)
	s.startDelete(s.hosts[0], 1)
	s.waitForBranch("tombstone stored", s.hosts[0], func() { rounds.receivers = allAddresses })
	s.driver.sleep(settleDuration)
	rounds.isBuffering = false
	s.moveAndWait(staleAddress)
	s.endPartitions(rounds)
	s.dropMessages(coordinatorAddresses, allAddresses, deleteTraffic)
	if s.waitForDelete(1); s.history.deleted != 0 {
		s.reportBrokenInvariant("a delete is acknowledged, and no quorum has received two rounds under one epoch")
	}
}
