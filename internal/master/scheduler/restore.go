package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// deleteReportWindow is the time within which the leader's counts include an acknowledged delete.
const deleteReportWindow = 3 * protocol.HeartbeatInterval

var errHasPhotos = errcode.Conflict.Errorf("nothing was restored, because the cluster has photos: restore --all needs an empty one; " +
	"in a new cluster, delete the test uploads first, and in an existing one, name the lost volumes")

// StartRestore takes the backup's records of the volumes of request. For all volumes, it creates the missing ones in one commit,
// or none. The planner then imports each whatever happens to the operation, which only reports on that, and has the
// incomplete ones imported again. The covered time of source does not hold for a volume with lacksCoveredTime.
func (s *Scheduler) StartRestore(ctx context.Context, request *protocol.Operation, source masterstate.Restore, volumes []metadata.VolumeRecord,
	lacksCoveredTime func(clustermap.VolumeID) bool,
) (*protocol.OperationStatus, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	// A second copy of a volume that the leader does not know would lack its deletes.
	isAbsent := func(record metadata.VolumeRecord) bool { return s.state.GetRecord(record.Volume) == nil }
	if err := s.CheckVolumeSet(); err != nil && (request.All || slices.ContainsFunc(volumes, isAbsent)) {
		return nil, errcode.Unavailable.Errorf("nothing was restored: %v", err)
	}
	prepare := func(current *batch, operation *masterstate.Operation) error {
		if err := s.checkOrigins(volumes); err != nil {
			return err
		}
		state := &current.command.Backup
		*state, operation.CoveredTime = s.state.GetBackup(), source.CoveredTime
		if state.Source = source.Checkpoint; !request.All {
			return s.restoreNamedVolumes(current, operation, request, volumes)
		}
		isResumed, err := s.checkRestoreTarget(volumes)
		if err != nil {
			return err
		}
		if state.FullRestore.Checkpoint.Backup == 0 {
			state.FullRestore.CoveredTime = s.findEarliestRestoreTime(volumes, source.CoveredTime)
		}
		state.FullRestore = mergeRestores(state.FullRestore, source, isResumed)
		operation.CoveredTime = state.FullRestore.CoveredTime
		if err := s.addRestoreIntents(current, operation, volumes); err != nil {
			return err
		}
		for id, record := range current.records {
			if lacksCoveredTime(id) {
				record.RestoreCoveredTime, operation.CoveredTime, operation.CommonCoveredTime = time.Time{}, time.Time{}, state.FullRestore.CoveredTime
			}
		}
		return nil
	}
	var status *protocol.OperationStatus
	err := wait.Retry(ctx, deleteReportWindow, protocol.HeartbeatInterval/4, func() (shouldRetry bool, err error) {
		status, err = s.commitOperation(request, prepare)
		return errors.Is(err, errHasPhotos), err
	})
	return status, err
}

// restoreNamedVolumes creates those of volumes that the cluster lacks, and recovers the others.
func (s *Scheduler) restoreNamedVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation, volumes []metadata.VolumeRecord) error {
	var absent []metadata.VolumeRecord
	lost := *request
	lost.Volumes = nil
	for _, record := range volumes {
		if s.state.GetRecord(record.Volume) != nil {
			lost.Volumes = append(lost.Volumes, record.Volume)
		} else if !slices.Contains(absent, record) {
			absent = append(absent, record)
		}
	}
	if len(lost.Volumes) > 0 || len(absent) == 0 {
		if err := s.recoverVolumes(current, operation, &lost); err != nil {
			return err
		}
	}
	sourceTime := operation.CoveredTime
	needsTombstones := func(record metadata.VolumeRecord) bool {
		return current.records[record.Volume] == nil || current.records[record.Volume].Placement.NeedsTombstoneImport()
	}
	if index := slices.IndexFunc(volumes, needsTombstones); index >= 0 && sourceTime.IsZero() && !request.AcceptsLostDeletes {
		return errcode.InvalidArgument.Errorf("nothing was restored, because volume %s has lost its journals, and the backup covers no known time of these volumes, so any deleted photo may return: "+
			"bring the journals back, or pass --accept-lost-deletes", volumes[index].Volume)
	}
	for _, id := range lost.Volumes {
		// A repeated restore adds nothing that the backup lacked at the first. A forced epoch follows a new loss.
		record, previous := current.records[id], s.state.GetRecord(id)
		isRepeated := !previous.RestoreCoveredTime.IsZero() && (record.Placement == previous.Placement || previous.Placement.NeedsTombstones)
		if !isRepeated || sourceTime.Before(previous.RestoreCoveredTime) {
			record.RestoreCoveredTime = sourceTime
		}
		if record.RestoreCoveredTime.Before(operation.CoveredTime) {
			operation.CoveredTime = record.RestoreCoveredTime
		}
	}
	return s.addRestoreIntents(current, operation, absent)
}

func (s *Scheduler) addRestoreIntents(current *batch, operation *masterstate.Operation, volumes []metadata.VolumeRecord) error {
	// The choices of a refused restore must not count as load.
	defer func() { s.policy = nil }()
	s.getPolicy(current.now).PlanSpace(s.listVolumeUsage(current))
	for _, record := range volumes {
		if err := s.addRestoreIntent(current, operation, record); err != nil {
			return fmt.Errorf("nothing was restored, because volume %s has no servers: %w", record.Volume, err)
		}
	}
	return nil
}

