package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// runSalvageWithLostJournals leaves 6 members. Four have missed a delete, and two have lost it since.
func runSalvageWithLostJournals(s *simulation) {
	s.sealVolume()
	runIsolatedMinority(s)
	s.isolateAddresses(selectAddresses(0, 7), allTraffic)
	// The operator knows of an erased disk, but not of a truncated journal.
	hasErasedDisk := false
	for _, h := range s.listHosts(selectAddresses(8, 9)) {
		contents := h.disk.truncateJournal(0)
		if drawElement(s, false, true) {
			contents, hasErasedDisk = disk{}, true
		}
		s.replaceDisk(h, contents, 0)
	}
	s.isolateSurvivors(selectAddresses(8, staleAddress))
	s.runSalvage(!hasErasedDisk)
}

// runSalvageWithFormerMembers repeats a salvage with 4 members and 6 former members, which have all missed a delete.
func runSalvageWithFormerMembers(s *simulation) {
	runSixFormerMembers(s)
	s.salvageFrom(spareAddresses)
	s.salvageFrom(quorumOverlap | minority)
}

// salvageFrom attempts a salvage while only group is live.
func (s *simulation) salvageFrom(group addressSet) {
	s.isolateSurvivors(group)
	s.salvageVolume()
}

func (s *simulation) isolateSurvivors(group addressSet) {
	s.healNetwork()
	s.isolateAddresses(serverAddresses&^group, allTraffic)
	s.isolateAddresses(quorumOverlap|minority, syncTraffic)
	s.driver.sleep(taskDuration)
}

// runPrematureSalvage issues each command too early, and then deletes a photo through members that
// only the masters cannot reach.
func runPrematureSalvage(s *simulation) {
	if s.requestFence(protocol.OperationSalvage, clustermap.Salvaging) {
		s.reportViolation(NoRecovery, "a volume with 14 live members is fenced, and will never answer a read")
	}
	s.isolateAddresses(quorumOverlap, heartbeatTraffic)
	s.disconnectMembers(0)
	s.requestFence(protocol.OperationFinishSalvage, clustermap.Salvaged)
	if s.requestFence(protocol.OperationRetire, clustermap.Retired) {
		s.reportViolation(NoRecovery, "a volume is retired before any salvage, and will never answer a read")
	}
	s.requireProgress("the salvage has not finished", s.salvageVolume)
	s.deleteAndWait(1)
}

// runSalvageUnderRandomFaults returns no disk to an old state, so the operator may trust the restarted members.
func runSalvageUnderRandomFaults(s *simulation) { s.salvageDuringFaults(delayFaults, true) }

// runSalvageUnderRandomLosses checks the default rule for restarted members.
func runSalvageUnderRandomLosses(s *simulation) {
	s.salvageDuringFaults(slices.Concat(delayFaults, journalFaults), false)
}

// salvageDuringFaults hides 5 to 8 members from the masters, and attempts salvages during the workload.
func (s *simulation) salvageDuringFaults(faults []action, trustsRestartedMembers bool) {
	if s.drawBool(0.5) {
		s.sealVolume()
	}
	w := startSwarm(s, nil, faults)
	s.driver.sleep(s.drawDuration(time.Millisecond, swarmDuration/2))
	hidden := w.drawGroup(w.drawHost(), 5+s.random.IntN(4))
	s.isolateAddresses(hidden, drawElement(s, allTraffic, heartbeatTraffic, heartbeatTraffic|syncTraffic))
	for s.now < w.endTime {
		s.runSalvage(trustsRestartedMembers)
	}
}
