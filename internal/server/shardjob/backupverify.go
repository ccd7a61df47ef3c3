package shardjob

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// verificationIdleTimeout exceeds the time after which the store retries a request.
const verificationIdleTimeout = time.Minute

// VerifyBackupVolume implements protocol.VerifyBackupVolume. It is paced like the first copy of a volume.
func (r *Runner) VerifyBackupVolume(ctx context.Context, _ *transport.Call, request *protocol.VerifyBackupVolumeRequest) (*metadata.Verification, error) {
	if err := r.checkBackupIsConfigured(); err != nil {
		return nil, err
	}
	e := &execution{Runner: r, job: &protocol.Job{Kind: protocol.JobBackup}}
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(ctx, verificationIdleTimeout)
	defer cancel()
	ctx = objectstore.WithProgress(ctx, func(int) { recordProgress() })
	// The call returns although a mount hangs. Its memory then stays reserved, which bounds the number of such calls.
	result, err := wait.CallBlocking(ctx, 0, func() (metadata.Verification, error) {
		return e.verifySegments(ioscheduler.WithJobClass(ctx, getJobClass(e.job)), request)
	})
	if err != nil && ctx.Err() != nil {
		return nil, errcode.Unavailable.Errorf("read the backup: %v", context.Cause(ctx))
	}
	return &result, err
}

func (e *execution) verifySegments(ctx context.Context, request *protocol.VerifyBackupVolumeRequest) (metadata.Verification, error) {
	endTime, isFirst := time.Now().Add(protocol.BackupVerificationTimeLimit), true
	release, err := e.reserveMemory(ctx, backup.MaxSegmentSize)
	if err != nil {
		return metadata.Verification{}, err
	}
	defer release()
	opened, err := backup.Open(ctx, e.node.Backup, request.Checkpoint.Backup)
	if err != nil {
		return metadata.Verification{}, err
	}
	defer opened.Close()
	if err := opened.CheckReader(ctx, request.Checkpoint); err != nil {
		return metadata.Verification{}, err
	}
	steps := &stepCounter{pacer: e.node.Pacer}
	return opened.VerifyVolume(ctx, request.Record, request.Previous, func(size int64, readSegment func()) bool {
		defer steps.finishStep()
		if !isFirst && time.Now().After(endTime) || steps.addBytes(ctx, size) != nil {
			return false
		}
		isFirst = false
		readSegment()
		return true
	})
}
