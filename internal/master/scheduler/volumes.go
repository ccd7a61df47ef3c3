package scheduler

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// maxBatchVolumeCount bounds the size of a command, and the time for which a cycle blocks heartbeats.
const maxBatchVolumeCount = 1024

// volume is the scheduler's volatile state of a volume that has a record or a report.
type volume struct {
	id      clustermap.VolumeID
	planner lifecycle.Planner
	isDirty bool
	// changeNumber orders the last decisions of the volumes, for protocol.ListSiteVolumes.
	changeNumber uint64
	// task is the queued or running job, or nil.
	task *task
	// reconstructionCount counts degraded reads since the volume was last healthy.
	reconstructionCount uint64
	// spreadObstacle is why the last rebalance left the volume dependent on one rack, or nil.
	spreadObstacle error
	// wakeDeadline is wakeTime on the monotonic clock, and heapIndex the position in Scheduler.sleepingVolumes.
	wakeTime, wakeDeadline time.Time
	heapIndex              int

	// The other fields are from the last decision. placement is nil for a volume that is retired or has no record.
	placement      *clustermap.Placement
	status         protocol.VolumeStatus
	isAdopting     bool
	acceptsUploads bool
	isCatchingUp   bool
	laggingServers []clustermap.ServerID
	// epochPriority is nil unless the volume waits in Scheduler.epochs.
	epochPriority *lifecycle.Priority
}

func (s *Scheduler) getVolume(id clustermap.VolumeID) *volume {
	entry := s.volumes[id]
	if entry == nil {
		entry = &volume{id: id}
		s.volumes[id] = entry
	}
	return entry
}

func (s *Scheduler) markDirty(entry *volume) {
	if s.changedVolumes != nil {
		s.changedVolumes[entry.id] = struct{}{}
	}
	if !entry.isDirty {
		entry.isDirty = true
		s.dirtyVolumes = append(s.dirtyVolumes, entry)
		s.wake.Notify()
	}
}

// applyServerChanges commits the registry's changes and replans the volumes that they may affect.
func (s *Scheduler) applyServerChanges(current *batch) {
	changes := s.registry.TakeChanges()
	if len(changes.Servers) == 0 {
		return
	}
	for id, needsCommit := range changes.Servers {
		if needsCommit {
			current.command.Servers = append(current.command.Servers, s.registry.GetServer(id).Server)
		}
	}
	current.command.Events = append(current.command.Events, changes.Events...)
	s.policy, s.pool.retryTime = nil, time.Time{}
	s.pool.liveServerCount, s.pool.awaitedServerCount = s.registry.CountServers()
	s.serverChangeTime = current.now
	if !s.startup.hasInventories {
		return
	}
	for server := range changes.Servers {
		for id := range s.registry.GetServer(server).ListVolumes() {
			s.markDirty(s.getVolume(id))
		}
	}
	for _, entry := range s.volumes {
		if entry.hasUnfinishedWork() {
			s.markDirty(entry)
		}
	}
}

// hasUnfinishedWork reports whether the last decision depends on every server, because any can be a target.
func (v *volume) hasUnfinishedWork() bool {
	return v.task != nil || v.status.WaitReason != "" || v.status.Health != protocol.Healthy || v.status.State != clustermap.Sealed
}

func (s *Scheduler) buildEnvironment(now time.Time) *lifecycle.Environment {
	return &lifecycle.Environment{
		Config: s.config.Config, Now: now, Incarnation: s.state.Incarnation(), RepairHoldTime: s.registry.RepairHoldTime,
		Random: s.random, GetServer: s.registry.GetServerState, AdmitsEpoch: s.admitsUnqueuedEpoch,
		Attachment:          s.state.GetAttachment(),
		PeerCopies:          s.mirroring.peerCopies,
		FindFailedDirectory: s.registry.FindFailedDirectory,
		IsBusyTarget:        func(server clustermap.ServerID) bool { return s.getPolicy(now).IsBusyTarget(server) },
		ChooseTarget: func(placement *clustermap.Placement, slot int, excluded ...clustermap.ServerID) (clustermap.ServerID, error) {
			return s.getPolicy(now).ChooseTarget(placement, slot, excluded...)
		},
	}
}

func (s *Scheduler) planDirtyVolumes(current *batch) {
	environment := s.buildEnvironment(current.now)
	s.wakeDueVolumes(current.now)
	count := min(len(s.dirtyVolumes), maxBatchVolumeCount)
	plans := s.planIdleVolumes(environment, s.dirtyVolumes[:count])
	for index, entry := range s.dirtyVolumes[:count] {
		if plan := &plans[index]; plan.record != nil {
			s.applyDecision(current, entry, plan.record, plan.decision, false)
		} else {
			s.planVolume(current, environment, entry)
		}
	}
	if s.dirtyVolumes = s.dirtyVolumes[count:]; len(s.dirtyVolumes) > 0 {
		s.wake.Notify()
	}
	s.planQueuedEpochs(current, environment)
}

func (s *Scheduler) planVolume(current *batch, environment *lifecycle.Environment, entry *volume) {
	record, reports := s.state.GetRecord(entry.id), s.registry.GetReports(entry.id)
	if record == nil {
		record = &lifecycle.Record{Volume: entry.id}
	}
	decision := entry.planner.Plan(environment, record, reports)
	isDiscarded := decision.Status.State == clustermap.Retired && len(record.UndiscardedServers) == 0 &&
		!lifecycle.HasUndiscardedPhotos(record.Placement, reports, environment.GetServer)
	s.applyDecision(current, entry, record, decision, isDiscarded)
}

func (s *Scheduler) applyDecision(current *batch, entry *volume, record *lifecycle.Record, decision lifecycle.Decision, isDiscarded bool) {
	entry.isDirty, entry.placement, entry.isAdopting = false, record.Placement, decision.IsAdopting
	if isDiscarded {
		entry.placement = nil
	}
	s.mirroring.cursor.ChangeNumber++
	entry.status, entry.changeNumber = decision.Status, s.mirroring.cursor.ChangeNumber
	entry.status.WaitReason = decision.WaitReason
	if entry.status.Health == protocol.Healthy {
		entry.reconstructionCount = 0
	}
	s.pool.updateVolume(entry, decision.AcceptsUploads, decision.IsCatchingUp)
	s.pool.setUnpreparedServers(entry, decision.UnpreparedServers)
	s.updatePermits(record, &decision)
	s.setWakeTime(entry, decision.WakeTime)
	s.epochs.updateVolume(entry, &decision)
	s.updateTask(entry, &decision)
	if decision.NeedsIncarnation {
		s.startup.incarnations.NeedsIncarnation = true
	}
	for _, order := range decision.Orders {
		current.orders = append(current.orders, order)
		current.hasDropOrder = current.hasDropOrder || order.Kind == lifecycle.OrderDrop
	}
	if change := decision.Change; change != nil {
		s.pool.throttleAfterEmptySeal(record, change.Record, entry, current.now)
		current.records[entry.id] = change.Record
		if change.Event != nil {
			current.command.Events = append(current.command.Events, *change.Event)
		}
		for _, outcome := range change.Outcomes {
			recordOutcome(current.editOperation(outcome.Operation), outcome)
		}
	}
}
