package shardstore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

func TestUnverifiedRangeOutsideTheFileMarksNoShardCorrupt(t *testing.T) {
	f, _ := startWithShard(t)
	for _, offset := range []int64{checksumsOffset - dataOffset, 1 << 40, math.MaxInt64 - dataOffset} {
		request := &protocol.ReadBlocksRequest{Volume: testVolume, Generation: testGeneration, BodyOffset: dataOffset, Offset: offset, Length: shard.BlockSize}
		_, err := f.readUnverified(t.Context(), request)
		require.ErrorIs(t, err, errcode.InvalidArgument, "offset %d", offset)
		require.False(t, f.getOnlyReport().IsCorrupt, "offset %d", offset)
	}
}
