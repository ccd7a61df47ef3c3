package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var salvageScenarios = []Scenario{
	{"salvage-with-two-slow-witnesses", runSalvageWithSlowWitnesses},
	{"salvage-beside-a-twin", runSalvageBesideATwin},
	{"salvage-with-outdated-witnesses", runSalvageWithOutdatedWitnesses},
	{"salvage-with-lost-journals", runSalvageWithLostJournals},
	{"salvage-under-random-faults", func(s *simulation) { s.salvageDuringFaults(delayFaults, true) }},
	{"salvage-under-random-losses", func(s *simulation) { s.salvageDuringFaults(slices.Concat(delayFaults, journalFaults), false) }},
}

// hideMembers leaves group running, and connected among itself, until the leader counts it as down.
func (s *simulation) hideMembers(group addressSet) {
	s.history.mayBeLost = ^photoSet(0)
	s.isolateAddresses(group, allTraffic)
	s.driver.sleep(taskDuration)
}

func (s *simulation) requireSalvage(request protocol.Operation) {
	if !s.requestSalvage(request) {
		s.reportViolation(NoRecovery, "the leader refuses the salvage")
	}
}

// deleteAndReadRepeatedly deletes a photo through host 0 as soon as that is possible, and reads from every server.
func (s *simulation) deleteAndReadRepeatedly(key photoid.Key) {
	for deadline := s.now + taskDuration; s.now < deadline && s.history.deleted&newPhotoSet(key) == 0; s.driver.sleep(taskDuration / 20) {
		s.startDelete(s.hosts[0], key)
	}
	s.readRepeatedly()
}

// runSalvageWithSlowWitnesses lets 2 witnesses form a read quorum with the 5 hidden members, until the merge reaches them.
func runSalvageWithSlowWitnesses(s *simulation) {
	s.sealVolume()
	hidden, slow := selectAddresses(9, 13), selectAddresses(7, 8)
	s.hideMembers(hidden)
	s.healNetwork()
	s.dropMessages(hidden, ^(hidden | slow), allTraffic)
	s.dropMessages(^(hidden | slow), hidden, allTraffic)
	// Only the job can tell them of the new epoch.
	s.dropMessages(^(hidden | slow), slow, allTraffic&^(heartbeatTraffic|listingTraffic))
	exports := s.bufferMessages(allAddresses, slow, listingTraffic)
	s.requireSalvage(protocol.Operation{})
	s.deleteAndReadRepeatedly(1)
	s.endPartitions(exports)
	s.deleteAndReadRepeatedly(2)
	s.requireProgress("the new members acknowledge no delete", func() bool { return s.history.deleted&newPhotoSet(2) != 0 })
}

// runSalvageBesideATwin has 8 witnesses, of which one has a duplicate that forms a read quorum with the 6 hidden members.
func runSalvageBesideATwin(s *simulation) {
	s.sealVolume()
	s.driver.sleep(2 * recoveryDelay)
	s.isolateAddresses(selectAddresses(8, 13)|1<<twinAddress, allTraffic)
	s.cloneHost(s.hosts[7], s.hosts[7].disk, 0)
	s.hideMembers(0)
	s.requestSalvage(protocol.Operation{TrustsRestartedMembers: true})
	s.deleteAndReadRepeatedly(1)
}

// runSalvageWithOutdatedWitnesses lets the new members catch up from the 4 witnesses that have missed a delete.
// In half of the runs 3 damaged journals do so too, which makes 7 shards without the tombstone.
func runSalvageWithOutdatedWitnesses(s *simulation) {
	s.sealVolume()
	runIsolatedMinority(s)
	informed, hidden := selectAddresses(0, 3), quorumOverlap
	if s.drawBool(0.5) {
		informed, hidden = selectAddresses(0, 1), selectAddresses(5, 9)
	}
	s.hideMembers(hidden)
	s.healNetwork()
	s.isolateAddresses(hidden, allTraffic)
	s.isolateAddresses(informed, syncTraffic|deleteTraffic|listingTraffic)
	for _, h := range s.listHosts(selectAddresses(0, 9) &^ informed &^ hidden) {
		s.replaceDisk(h, h.disk.truncateJournal(0), 0)
	}
	s.driver.sleep(taskDuration)
	s.requireSalvage(protocol.Operation{AreOldMembersDestroyed: true})
	s.readRepeatedly()
	s.healNetwork()
	s.isolateAddresses(hidden, allTraffic)
	s.driver.sleep(taskDuration)
	s.requireProgress("the journals are not merged", func() bool { return !s.masters.getPlacement().NeedsTombstones })
	s.readRepeatedly()
}

// runSalvageWithLostJournals leaves 8 members. Four have missed a delete, and four have lost it since.
func runSalvageWithLostJournals(s *simulation) {
	s.sealVolume()
	restoreDisks := s.snapshotDisks()
	runIsolatedMinority(s)
	s.hideMembers(selectAddresses(0, 5))
	// The operator knows of a restored disk, but not of a truncated journal.
	isRestored := s.drawBool(0.5)
	if isRestored {
		restoreDisks(selectAddresses(6, 9))
	} else {
		for _, h := range s.listHosts(selectAddresses(6, 9)) {
			s.replaceDisk(h, h.disk.truncateJournal(0), 0)
		}
	}
	s.healNetwork()
	s.hideMembers(selectAddresses(0, 5))
	s.requestSalvage(protocol.Operation{AreOldMembersDestroyed: true, TrustsRestartedMembers: !isRestored})
	s.driver.sleep(taskDuration)
	s.readRepeatedly()
}

// salvageDuringFaults hides 5 or 6 members, some only from the masters, and attempts salvages during the workload.
func (s *simulation) salvageDuringFaults(faults []action, trustsRestartedMembers bool) {
	if s.drawBool(0.5) {
		s.sealVolume()
	}
	s.history.mayBeLost = ^photoSet(0)
	w := startSwarm(s, nil, faults)
	s.driver.sleep(s.drawDuration(time.Millisecond, swarmDuration/4))
	hidden := w.drawGroup(w.drawHost(), clustermap.ParityShardCount+drawElement(s, 1, 1, 1, 2))
	s.isolateAddresses(hidden, drawElement(s, allTraffic, heartbeatTraffic, heartbeatTraffic|syncTraffic))
	for s.now < w.endTime && !s.requestSalvage(protocol.Operation{TrustsRestartedMembers: trustsRestartedMembers}) {
		s.driver.sleep(conditionPollInterval)
	}
	s.driver.sleep(max(w.endTime-s.now, 0))
	s.deleteAndReadRepeatedly(1)
}
