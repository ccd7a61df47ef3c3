package journalsync

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// handleCancelUpload does not look for the needle, which a paused primary may append later. It needs no
// sync and no second round either, because no reader has the needle's ID.
func (t *Table) handleCancelUpload(_ context.Context, _ *transport.Call, request *protocol.CancelUploadRequest) (*protocol.Empty, error) {
	const maxRecordSize = needle.MaxHeaderSize + needle.MaxContentSize
	if request.RecordSize == 0 || request.RecordSize > maxRecordSize {
		return nil, errcode.InvalidArgument.Errorf("record size is %d bytes, expected 1 to %d", request.RecordSize, maxRecordSize)
	}
	id := request.ID.Volume
	if placement := t.GetPlacement(id); placement == nil || !placement.HasMember(t.node.ID) {
		return nil, t.newNotMemberError(id)
	}
	if err := t.CheckJournalCapacity(id); err != nil {
		return nil, err
	}
	return nil, t.persistReceived(id, nil, []tombstone.Tombstone{tombstone.NewCancellation(request.ID, request.RecordSize)})
}

// CheckJournalCapacity precedes a tombstone for a needle that may not exist. It keeps invented IDs from
// growing a journal beyond the length that the deletes of a full volume reach.
func (t *Table) CheckJournalCapacity(id clustermap.VolumeID) error {
	journal := t.GetJournalSummary(id)
	return checkTombstoneCount(id, journal.Count-journal.AbsentCount, "tombstones")
}

func checkTombstoneCount(id clustermap.VolumeID, count int64, description string) error {
	if count >= needlelog.MaxNeedleCount {
		return errcode.OutOfSpace.Errorf("journal of volume %s has %d %s, limit is %d", id, count, description, needlelog.MaxNeedleCount)
	}
	return nil
}
