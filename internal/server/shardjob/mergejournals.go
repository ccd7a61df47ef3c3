package shardjob

import (
	"context"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// mergeJournals succeeds only if every source has persisted the placement, which fences it, and a quorum has their tombstones.
func (e *execution) mergeJournals(ctx context.Context) error {
	var merged tombstone.Contents
	if !e.placement.MarksBeforeUpload {
		merged.Apply(tombstone.Update{Tombstones: []tombstone.Tombstone{tombstone.UploadMark}})
	}
	for export := range parallel.Stream(e.job.Sources, func(source protocol.ShardHolder) ([]tombstone.Tombstone, error) {
		journal, err := protocol.ExportJournal.CallWithTimeout(ctx, requestTimeout, e.node.Client, e.node.GetPeer(source.Server.ID), e.job.Route)
		if err != nil {
			return nil, err
		}
		if !journal.IsIntact || e.placement.Epoch.IsAfter(journal.Report.Epoch) {
			return nil, errcode.Unavailable.Errorf("its journal is damaged, or lacks epoch %s", e.placement.Epoch)
		}
		return tombstone.DecodeList(journal.Tombstones)
	}) {
		if export.Err != nil {
			return fmt.Errorf("read the tombstones of server %s: %w", export.Item.Server.ID, export.Err)
		}
		merged.Apply(tombstone.Update{Tombstones: export.Value})
	}
	if e.job.Imports {
		defer e.closeImport()
		if err := e.openImport(ctx); err != nil {
			return err
		}
	}
	return e.members.ReplicateTombstones(ctx, e.placement.Volume, merged.Log.Entries)
}
