package photoservice

import (
	"context"
	"log/slog"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func (s *Service) handleReadRange(ctx context.Context, call *transport.Call, request *protocol.ReadRangeRequest) (response *protocol.ReadRangeResponse, err error) {
	response, call.Reply.Section, err = s.loadRange(ctx, request)
	return response, s.node.AttachRoute(request.ID.Volume, err)
}

// readLocalRange is handleReadRange for the server's own reconstructions, which are already admitted.
func (s *Service) readLocalRange(ctx context.Context, request *protocol.ReadRangeRequest) (_ *protocol.ReadRangeResponse, _ *buffer.Buffer, err error) {
	traced := requesttrace.FromContext(ctx).StartCall(protocol.ReadRange.Name, requesttrace.LocalAddress)
	defer func() { traced.Finish(nil, err) }()
	response, section, err := s.loadRange(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	contents, err := section.Read()
	return response, contents, err
}

// loadRange returns a section that is in the page cache.
func (s *Service) loadRange(ctx context.Context, request *protocol.ReadRangeRequest) (*protocol.ReadRangeResponse, vfs.Section, error) {
	startTime := time.Now()
	response, section, err := s.findRange(request)
	if err == nil {
		err = transport.LoadSection(ctx, section)
		section.IsLoaded = true
	}
	s.rangeLog.RecordRequest(time.Since(startTime), selectFailure(ctx, err), func() []slog.Attr {
		return []slog.Attr{slog.String("volume", request.ID.Volume.String()), describeDirectory(section.File)}
	})
	return response, section, err
}

func (s *Service) findRange(request *protocol.ReadRangeRequest) (*protocol.ReadRangeResponse, vfs.Section, error) {
	volume := request.ID.Volume
	// The epoch validates the journal only if it is the same before and after the check.
	epoch := s.members.GetMemberEpoch(volume, request.ShardIndex)
	err := s.checkJournal(request.ID)
	response := new(protocol.ReadRangeResponse)
	if s.members.GetMemberEpoch(volume, request.ShardIndex) == epoch {
		response.MemberEpoch = epoch
	}
	if err == nil && request.Verify {
		err = s.shards.VerifyRange(volume, request.ShardIndex, request.Location)
	}
	if err != nil {
		return nil, vfs.Section{}, err
	}
	section, err := s.shards.GetSection(volume, request.ShardIndex, request.Location)
	section.Class = ioscheduler.RangeRead
	s.traffic.shardReadBytes.Add(float64(section.Length))
	return response, section, err
}
