package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// GetStatus implements protocol.GetStatus, except for the addresses of the masters.
func (s *Scheduler) GetStatus(ctx context.Context, request *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	status, outages := s.buildStatus(request)
	status.RecoverySteps = planRecovery(outages)
	return status, nil
}

func (s *Scheduler) buildStatus(request *protocol.StatusRequest) (status *protocol.ClusterStatus, outages []volumeOutage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status = &protocol.ClusterStatus{
		Health: protocol.Healthy, FailureTolerance: clustermap.ParityShardCount, Operations: s.listOperationProgress(time.Now()),
		TaskCount: s.jobs.taskCount, Tasks: s.listTaskStatuses(max(request.MaxTaskCount, 0)), PoolFailure: s.pool.describeFailure(),
		Events: s.state.ListEvents(request.MaxEventCount), Samples: s.config.Samples.ListSamples(request.MaxSampleCount),
	}
	status.Servers, status.FailedOperations = s.listServerStatuses(status.Operations), s.listFailedOperations(time.Now())
	status.Repair, status.JobSharePercent = s.describeRepair(time.Now()), s.state.GetJobSharePercent()
	status.RawSpace = sumLiveSpace(status.Servers)
	if err := s.checkServersAreKnown(); err != nil {
		status.ListingFailure = err.Error()
	}
	status.Volumes, status.MatchingVolumeCount = s.listVolumePage(request.Volumes, request.MaxVolumeCount)
	status.VolumeCounts.AcceptingUploads = s.pool.volumeCount
	for _, entry := range s.volumes {
		if entry.placement == nil {
			continue
		}
		addVolumeTotals(status, &entry.status)
		if entry.status.Health == protocol.Unreadable && !entry.status.IsUnrestored && request.MaxVolumeCount > 0 {
			outages = append(outages, s.describeOutage(entry))
		}
	}
	s.explainRackTolerance(status, time.Now())
	return status, outages
}

func sumLiveSpace(servers []protocol.ServerStatus) protocol.RawSpace {
	var directories []clustermap.DirectoryReport
	for _, server := range servers {
		if server.IsLive {
			directories = append(directories, server.Directories...)
		}
	}
	return protocol.SumRawSpace(directories)
}

func addVolumeTotals(status *protocol.ClusterStatus, volume *protocol.VolumeStatus) {
	status.NeedleCount += volume.NeedleCount
	status.PhotoCount += max(volume.NeedleCount-volume.GarbageCount, 0)
	status.IsPhotoCountEstimated = status.IsPhotoCountEstimated || volume.IsGarbageCountEstimated
	status.NeedleBytes += volume.NeedleBytes
	status.GarbageBytes += volume.GarbageBytes
	status.FailureTolerance = min(status.FailureTolerance, volume.FailureTolerance)
	if getSeverity(volume.Health) > getSeverity(status.Health) {
		status.Health = volume.Health
	}
	counts := &status.VolumeCounts
	switch volume.State {
	case clustermap.Writable:
		counts.Writable++
	case clustermap.Sealing:
		counts.Sealing++
	case clustermap.Sealed:
		counts.Sealed++
		counts.BySurvivingShards[volume.ShardCount]++
	}
	if volume.IsStalled {
		counts.Stalled++
	}
	if volume.IsErasureOverdue {
		counts.ErasureOverdue++
	}
	if volume.IsScrubOverdue {
		counts.ScrubOverdue++
	}
	if volume.IsSizeUnknown {
		counts.UnknownSize++
	}
	if volume.DependsOnRack && !volume.IsUnrestored {
		status.Racks.DependentVolumeCount++
	}
	if volume.MayLackPhotos {
		counts.MayLackPhotos++
	}
	if volume.MayLackDeletes {
		counts.MayLackDeletes++
	}
	switch volume.Health {
	case protocol.Incomplete:
		counts.Incomplete++
	case protocol.Degraded:
		counts.Degraded++
	case protocol.Unreadable:
		if counts.Unreadable++; volume.IsUnrestored {
			counts.Unrestored++
		} else if volume.NeedleCount == 0 && !volume.IsSizeUnknown && !volume.MayLackPhotos {
			counts.UnreadableEmpty++
		}
	}
}

func getSeverity(health protocol.Health) int {
	return slices.Index([]protocol.Health{protocol.Healthy, protocol.Incomplete, protocol.Degraded, protocol.Unreadable}, health)
}