// findEarliestRestoreTime covers the volumes that restores by name have created. It returns zero if the masters have lost the time of one.
func (s *Scheduler) findEarliestRestoreTime(volumes []metadata.VolumeRecord, earliest time.Time) time.Time {
	for _, record := range volumes {
		if existing := s.state.GetRecord(record.Volume); existing != nil && existing.Placement.Origin != 0 && existing.RestoreCoveredTime.Before(earliest) {
			earliest = existing.RestoreCoveredTime
		}
	}
	return earliest
}

// mergeRestores returns the restore of all volumes after next has started. A repeated one leaves the complete volumes
// as they are, so its covered time is the earliest of all, and unknown if the masters have lost the first.
func mergeRestores(first, next masterstate.Restore, isResumed bool) masterstate.Restore {
	if !isResumed {
		return next
	}
	if first.Checkpoint.Backup != next.Checkpoint.Backup {
		first.Checkpoint = next.Checkpoint
	}
	if next.CoveredTime.Before(first.CoveredTime) {
		first.CoveredTime = next.CoveredTime
	}
	return first
}

// recoverVolumes gives the lost volumes of request new members, and intents to encode them again.
func (s *Scheduler) recoverVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	defer func() { s.policy = nil }()
	environment := &lifecycle.Environment{Incarnation: s.state.Incarnation(), GetServer: s.registry.GetServerState, ChooseTarget: s.getPolicy(current.now).ChooseTarget}
	for _, record := range records {
		if s.getVolume(record.Volume).isAdopting {
			return errcode.Unavailable.Errorf("a server has a newer placement of volume %s than the masters", record.Volume)
		}
		next := *record
		if next.Placement, err = lifecycle.ForcePlacement(environment, record, request, s.registry.GetReports(record.Volume)); err != nil {
			return err
		}
		if err := lifecycle.CheckPeerTombstones(next.Placement, request, s.mirroring.peerCopies[record.Volume]); err != nil {
			return err
		}
		if current.records[record.Volume] = &next; next.Placement != record.Placement {
			next.KeepsHolders, next.UndiscardedServers = false, nil
			current.addEvent(string(request.Kind), record.Volume, "replaced the lost members without a quorum", "operator request")
		}
		current.addIntent(operation, record.Volume, lifecycle.Intent{IsFromPeer: request.IsFromPeer})
	}
	return nil
}

func (s *Scheduler) checkOrigins(volumes []metadata.VolumeRecord) error {
	for _, record := range volumes {
		if existing := s.state.GetRecord(record.Volume); existing != nil && existing.Placement.GetOrigin(s.state.Cluster()) != record.Origin {
			return errcode.Conflict.Errorf("nothing was restored, because the backup's volume %s has the ID of another volume of this cluster: restore into a new cluster", record.Volume)
		}
	}
	return nil
}

// checkRestoreTarget accepts a cluster without photos, and one in which a restore of volumes has started.
func (s *Scheduler) checkRestoreTarget(volumes []metadata.VolumeRecord) (isResumed bool, err error) {
	isResumed = slices.ContainsFunc(volumes, func(record metadata.VolumeRecord) bool {
		existing := s.state.GetRecord(record.Volume)
		return existing != nil && existing.Placement.Origin != 0
	})
	if lost := s.listLostOwnVolumes(); len(lost) > 0 && (!isResumed || slices.ContainsFunc(volumes, func(record metadata.VolumeRecord) bool { return slices.Contains(lost, record.Volume) })) {
		return false, errcode.Conflict.Errorf("nothing was restored, because %d volumes of this cluster are unreadable or may lack photos, such as %s: "+
			"restore --all needs an empty cluster, so name the volumes that 'bellstore status --limit %d' lists", len(lost), slices.Min(lost), len(lost))
	}
	hasPhotos := func(record *lifecycle.Record) bool {
		status := &s.getVolume(record.Volume).status
		return status.NeedleCount > status.GarbageCount || record.Placement.Origin != 0
	}
	if !isResumed && slices.ContainsFunc(s.state.ListRecords(), hasPhotos) {
		return false, errHasPhotos
	}
	return isResumed, nil
}

// listLostOwnVolumes returns the volumes that the cluster has created, and whose number of photos it does not know.
func (s *Scheduler) listLostOwnVolumes() (volumes []clustermap.VolumeID) {
	environment := s.newLossEnvironment()
	for _, record := range s.state.ListRecords() {
		if record.Placement.Origin == 0 && lifecycle.AssessLoss(environment, record, s.registry.GetReports(record.Volume)).Reason != "" {
			volumes = append(volumes, record.Volume)
		}
	}
	return volumes
}

func (s *Scheduler) addRestoreIntent(current *batch, operation *masterstate.Operation, record metadata.VolumeRecord) error {
	switch existing := s.state.GetRecord(record.Volume); {
	case existing == nil:
		created, err := s.getPolicy(current.now).ChooseImportedVolume(record.NeedleBytes)
		if err != nil {
			return err
		}
		created.Volume, created.Origin, created.Epoch = record.Volume, record.Origin, clustermap.Epoch{Incarnation: s.state.Incarnation(), Counter: 1}
		current.records[record.Volume] = &lifecycle.Record{Volume: record.Volume, ScrubTime: current.now, Placement: created}
	case existing.Placement.Origin == 0 || existing.Placement.IsFenced():
		return nil
	case !existing.Placement.IsAwaitingImport() && !s.getVolume(record.Volume).status.IsIncomplete && s.getVolume(record.Volume).status.Health != protocol.Unreadable:
		operation.DoneCount++
		return nil
	}
	current.addIntent(operation, record.Volume, lifecycle.Intent{})
	current.records[record.Volume].RestoreCoveredTime = operation.CoveredTime
	return nil
}
