package salvage

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestEarlierVersionGetsNoRecordThatItWouldWiden(t *testing.T) {
	sealed, unsealed := &clustermap.Placement{Volume: 1, Generation: 7}, &clustermap.Placement{Volume: 1}
	for name, testCase := range map[string]struct {
		placement *clustermap.Placement
		record    protocol.SalvageRecord
		isStored  bool
	}{
		"discard of an unsealed volume": {unsealed, protocol.SalvageRecord{CoversAll: true, IsLocal: true}, false},
		"partial salvage of a log":      {sealed, protocol.SalvageRecord{LogNeedleCount: 1}, false},
		"partial salvage before a seal": {unsealed, protocol.SalvageRecord{}, false},
		"salvage of a retired volume":   {sealed, protocol.SalvageRecord{CoversAll: true, RetiredEpoch: clustermap.Epoch{Counter: 1}}, false},
		"discard of a sealed volume":    {sealed, protocol.SalvageRecord{CoversAll: true, IsLocal: true}, true},
		"partial salvage of shards":     {sealed, protocol.SalvageRecord{Shards: []protocol.ShardCopy{{Generation: 7}}}, true},
		"complete salvage":              {unsealed, protocol.SalvageRecord{CoversAll: true, LogNeedleCount: 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			server := nodetest.Start(t, memfs.New(), clustermap.NewMap())
			var isStored atomic.Bool
			// Release 9004693 has only this method.
			protocol.RecordSalvage.Handle(server.Server, func(context.Context, *transport.Call, *protocol.RecordSalvageRequest) (*protocol.Empty, error) {
				isStored.Store(true)
				return nil, nil
			})
			salvager := &Salvager{Client: server.Client, Timeout: time.Minute}
			err := salvager.storeRecords(t.Context(), testCase.placement, []clustermap.Server{server.Self()}, nil, func(clustermap.ServerID) protocol.SalvageRecord { return testCase.record })
			require.Equal(t, testCase.isStored, isStored.Load())
			if testCase.isStored {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "upgrade that server")
			}
		})
	}
}
