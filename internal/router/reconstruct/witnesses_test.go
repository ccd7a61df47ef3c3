package reconstruct_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestWitnessesCountByDistinctSlotUnderOneNonzeroEpoch(t *testing.T) {
	newWitness := func(shardIndex int, counter uint64) protocol.Witness {
		return protocol.Witness{ShardIndex: shardIndex, MemberEpoch: clustermap.Epoch{Incarnation: min(counter, 1), Counter: counter}}
	}
	assert.Equal(t, 1, reconstruct.CountWitnessSlots([]protocol.Witness{newWitness(3, 2), newWitness(3, 2)}), "two holders of one slot")
	assert.Equal(t, 0, reconstruct.CountWitnessSlots([]protocol.Witness{newWitness(3, 0), newWitness(4, 0)}), "no members")
	assert.Equal(t, 2, reconstruct.CountWitnessSlots([]protocol.Witness{newWitness(1, 3), newWitness(3, 2), newWitness(4, 2)}), "two epochs")
}
