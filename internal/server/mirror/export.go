package mirror

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// epochTimeout is the time for which a request waits until a quorum holds a new epoch.
	epochTimeout = 500 * time.Millisecond
	// pollInterval spaces the checks of a waiting request, so that uploads need not notify anybody.
	pollInterval = 10 * time.Millisecond
)

// syncSource returns once the journal has every acknowledged tombstone, and each later delete needs the caller's site.
// A sync alone does not prove the latter, because it accepts members with older epochs.
func (s *Service) syncSource(ctx context.Context, source protocol.SourceVolume) (placement *clustermap.Placement, err error) {
	err = wait.Retry(ctx, epochTimeout, pollInterval, func() (bool, error) {
		report := protocol.VolumeReport{Volume: source.Volume}
		s.members.FillReport(&report)
		switch placement = s.members.GetPlacement(source.Volume); {
		case placement == nil || !placement.HasMember(s.node.ID):
			return false, errcode.Moved.Errorf("server %s is no member of volume %s", s.node.ID, source.Volume)
		case placement.GetOrigin(s.node.Directories.Cluster()) != source.Origin:
			return false, errcode.Conflict.Errorf("volume %s is from cluster %s, expected %s", source.Volume, placement.GetOrigin(s.node.Directories.Cluster()), source.Origin)
		case placement.Attachment != source.Attachment || !source.Attachment.IsAttached():
			return false, errcode.Conflict.Errorf("the sites are not attached: volume %s has attachment %d, and its copy %d", source.Volume, placement.Attachment, source.Attachment)
		case placement.NeedsTombstones || report.SyncedEpoch != placement.Epoch:
			return true, errcode.NotSynced.Errorf("volume %s has no quorum with all tombstones under epoch %s", source.Volume, placement.Epoch)
		}
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	return placement, s.members.WaitForFullSync(ctx, source.Volume)
}

func (s *Service) handleGetCatalog(ctx context.Context, _ *transport.Call, request *protocol.CatalogRequest) (*protocol.Catalog, error) {
	volume := request.Source.Volume
	dropCount := s.members.CountJournalDrops(volume)
	placement, err := s.syncSource(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	_, log, err := s.members.SnapshotTombstones(volume)
	if err != nil {
		return nil, err
	}
	catalog := &protocol.Catalog{Tombstones: tombstone.EncodeList(slices.DeleteFunc(slices.Clone(log.Entries), tombstone.Tombstone.IsMark))}
	if request.IncludesNeedles {
		err = s.listNeedles(placement, catalog)
	}
	if s.members.CountJournalDrops(volume) != dropCount {
		return nil, errcode.NotSynced.Errorf("server %s dropped its journal of volume %s during the request", s.node.ID, volume)
	}
	return catalog, err
}

// listNeedles takes only an index for final. Logs are the source only if an operator restores a volume from its mirror.
func (s *Service) listNeedles(placement *clustermap.Placement, catalog *protocol.Catalog) error {
	if placement.Generation == 0 {
		listing, err := s.replicas.ListNeedlesFrom(placement.Volume, protocol.LogCursor{})
		if err == nil {
			catalog.Needles = listing.Needles
		}
		return err
	}
	for shardIndex := range clustermap.DataShardCount {
		entries, isComplete, err := s.shards.ListEntriesFrom(photoid.ID{Volume: placement.Volume, Key: photoid.NewKey(shardIndex, 0)}, placement.Generation, math.MaxInt)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			catalog.Needles = append(catalog.Needles, protocol.NeedleSummary{ID: entry.ID, RecordSize: entry.RecordSize})
		}
		catalog.IsFinal = isComplete || placement.MarksBeforeUpload && !s.members.HasUploadMark(placement.Volume)
	}
	return nil
}

// handleExportNeedle needs no barrier. The caller has the earlier tombstones from the catalog, and takes part in each later delete.
func (s *Service) handleExportNeedle(ctx context.Context, call *transport.Call, request *protocol.FetchNeedleRequest) (*protocol.Empty, error) {
	id := request.ID
	placement := s.members.GetPlacement(id.Volume)
	if placement == nil {
		return nil, errcode.Moved.Errorf("server %s is no member of volume %s", s.node.ID, id.Volume)
	}
	location, err := s.shards.Find(id, placement.Generation)
	if err != nil {
		return nil, err
	}
	if request.Length == 0 || int64(request.Offset)+int64(request.Length) > int64(location.RecordSize) {
		return nil, errcode.InvalidArgument.Errorf("the range of %d bytes at offset %d is not in the %d bytes of needle %s", request.Length, request.Offset, location.RecordSize, id.Redacted())
	}
	isPartial := request.Length < location.RecordSize
	location.Offset, location.RecordSize = location.Offset+int64(request.Offset), request.Length
	section, err := s.shards.GetSection(id.Volume, id.Key.ShardIndex(), location)
	if section.Class = ioscheduler.Overdue; err == nil {
		err = transport.LoadSection(ctx, section)
	}
	if isPartial && err == nil {
		err = s.shards.VerifyRange(id.Volume, id.Key.ShardIndex(), location)
	}
	if section.IsLoaded = true; err == nil {
		call.Reply.Section = section
	}
	return nil, err
}

// handleFollowLog checks the attachment only at the start of a log, because no later epoch has a lower one.
func (s *Service) handleFollowLog(ctx context.Context, _ *transport.Call, request *protocol.FollowLogRequest) (response *protocol.FollowLogResponse, err error) {
	if request.Cursor == (protocol.LogCursor{}) {
		if _, err := s.syncSource(ctx, request.Source); err != nil {
			return nil, err
		}
	}
	err = wait.Retry(ctx, protocol.FollowLogTimeout, pollInterval, func() (_ bool, err error) {
		response, err = s.replicas.ListNeedlesFrom(request.Source.Volume, request.Cursor)
		return err == nil && response.Next == request.Cursor, err
	})
	return response, err
}
