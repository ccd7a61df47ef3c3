package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func newBlockedDrainFixture(t *testing.T) *fixture {
	f := newFixture(t, clustermap.Sealed)
	f.environment.ChooseTarget = func(*clustermap.Placement, int, ...clustermap.ServerID) (clustermap.ServerID, error) {
		return 0, errors.New("no live server")
	}
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationDrain, Source: 1, WaitsForTarget: true}}
	f.planAfter(0)
	return f
}

func TestDrainWithoutATargetDelaysNoOtherOperation(t *testing.T) {
	for kind, expected := range map[protocol.OperationKind]protocol.JobKind{protocol.OperationScrub: protocol.JobScrub, protocol.OperationCompact: protocol.JobEncode} {
		f := newBlockedDrainFixture(t)
		f.record.GarbageTime = f.environment.Now
		f.record.Intents = append(f.record.Intents, Intent{Operation: 2, Kind: kind})
		job := f.planAfter(0).Job
		require.NotNil(t, job, kind)
		require.Equal(t, expected, job.Kind)
	}
}

func TestTimeoutOfADrainWithoutATargetFailsNoOtherOperation(t *testing.T) {
	f := newBlockedDrainFixture(t)
	f.planAfter(intentTimeout - time.Second)
	// The compaction waits for current reports when the timeout of the drain expires.
	compact := Intent{Operation: 2, Kind: protocol.OperationCompact}
	f.record.Intents = append(f.record.Intents, compact)
	f.planAfter(time.Second)
	require.Len(t, f.outcomes, 1)
	require.Contains(t, f.outcomes[0].Failure, "no server can take slot 0")
	require.Equal(t, []Intent{compact}, f.record.Intents)
}
