package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// A member has two copies after a restart with a directory whose shard was rebuilt while it was out of service.
func TestSecondCopyOnARestartedMemberIsDropped(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		f := newFixture(t, clustermap.Sealed)
		f.installShard(Holder{1, 0}, f.record.Placement.Generation)
		shards := f.editReport(1).Shards
		shards[0].IsVerified, shards[1].IsVerified, shards[1].IsCorrupt = false, false, isCorrupt
		assert.Empty(t, f.planAfter(0).Orders)
		assert.EqualValues(t, 1, f.runJob(protocol.JobCopy, protocol.JobStatus{}).Executor)
		assert.NotEmpty(t, listOrders(f.planAfter(0), OrderDrop))
	}
}
