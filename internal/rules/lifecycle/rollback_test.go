package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestLostDeletesAreReportedOnlyIfRollbacksBlockTheCatchUp(t *testing.T) {
	for name, testCase := range map[string]struct {
		rolledBackCount, damagedCount, stoppedCount int
		mayLackDeletes                              bool
	}{
		"9 rolled back":               {9, 0, 0, false},
		"10 rolled back":              {10, 0, 0, true},
		"4 rolled back and 4 stopped": {4, 0, 4, false},
		"5 rolled back and 4 stopped": {5, 0, 4, true},
		"6 rolled back and 4 damaged": {6, 4, 0, true},
		"1 rolled back and 8 stopped": {1, 0, 8, false},
		"1 rolled back and 9 damaged": {1, 9, 0, false},
	} {
		f := newFixture(t, clustermap.Sealed)
		members := f.record.Placement.Members[:]
		for slot, member := range members[:testCase.rolledBackCount+testCase.damagedCount] {
			report := f.editReport(member)
			report.SyncedEpoch, report.HasRolledBackJournal, report.HasDamagedJournal = clustermap.Epoch{}, slot < testCase.rolledBackCount, slot >= testCase.rolledBackCount
		}
		f.stopServers(members[clustermap.ShardCount-testCase.stoppedCount:]...)
		assert.Equal(t, testCase.mayLackDeletes, f.planAfter(0).Status.MayLackDeletes, name)
	}
}
