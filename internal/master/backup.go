package master

import (
	"context"
	"fmt"
	"math"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/backupsync"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// runBackup returns at once unless the master has a backup URL.
func (m *master) runBackup(ctx context.Context, current *scheduler.Scheduler) {
	if m.config.Backup == nil {
		return
	}
	coordinator := backupsync.New(backupsync.Config{
		Location: m.config.Backup, MaxGarbageAge: m.config.MaxGarbageAge, State: m.state, Scheduler: current,
		VerifyLeader: m.consensus.VerifyLeader, GetMirrorStatus: m.getMirrorStatus, Logger: m.config.Logger,
	})
	m.backup.Store(coordinator)
	defer m.backup.Store(nil)
	coordinator.Run(ctx)
}

func (m *master) registerBackupMethods() {
	handleOnLeader(m, protocol.InitializeBackup, callCoordinator(m, (*backupsync.Coordinator).Initialize))
	handleOnLeader(m, protocol.StopBackup, m.stopBackup)
	handleOnLeader(m, protocol.FlushBackup, callCoordinator(m, (*backupsync.Coordinator).Flush))
	handleOnLeader(m, protocol.SummarizeBackup, callCoordinator(m, (*backupsync.Coordinator).Summarize))
	handleOnLeader(m, protocol.RepairBackup, callCoordinator(m, (*backupsync.Coordinator).QueueRepair))
}

func (m *master) stopBackup(current *scheduler.Scheduler, _ context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
	if m.config.Backup != nil {
		return nil, errcode.InvalidArgument.Errorf("the leading master %s has --backup-url: restart every master and server without it first", m.address)
	}
	return &protocol.Empty{}, current.ForgetBackup()
}

// callCoordinator returns the argument of handleOnLeader for a method of the coordinator.
func callCoordinator[Request, Response any](m *master, method func(*backupsync.Coordinator, context.Context, *Request) (*Response, error),
) func(*scheduler.Scheduler, context.Context, *Request) (*Response, error) {
	return func(_ *scheduler.Scheduler, ctx context.Context, request *Request) (*Response, error) {
		if m.config.Backup == nil {
			return nil, errcode.InvalidArgument.Errorf("the leading master %s has no --backup-url: start every master and server with it", m.address)
		}
		if coordinator := m.backup.Load(); coordinator != nil {
			return method(coordinator, ctx, request)
		}
		return nil, errcode.NotLeader.Errorf("the leadership of this master is changing")
	}
}

func (m *master) startOperation(current *scheduler.Scheduler, ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	if request.Kind == protocol.OperationRestore || request.Kind == protocol.OperationSalvage {
		if err := m.checkNodesCanImport(ctx, current); err != nil {
			return nil, err
		}
	}
	if request.Kind == protocol.OperationRestore && request.IsFromPeer {
		return m.startPeerRestore(ctx, request)
	}
	if coordinator := m.mirroring.Load(); coordinator != nil && m.state.GetAttachment().IsAttached() {
		if err := coordinator.CheckAcceptedLoss(ctx, request); err != nil {
			return nil, err
		}
	}
	if request.Kind == protocol.OperationRestore {
		return callCoordinator(m, (*backupsync.Coordinator).StartRestore)(current, ctx, request)
	}
	return current.StartOperation(ctx, request)
}

// checkNodesCanImport fails while a node runs a version that would pass a placement on without NeedsTombstones or Origin.
func (m *master) checkNodesCanImport(ctx context.Context, current *scheduler.Scheduler) error {
	status, err := m.getLeaderStatus(current, ctx, &protocol.StatusRequest{})
	if err != nil {
		return err
	}
	var outdated []string
	for _, server := range status.Servers {
		if server.ProgramVersion != "" && server.Fault != protocol.FaultDown && !server.CanImport {
			outdated = append(outdated, server.Address)
		}
	}
	for _, master := range status.MasterStatuses {
		if master.ProgramVersion != "" && !master.CanImport {
			outdated = append(outdated, master.Address)
		}
	}
	if len(outdated) > 0 {
		return errcode.InvalidArgument.Errorf("%d nodes run an earlier version, such as %s: upgrade them first", len(outdated), outdated[0])
	}
	return nil
}

// writeBackupGauges writes nothing if status is nil.
func (w gaugeWriter) writeBackupGauges(status *protocol.BackupStatus) {
	if status == nil {
		return
	}
	age, isFailing := int64(status.AgeSeconds), int64(0)
	if status.CoveredTime.IsZero() {
		age = math.MaxInt32
	}
	if status.Failure != "" {
		isFailing = 1
	}
	w.writeGauge("backup_age_seconds", "Age of the time that the backup covers, or 2147483647 while it is incomplete or unknown.", age)
	w.writeGauge("backup_pending_volumes", "Volumes with changes that the backup lacks.", int64(status.PendingVolumeCount))
	w.writeGauge("backup_is_failing", "1 while the backup does not advance or keeps deleted bytes because of an error.", isFailing)
}

// getBackupStatus returns nil without a backup.
func (m *master) getBackupStatus() *protocol.BackupStatus {
	if coordinator := m.backup.Load(); coordinator != nil {
		return coordinator.GetStatus()
	}
	if m.config.Backup != nil {
		return &protocol.BackupStatus{URL: m.config.Backup.String()}
	}
	if url := m.state.GetBackup().URL; url != "" {
		return &protocol.BackupStatus{URL: url, Failure: fmt.Sprintf("the leading master %s has no --backup-url: restart it with that, or run bellstore backup --stop", m.address)}
	}
	return nil
}
