package scheduler

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// updatePermits runs under commitMutex, so no volume regains its permits between checkPermitsExpired and the commit of its fence.
func (s *Scheduler) updatePermits(record *lifecycle.Record, decision *lifecycle.Decision) {
	placement := record.Placement
	if placement != nil && placement.State == clustermap.Writable && decision.Status.MemberCount >= clustermap.QuorumSize && !decision.IsAdopting {
		s.permits.AllowUploads(placement)
	} else {
		s.permits.RevokeUploads(record.Volume)
	}
}

// issuePermits leaves a server the permits of the previous leader until this one has planned the volumes.
func (s *Scheduler) issuePermits(request *protocol.HeartbeatRequest) *protocol.UploadPermits {
	if !s.IsSettled() {
		return nil
	}
	return s.permits.IssuePermits(request, time.Now())
}

// checkPermitsExpired refuses the fence of a volume that may still acknowledge an upload, which could never be read.
func (s *Scheduler) checkPermitsExpired(record *lifecycle.Record, now time.Time) error {
	remaining := s.permits.GetRemainingDuration(record.Placement, now)
	if remaining == 0 {
		return nil
	}
	err := errcode.Convert(errcode.Unavailable.Errorf("volume %s may accept uploads for up to %s more, until the upload permit of one of its replicas expires",
		record.Volume, (remaining + time.Second - 1).Truncate(time.Second)))
	err.Reason = errcode.UnexpiredPermits
	return err
}
