package dropcheck

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestDiscardRecordReleasesFilesOnlyUnderALaterRetirementOfItsFence(t *testing.T) {
	newEpoch := func(counter uint64) clustermap.Epoch { return clustermap.Epoch{Incarnation: 1, Counter: counter} }
	placement := &clustermap.Placement{State: clustermap.Retired, Epoch: newEpoch(9), FenceEpoch: newEpoch(5)}
	order := &protocol.DropOrder{Order: protocol.Order{Route: &clustermap.Route{Placement: placement}}, Shards: []protocol.ShardCopy{oldShard}}
	for name, test := range map[string]struct {
		record                     protocol.DiscardRecord
		releasesOwn, releasesPeers bool
	}{
		"discard":                  {protocol.DiscardRecord{FenceEpoch: newEpoch(5)}, true, true},
		"salvage before the epoch": {protocol.DiscardRecord{FenceEpoch: newEpoch(5), RetiredEpoch: newEpoch(8)}, true, true},
		"salvage under the epoch":  {protocol.DiscardRecord{FenceEpoch: newEpoch(5), RetiredEpoch: newEpoch(9)}, false, false},
		"partial salvage":          {protocol.DiscardRecord{FenceEpoch: newEpoch(5)}, false, false},
		"superseded fence":         {protocol.DiscardRecord{FenceEpoch: newEpoch(3)}, false, false},
		"discard before a seal":    {protocol.DiscardRecord{FenceEpoch: newEpoch(5), IsLocal: true}, true, false},
	} {
		test.record.CoversAll = name != "partial salvage"
		isDropped := func(own, peers *protocol.DiscardRecord) bool {
			verification := NewVerification(formerMember, order, protocol.VolumeReport{Shards: []protocol.ShardReport{{ShardCopy: oldShard}}, Discard: own})
			verification.evidence[1] = &protocol.DropEvidence{Report: protocol.VolumeReport{Discard: peers}}
			return len(verification.SelectFiles(t.Context(), &fixture{}).Approved.Shards) > 0
		}
		assert.Equal(t, test.releasesOwn, isDropped(&test.record, nil), name)
		assert.Equal(t, test.releasesPeers, isDropped(nil, &test.record), name)
	}
}
