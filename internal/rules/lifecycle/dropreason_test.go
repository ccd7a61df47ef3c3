package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestWaitReasonNamesTheSourceOfAMoveAmongServersWithObsoleteFiles(t *testing.T) {
	for _, source := range []clustermap.ServerID{spareServer, spareServer + 1} {
		f := newFixture(t, clustermap.Sealed)
		f.installShard(Holder{spareServer, 4}, f.record.Placement.Generation)
		f.installShard(Holder{spareServer + 1, 0}, f.record.Placement.Generation)
		f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationMove, Source: source, Target: 1, IsCommitted: true}}
		f.planAfter(0)
		require.Contains(t, f.planAfter(dropTimeout).WaitReason, source.String())
	}
}
