package master

import (
	"cmp"
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// getCoverage implements protocol.GetCoverage. A new leader first applies the state that names the backup and the attachment.
func (m *master) getCoverage(current *scheduler.Scheduler, ctx context.Context, _ *protocol.Empty) (*protocol.Coverage, error) {
	if err := current.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	var coverage protocol.Coverage
	if m.config.Backup != nil || m.state.GetBackup().URL != "" {
		status := cmp.Or(m.getBackupStatus(), &protocol.BackupStatus{})
		if status.CoveredTime.IsZero() {
			return nil, errcode.Unavailable.Errorf("the backup has no covered time: run 'bellstore backup'")
		}
		coverage.Age, coverage.BackupTime = time.Duration(status.AgeSeconds*float64(time.Second)), status.CoveredTime
	}
	if m.state.GetAttachment().IsAttached() {
		requestTime := time.Now()
		coveredTime, isKnown := cmp.Or(m.getMirrorStatus(), &protocol.MirrorStatus{}).Outbound.GetCoveredTime(requestTime)
		if !isKnown {
			return nil, errcode.Unavailable.Errorf("the peer site may lack uploads of any age: run 'bellstore site status'")
		}
		coverage.Age = max(coverage.Age, requestTime.Sub(coveredTime))
	}
	return &coverage, nil
}
