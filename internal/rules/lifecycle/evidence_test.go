package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// evidenceCases are faults of spareServer, which has a shard, and of the directories of other servers.
var evidenceCases = map[string]struct {
	addFault  func(f *fixture)
	isMissing bool
}{
	"live":        {func(*fixture) {}, false},
	"down":        {func(f *fixture) { f.setFault(spareServer, protocol.FaultDown) }, false},
	"unreachable": {func(f *fixture) { f.setFault(spareServer, protocol.FaultUnreachable) }, true},
	"isolated":    {func(f *fixture) { f.setFault(spareServer, protocol.FaultIsolated) }, true},
	"unreachable without a shard": {func(f *fixture) {
		f.setFault(spareServer, protocol.FaultUnreachable)
		f.editReport(spareServer).Shards = nil
	}, false},
	"failed directory": {func(f *fixture) { f.environment.FindFailedDirectory = func() string { return "directory" } }, true},
}

func TestDiscardIsRefusedWhileEvidenceIsMissing(t *testing.T) {
	const retained = 5
	for name, test := range evidenceCases {
		f := newFixture(t, clustermap.Sealed)
		for index := range f.reports {
			report := &f.reports[index]
			report.HasUploadMark, report.Shards[0].IsIncomplete, report.Shards[0].RetainedGenerations = true, true, []clustermap.Generation{retained}
		}
		f.installShard(Holder{spareServer, 0}, retained)
		f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationAcknowledge, Generation: f.record.Placement.Generation}}
		test.addFault(f)
		job := f.planAfter(0).Job
		require.Equal(t, !test.isMissing, job != nil && job.DiscardsOmitted, name)
		require.Equal(t, test.isMissing, len(f.outcomes) == 1 && f.outcomes[0].Failure != "", name)
		require.Zero(t, f.record.AcknowledgedGeneration, name)
	}
}

func TestRetirementIsRefusedWhileEvidenceIsMissing(t *testing.T) {
	discard := protocol.Operation{Kind: protocol.OperationRetire, IsForced: true}
	for name, test := range evidenceCases {
		f := newFixture(t, clustermap.Sealed)
		f.installShard(Holder{spareServer, 0}, f.record.Placement.Generation)
		test.addFault(f)
		isRefused := func(state clustermap.State, request protocol.Operation) bool {
			f.record.Placement.State = state
			return CheckEvidence(&f.environment, f.record.Placement, &request, f.reports) != nil
		}
		for _, state := range []clustermap.State{clustermap.Sealed, clustermap.Salvaging, clustermap.Salvaged, clustermap.Retired} {
			require.Equal(t, test.isMissing, isRefused(state, discard), "%s, %s", name, state)
		}
		f.editReport(1).Discard = &protocol.DiscardRecord{CoversAll: true}
		require.False(t, isRefused(clustermap.Retired, discard), "%s: every file is discarded", name)
	}
}
