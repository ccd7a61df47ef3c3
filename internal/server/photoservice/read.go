package photoservice

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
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

// HandleRead is the handler of protocol.Read.
func (s *Service) HandleRead(ctx context.Context, call *transport.Call, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	read := s.newRead(request, call.QueueDelay)
	found, err := read.admitRead(ctx, call)
	if err != nil {
		return nil, err
	}
	if call.Reply.Section = found.section; found.contents != nil {
		contents := found.contents.Bytes
		if request.IsHeaderOnly {
			contents = contents[:min(len(contents), needle.MaxHeaderSize)]
		}
		call.Reply.Parts, call.Reply.Release = [][]byte{contents}, found.contents.Release
	}
	isPopular := request.Reconstruct || !request.IsHeaderOnly && s.popularity.recordRead(request.ID)
	response := &protocol.ReadResponse{
		MapCursor: s.node.Map.Cursor(), VolumeCount: s.node.Map.CountVolumes(), IsPopular: isPopular && s.cache.canRetain(found.getSize()),
		LatePeers: s.members.ListLatePeers(),
	}
	if request.RequestID.IsSet() {
		response.Timing = &read.timing
	}
	return response, nil
}

// admitRead is serveRead within the memory of the reply. Optional reads are shed first, and never wait for memory.
func (r *photoRead) admitRead(ctx context.Context, call *transport.Call) (found record, err error) {
	switch {
	case r.request.IsOptional():
		if err := r.node.Admission.CheckSpareCapacity(admission.Read, call.QueueDelay); err != nil {
			return record{}, err
		}
		return r.serveRead(admission.WithReservation(ctx, call.GetReplyReservation()))
	case r.request.Reconstruct:
		err = call.GetReplyReservation().RunCharged(ctx, func(ctx context.Context) (err error) {
			found, err = r.serveRead(ctx)
			return err
		})
		return found, err
	}
	return r.serveRead(ctx)
}

// readLocal is HandleRead for the server's own reader.
func (s *Service) readLocal(ctx context.Context, request *protocol.ReadRequest) (_ *buffer.Buffer, err error) {
	read, traced := s.newRead(request, 0), requesttrace.FromContext(ctx).StartCall(protocol.Read.Name, requesttrace.LocalAddress)
	defer func() { traced.Finish(&read.timing, err) }()
	found, err := read.serveRead(ctx)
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
	contents, err := found.section.Read()
	if err != nil && errcode.Classify(err) == errcode.Internal {
		// This class makes the reader request a check of the file.
		return nil, errcode.Corrupt.Errorf("read needle %s: %v", request.ID.Redacted(), err)
	}
	return contents, err
}

func (r *photoRead) serveRead(ctx context.Context) (record, error) {
	startTime := time.Now()
	found, err := r.findRecord(ctx)
	duration, failure := time.Since(startTime), selectFailure(ctx, err)
	// A reader does not depend on an optional attempt.
	if r.request.IsOptional() {
		failure = nil
	}
	r.traffic.recordRead(r.request, duration, found.getSize(), err, failure != nil)
	r.readLog.RecordRequest(r.timing.Queue+duration, failure, r.describeRead)
	if err != nil {
		return record{}, r.node.AttachRoute(r.request.ID.Volume, err)
	}
	return found, nil
}

// selectRecord finds or decodes the record, which may be deleted.
func (r *photoRead) selectRecord(ctx context.Context) (record, error) {
	if err := r.checkJournal(r.request.ID); err != nil {
		return record{}, err
	}
	view, err := r.getMemberView(r.request.ID.Volume)
	if err != nil {
		return record{}, err
	}
	if r.request.Reconstruct {
		contents, err := r.coordinateRead(ctx, view)
		return record{contents: contents}, err
	}
	section, err := r.loadSection(ctx, view.Placement)
	return record{section: section}, err
}

// loadSection returns the part of the server's own copy that the request needs, once it is in the page cache.
func (r *photoRead) loadSection(ctx context.Context, placement *clustermap.Placement) (vfs.Section, error) {
	request := r.request
	isHeaderOnly, maxLoadSize := request.IsHeaderOnly && !request.Reconstruct, int64(cmp.Or(request.MaxRecordSize, math.MaxInt))
	hasRange := request.Range != nil && !request.Reconstruct
	if isHeaderOnly || hasRange {
		maxLoadSize = needle.MaxHeaderSize
	}
	defer addElapsedTime(&r.timing.Disk, time.Now())
	section, err := r.findCopy(ctx, request.ID, placement, maxLoadSize)
	if err != nil {
		return vfs.Section{}, err
	}
	if r.file = section.File; hasRange {
		if err := checkRange(request, section.Length); err != nil {
			return vfs.Section{}, err
		}
		section.Offset, section.Length = section.Offset+int64(request.Range.Offset), int64(request.Range.Size)
	} else if isHeaderOnly {
		section.Length = min(section.Length, needle.MaxHeaderSize)
	}
	if err := checkRecordSize(request, section.Length); err != nil {
		return vfs.Section{}, err
	}
	r.traffic.shardReadBytes.Add(float64(section.Length))
	if err := transport.LoadSection(ctx, section); err != nil {
		return vfs.Section{}, err
	}
	section.IsLoaded = true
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

func checkRange(request *protocol.ReadRequest, recordSize int64) error {
	if request.Range != nil && int64(request.Range.GetEnd()) > recordSize {
		return errcode.InvalidArgument.Errorf("needle %s has %d bytes, and the range ends at offset %d", request.ID.Redacted(), recordSize, request.Range.GetEnd())
	}
	return nil
}

// selectRange takes ownership of the whole record in contents, which is nil after err, and returns the part that r requests.
func (r *photoRead) selectRange(contents *buffer.Buffer, err error) (*buffer.Buffer, error) {
	if err != nil || r.request.Range == nil {
		return contents, err
	}
	if err := checkRange(r.request, int64(len(contents.Bytes))); err != nil {
		contents.Release()
		return nil, err
	}
	contents.Bytes = contents.Bytes[r.request.Range.Offset:r.request.Range.GetEnd()]
	return contents, nil
}

func checkRecordSize(request *protocol.ReadRequest, recordSize int64) error {
	if request.MaxRecordSize == 0 || recordSize <= int64(request.MaxRecordSize) {
		return nil
	}
	refusal := errcode.Convert(errcode.TooLarge.Errorf("needle %s has %d bytes, and the hedge allows %d", request.ID.Redacted(), recordSize, request.MaxRecordSize))
	refusal.RecordSize = int(recordSize)
	return refusal
}
