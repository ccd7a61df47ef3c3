package photoservice

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// record is a needle record, either unverified in a file or verified in memory.
type record struct {
	section vfs.Section
	// contents may be shared with the cache, and must not be modified.
	contents *buffer.Buffer
}

func (r record) getSize() int64 {
	if r.contents != nil {
		return int64(len(r.contents.Bytes))
	}
	return r.section.Length
}

func (s *Service) handleRead(ctx context.Context, call *transport.Call, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	found, err := s.admitRead(ctx, call, request)
	if err != nil {
		return nil, err
	}
	if call.Reply.Section = found.section; found.contents != nil {
		call.Reply.Parts, call.Reply.Release = [][]byte{found.contents.Bytes}, found.contents.Release
	}
	isPopular := request.Reconstruct || !request.IsHeaderOnly && s.popularity.recordRead(request.ID)
	return &protocol.ReadResponse{
		MapCursor: s.node.Map.Cursor(), VolumeCount: s.node.Map.CountVolumes(), IsPopular: isPopular && s.cache.canRetain(found.getSize()),
		LatePeers: s.members.ListLatePeers(),
	}, nil
}

// admitRead is serveRead within the memory of the reply. Optional reads are shed first, and never wait for memory.
func (s *Service) admitRead(ctx context.Context, call *transport.Call, request *protocol.ReadRequest) (found record, err error) {
	switch {
	case request.MaxDuration > 0:
		if err := s.node.Admission.CheckSpareCapacity(admission.Read, call.QueueDelay); err != nil {
			return record{}, err
		}
		return s.serveRead(admission.WithReservation(ctx, call.GetReplyReservation()), request)
	case request.Reconstruct:
		err = call.GetReplyReservation().RunCharged(ctx, func(ctx context.Context) (err error) {
			found, err = s.serveRead(ctx, request)
			return err
		})
		return found, err
	}
	return s.serveRead(ctx, request)
}

// readLocal is handleRead for the server's own reader.
func (s *Service) readLocal(ctx context.Context, request *protocol.ReadRequest) (*buffer.Buffer, error) {
	found, err := s.serveRead(ctx, request)
	if err == nil {
		err = admission.ReserveBuffer(ctx, found.getSize())
	}
	if err != nil {
		found.contents.Release()
		return nil, err
	}
	if found.contents != nil {
		return found.contents, nil
	}
	contents, err := found.section.LoadAndRead(ctx)
	if err != nil && errcode.Classify(err) == errcode.Internal {
		// This class makes the reader request a check of the file.
		return nil, errcode.Corrupt.Errorf("read needle %s: %v", request.ID.Redacted(), err)
	}
	return contents, err
}

func (s *Service) serveRead(ctx context.Context, request *protocol.ReadRequest) (record, error) {
	startTime := time.Now()
	found, err := s.findRecord(ctx, request)
	s.traffic.recordRead(ctx, request, time.Since(startTime), found.getSize(), err)
	if err != nil {
		return record{}, s.node.AttachRoute(request.ID.Volume, err)
	}
	return found, nil
}

// findRecord is the one entry to every path that returns a photo. It checks the lease and then the
// journal, both after the request has arrived.
func (s *Service) findRecord(ctx context.Context, request *protocol.ReadRequest) (record, error) {
	dropCount := s.members.CountJournalDrops(request.ID.Volume)
	barrierErr := s.members.WaitForBarrier(ctx, request.ID.Volume)
	if err := s.checkJournal(request.ID); err != nil {
		return record{}, err
	}
	// The lease vouches only for the journal that it was checked on, however long this read has stalled.
	if s.members.CountJournalDrops(request.ID.Volume) != dropCount {
		barrierErr = errcode.NotSynced.Errorf("server %s dropped its journal of volume %s during the read", s.node.ID, request.ID.Volume)
	}
	view, err := s.getMemberView(request.ID.Volume)
	switch {
	case err != nil:
		return record{}, err
	case request.Reconstruct && (barrierErr == nil || errors.Is(barrierErr, errcode.NotSynced)):
		contents, err := s.coordinateRead(ctx, request, view, barrierErr)
		return record{contents: contents}, err
	case barrierErr != nil:
		return record{}, barrierErr
	}
	section, err := s.selectSection(ctx, request, view.Placement)
	return record{section: section}, err
}

// selectSection returns the part of the server's own copy that request needs.
func (s *Service) selectSection(ctx context.Context, request *protocol.ReadRequest, placement *clustermap.Placement) (vfs.Section, error) {
	isHeaderOnly, maxLoadSize := request.IsHeaderOnly && !request.Reconstruct, int64(cmp.Or(request.MaxRecordSize, math.MaxInt))
	if isHeaderOnly {
		maxLoadSize = needle.MaxHeaderSize
	}
	section, err := s.findCopy(ctx, request.ID, placement, maxLoadSize)
	if err != nil {
		return vfs.Section{}, err
	}
	if isHeaderOnly {
		section.Length = min(section.Length, needle.MaxHeaderSize)
	}
	if err := checkRecordSize(request, section.Length); err != nil {
		return vfs.Section{}, err
	}
	s.traffic.shardReadBytes.Add(float64(section.Length))
	return section, nil
}

// findCopy looks for the record in the photo's data shard, and then in the log.
func (s *Service) findCopy(ctx context.Context, id photoid.ID, placement *clustermap.Placement, maxLoadSize int64) (vfs.Section, error) {
	if !s.shards.HasShard(id.Volume, placement.Generation, id.Key.ShardIndex()) {
		return s.replicas.Find(id)
	}
	section, err := s.shards.FindRecord(ctx, id, placement.Generation, maxLoadSize)
	if err == nil {
		return section, nil
	}
	if section, logErr := s.replicas.Find(id); logErr == nil {
		return section, nil
	}
	return vfs.Section{}, err
}

func checkRecordSize(request *protocol.ReadRequest, recordSize int64) error {
	if request.MaxRecordSize == 0 || recordSize <= int64(request.MaxRecordSize) {
		return nil
	}
	refusal := errcode.Convert(errcode.TooLarge.Errorf("needle %s has %d bytes, and the hedge allows %d", request.ID.Redacted(), recordSize, request.MaxRecordSize))
	refusal.RecordSize = int(recordSize)
	return refusal
}
