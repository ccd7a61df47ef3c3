package salvage

import (
	"context"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const maxConcurrentCallCount = 32

// storeRecords bypasses the masters, so that a server need not trust one before it erases a retired volume.
func (s *Salvager) storeRecords(ctx context.Context, placement *clustermap.Placement, servers []clustermap.Server, bootIDs map[clustermap.ServerID]clustermap.BootID,
	getRecord func(clustermap.ServerID) protocol.SalvageRecord,
) error {
	return parallel.RunUntilError(ctx, servers, maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		request := &protocol.RecordSalvageRequest{Volume: placement.Volume, Record: getRecord(server.ID), BootID: bootIDs[server.ID]}
		if _, err := protocol.RecordSalvage.CallWithTimeout(ctx, s.Timeout, s.Client, transport.NewPeer(server), request); err != nil {
			return fmt.Errorf("store the salvage record of volume %s on server %s: %w; repeat the command", placement.Volume, server.ID, err)
		}
		return nil
	})
}
