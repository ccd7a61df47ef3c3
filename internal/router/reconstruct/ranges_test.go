package reconstruct_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
)

func TestBothHoldersOfASlotCountAsOneRange(t *testing.T) {
	reply := reconstruct.Range{ShardIndex: 3, MemberEpoch: clustermap.Epoch{Incarnation: 1, Counter: 2}, Bytes: []byte{1}}
	for _, hasLease := range []bool{false, true} {
		_, selectedCount := reconstruct.SelectRanges([]reconstruct.Range{reply, reply}, hasLease)
		assert.Equal(t, 1, selectedCount, "hasLease is %t", hasLease)
	}
}
