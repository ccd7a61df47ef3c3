package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestIrreplaceableShardIsProposedRarelyAndNamedInTheWaitReason(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.installShard(Holder{1, 0}, f.record.Placement.Generation+1)
	assert.Len(t, listOrders(f.planAfter(0), OrderDrop), 1)
	f.editReport(1).Shards[1].IsIrreplaceable = true
	decision := f.planAfter(2 * orderRetryInterval)
	assert.Empty(t, decision.Orders)
	assert.Contains(t, decision.WaitReason, "with photos that the index lacks")
	assert.Len(t, listOrders(f.planAfter(keptFileRetryInterval), OrderDrop), 1)
}

func TestUnknownStateDropsNothing(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.record.Placement.State |= 1 << 4
	assert.Empty(t, listOrders(f.planAfter(0), OrderDrop))
}
