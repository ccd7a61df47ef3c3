// Package listing answers the requests for the undeleted photos of a volume.
package listing

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/volumesource/peersource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maxPageLength = 8192
	// maxPageDuration ends a page early, because each photo may cost a disk read.
	maxPageDuration = 250 * time.Millisecond
	// A page sleeps after each step. A lightly loaded server has one processor, which polls its sockets only when it is idle.
	stepLength   = 64
	stepInterval = 500 * time.Microsecond
)

// Service answers protocol.ListPhotos.
type Service struct {
	Node     *node.Node
	Members  *journalsync.Table
	Replicas *replica.Store
	Shards   *shardstore.Store
	// peer is nil without a peer site.
	peer *peersource.Client
}

// needleSource is a range of an index or a log.
type needleSource struct {
	ids                       []photoid.ID
	isComplete, isUnconfirmed bool
	// generation is zero for a log.
	generation clustermap.Generation
	// getRecord returns the record of ids[index].
	getRecord func(index int) (vfs.Section, error)
}

// Register adds the handlers to the server of s.Node.
func (s *Service) Register() {
	protocol.ListPhotos.Handle(s.Node.Server, s.handleListPhotos)
	if s.peer = peersource.NewClient(s.Node.PeerSite); s.peer != nil {
		protocol.ExportPage.Handle(s.Node.Server, s.handleExportPage)
	}
}

func (s *Service) handleListPhotos(ctx context.Context, _ *transport.Call, request *protocol.ListPhotosRequest) (*protocol.ListPhotosResponse, error) {
	page, placement, err := s.listPage(ctx, request.Start)
	if err != nil {
		return nil, s.Node.AttachRoute(request.Start.Volume, err)
	}
	// An acknowledgement covers only the photos that neither site has, because a read returns the others.
	if !page.IsComplete && s.peer != nil && placement.Attachment.IsAttached() && (placement.Origin != 0 || page.IndexGeneration != 0) {
		if !request.AsksPeerSite || s.addPeerPhotos(ctx, request.Start, page) != nil {
			page.IndexGeneration, page.HasPeerSiteFailed = 0, true
		}
	}
	page.IsComplete = page.IsComplete || page.IndexGeneration != 0 && page.IndexGeneration == placement.AcknowledgedGeneration
	return page, nil
}

// listPage waits for a sync and then checks the journal, both after the request has arrived, as a read does.
// The page's IsComplete ignores an acknowledged loss.
func (s *Service) listPage(ctx context.Context, start photoid.ID) (*protocol.ListPhotosResponse, *clustermap.Placement, error) {
	volume := start.Volume
	dropCount := s.Members.CountJournalDrops(volume)
	if err := s.Members.WaitForListingBarrier(ctx, volume); err != nil {
		return nil, nil, err
	}
	isGarbage, _, err := s.Members.SnapshotTombstones(volume)
	if err != nil {
		return nil, nil, err
	}
	response := &protocol.ListPhotosResponse{HasUploadMark: s.Members.HasUploadMark(volume)}
	placement := s.Node.Map.GetPlacement(volume)
	if s.Members.CountJournalDrops(volume) != dropCount || placement == nil {
		return nil, nil, errcode.NotSynced.Errorf("server %s dropped its journal of volume %s during the listing", s.Node.ID, volume)
	}
	slot, err := s.Node.Admission.Admit(ctx, admission.Lookup)
	if err != nil {
		return nil, nil, err
	}
	defer slot.Release()
	source := s.selectSource(start, placement.Generation)
	response.IsComplete, response.IsUnconfirmed, response.IndexGeneration = source.isComplete, source.isUnconfirmed, source.generation
	startTime := time.Now()
	for index, id := range source.ids {
		if index == maxPageLength || index > 0 && time.Since(startTime) > maxPageDuration {
			response.Next = &id
			break
		}
		if index%stepLength == stepLength-1 && !wait.Sleep(ctx, stepInterval) {
			return nil, nil, ctx.Err()
		}
		if !isGarbage(id) {
			response.Photos = append(response.Photos, protocol.ListedPhoto{ID: id, ContentSize: source.readContentSize(index)})
		}
	}
	return response, placement, nil
}

// selectSource prefers a complete source, and then the index. A server with neither has an empty, incomplete one.
func (s *Service) selectSource(start photoid.ID, generation clustermap.Generation) needleSource {
	// One further needle is the start of the next page.
	entries, isIndexComplete, indexErr := s.Shards.ListEntriesFrom(start, generation, maxPageLength+1)
	if !isIndexComplete {
		if ids, isComplete, isUnconfirmed := s.Replicas.ListIDsFrom(start, maxPageLength+1); isComplete || indexErr != nil {
			return needleSource{ids: ids, isComplete: isComplete, isUnconfirmed: isUnconfirmed, getRecord: func(index int) (vfs.Section, error) { return s.Replicas.FindLocalRecord(ids[index]) }}
		}
	}
	source := needleSource{isComplete: isIndexComplete, generation: generation, getRecord: func(index int) (vfs.Section, error) {
		location := protocol.NeedleLocation{Generation: generation, Offset: entries[index].Offset, RecordSize: entries[index].RecordSize}
		if section, err := s.Shards.GetSection(start.Volume, start.Key.ShardIndex(), location); err == nil {
			return section, nil
		}
		return s.Replicas.FindLocalRecord(entries[index].ID)
	}}
	for _, entry := range entries {
		source.ids = append(source.ids, entry.ID)
	}
	return source
}

// readContentSize returns zero after any failure. The caller then reads the header as a client, which recovers it.
func (s needleSource) readContentSize(index int) uint32 {
	section, err := s.getRecord(index)
	if err != nil {
		return 0
	}
	section.Length = min(section.Length, needle.MaxHeaderSize)
	record, err := section.Read()
	if err != nil {
		return 0
	}
	defer record.Release()
	header, _ := needle.VerifyHeader(s.ids[index], record.Bytes)
	return header.ContentSize
}