func (s *Scheduler) listServerStatuses(operations []protocol.OperationProgress) []protocol.ServerStatus {
	hasNeededLog, unreadableCounts := map[clustermap.ServerID]bool{}, s.countUnreadableVolumes()
	var damagedRecords []*lifecycle.Record
	for _, record := range s.state.ListRecords() {
		if s.needsAbsentShards(record) || len(record.UndiscardedServers) > 0 {
			damagedRecords = append(damagedRecords, record)
		}
		for _, replica := range s.listIrreplaceableReplicas(record) {
			hasNeededLog[replica] = true
		}
	}
	targets := slices.DeleteFunc(s.registry.ListServers(), func(server *registry.Server) bool { return !server.IsLive || server.IsDraining })
	statuses, hasAllVolumes := []protocol.ServerStatus{}, s.hasAllVolumes()
	for _, server := range slices.Concat(s.registry.ListServers(), s.listUnregisteredServers()) {
		load := s.state.GetLoad(server.Entry.ID)
		isEmpty := load.SlotCount == 0 && !hasNeededLog[server.Entry.ID]
		// A drain ends only after the server has dropped its files, and succeeds only if no volume needs a shard of it.
		isDrained := server.IsDraining && isEmpty &&
			!slices.ContainsFunc(operations, func(operation protocol.OperationProgress) bool { return operation.Server == server.Entry.ID })
		isRetired := !server.IsLive && (server.IsRemoved || (server.IsDraining || server.IsReplaced) && hasAllVolumes) && isEmpty
		if isRetired && (isDrained || !slices.ContainsFunc(damagedRecords, func(record *lifecycle.Record) bool { return s.needsServerFiles(record, server) })) {
			continue
		}
		status := protocol.ServerStatus{
			Server: server.Entry, IsLive: server.IsLive, IsReady: server.IsReady, IsDraining: server.IsDraining, FaultTime: server.DownTime,
			ShardCount: server.Inventory.ShardCount, ReplicaCount: server.Inventory.ReplicaCount, Directories: server.Directories,
		}
		if status.Fault, status.FaultReason = server.GetFault(); status.Fault != protocol.FaultDown {
			status.StoredBytes = server.Inventory.StoredBytes
		}
		status.RawSpace = protocol.SumRawSpace(server.Directories)
		status.IsDrained, status.HasUnknownLinks = isDrained, server.HasUnknownLinks()
		status.CutPeers, status.CutReason = s.registry.ListCutPeers(server)
		if status.Fault != "" {
			status.UnreadableVolumeCount = unreadableCounts[server.Entry.ID]
		}
		if status.Fault != "" && load.SlotCount > status.UnreadableVolumeCount {
			status.RepairTime, status.LacksRepairTarget = s.getRepairTime(server), !s.hasRepairTarget(server.Entry.ID, targets)
		}
		if !server.IsLive {
			status.ShardCount, status.ReplicaCount = load.ShardCount, load.LogCount
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// countUnreadableVolumes returns a count for each member. It omits the volumes that a restore will fill.
func (s *Scheduler) countUnreadableVolumes() map[clustermap.ServerID]int {
	counts := map[clustermap.ServerID]int{}
	for _, entry := range s.volumes {
		if entry.placement != nil && entry.status.Health == protocol.Unreadable && !entry.status.IsUnrestored {
			for _, member := range entry.placement.Members {
				counts[member]++
			}
		}
	}
	return counts
}

// hasRepairTarget reports whether one of targets is outside any volume of the unusable server.
func (s *Scheduler) hasRepairTarget(server clustermap.ServerID, targets []*registry.Server) bool {
	if len(targets) >= clustermap.ShardCount {
		return true
	}
	for _, entry := range s.volumes {
		isOutside := func(target *registry.Server) bool { return !entry.placement.HasMember(target.Entry.ID) }
		if entry.placement != nil && entry.placement.HasMember(server) && slices.ContainsFunc(targets, isOutside) {
			return true
		}
	}
	return false
}

// getRepairTime returns when the planner counts an unusable server as lost in every volume.
func (s *Scheduler) getRepairTime(server *registry.Server) time.Time {
	if server.IsReplaced {
		return server.DownTime
	}
	repairTime := server.DownTime.Add(lifecycle.GetGracePeriod(server.Fault, s.config.RepairDelay))
	if repairTime.Before(s.registry.RepairHoldTime) {
		return s.registry.RepairHoldTime
	}
	return repairTime
}

func (s *Scheduler) listTaskStatuses(maxCount int) []protocol.TaskStatus {
	statuses := []protocol.TaskStatus{}
	for running := range s.jobs.running {
		statuses = append(statuses, running.status)
	}
	slices.SortFunc(statuses, func(a, b protocol.TaskStatus) int { return a.StartTime.Compare(b.StartTime) })
	return statuses[:min(len(statuses), maxCount)]
}
