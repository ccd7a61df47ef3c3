package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// runSuccessiveDuplicates leaves 7 stale slots with one duplicate at a time: 4 members, the source of a move, a boot whose
// twin has confirmed the delete and then stopped, and a machine that is restored with its memory after that.
func runSuccessiveDuplicates(s *simulation) {
	const snapshotAge = 2 * time.Second
	cloned, restored := s.hosts[8], s.hosts[7]
	group := minority | 1<<9 | 1<<cloned.address
	s.interruptMove(staleAddress)
	s.isolateAddresses(coordinatorAddresses, allTraffic&^deleteTraffic)
	s.isolateAddresses(1<<twinAddress, allTraffic&^deleteTraffic)
	s.cloneHost(cloned, cloned.disk, 0)
	s.driver.sleep(snapshotAge / 8)
	s.restoreMemoryAfter(restored, snapshotAge)
	s.driver.sleep(snapshotAge / 4)
	s.isolateAddresses(group, allTraffic)
	s.deleteAndWait(1)
	s.stopTwin()
	s.waitForBranch("memory restored", restored, func() {
		s.healNetwork()
		s.isolateAddresses(group|1<<restored.address, allTraffic)
	})
	s.readRepeatedly()
}

func TestSuccessiveDuplicatesReturnNoDelete(t *testing.T) {
	knownbug.ExpectFailure(t, "K721", func() error {
		violation := Run(Scenario{"successive-duplicates", runSuccessiveDuplicates}, 0, Options{}).Violation
		if violation == nil {
			return nil
		}
		require.Equal(t, ReturnedDelete, violation.Check, violation)
		return violation
	})
}
