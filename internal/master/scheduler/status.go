package scheduler

import (
	"cmp"
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// GetStatus implements protocol.GetStatus, except for the addresses of the masters.
func (s *Scheduler) GetStatus(ctx context.Context, request *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := &protocol.ClusterStatus{
		Health: protocol.Healthy, FailureTolerance: clustermap.ParityShardCount,
		Servers: s.listServerStatuses(), TaskCount: s.jobs.taskCount, Tasks: s.listTaskStatuses(max(request.MaxTaskCount, 0)),
		Events: s.state.ListEvents(request.MaxEventCount), Samples: s.registry.Traffic.ListSamples(request.MaxSampleCount),
		Volumes: s.listWorstVolumes(max(request.MaxVolumeCount, 0)), PoolFailure: s.pool.describeFailure(),
	}
	status.VolumeCounts.AcceptingUploads = s.pool.volumeCount
	for _, entry := range s.volumes {
		if entry.placement != nil {
			addVolumeTotals(status, &entry.status)
		}
	}
	return status, nil
}

func addVolumeTotals(status *protocol.ClusterStatus, volume *protocol.VolumeStatus) {
	status.NeedleCount += volume.NeedleCount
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
	switch volume.Health {
	case protocol.Incomplete:
		counts.Incomplete++
	case protocol.Degraded:
		counts.Degraded++
	case protocol.Unreadable:
		counts.Unreadable++
	}
}

func getSeverity(health protocol.Health) int {
	return slices.Index([]protocol.Health{protocol.Healthy, protocol.Incomplete, protocol.Degraded, protocol.Unreadable}, health)
}

func compareVolumes(a, b protocol.VolumeStatus) int {
	return cmp.Or(getSeverity(b.Health)-getSeverity(a.Health), a.FailureTolerance-b.FailureTolerance, cmp.Compare(a.Volume, b.Volume))
}

// listWorstVolumes trims the candidates as it goes, so a short list does not cost a sort of all volumes.
func (s *Scheduler) listWorstVolumes(maxCount int) []protocol.VolumeStatus {
	worst := []protocol.VolumeStatus{}
	isTrimmed := false
	for _, entry := range s.volumes {
		if maxCount == 0 {
			break
		}
		if entry.placement == nil || isTrimmed && compareVolumes(entry.status, worst[maxCount-1]) > 0 {
			continue
		}
		if worst = append(worst, entry.status); len(worst)/2 > maxCount {
			slices.SortFunc(worst, compareVolumes)
			worst, isTrimmed = worst[:maxCount], true
		}
	}
	slices.SortFunc(worst, compareVolumes)
	return worst[:min(len(worst), maxCount)]
}

func (s *Scheduler) listServerStatuses() []protocol.ServerStatus {
	statuses := []protocol.ServerStatus{}
	for _, server := range slices.Concat(s.registry.ListServers(), s.registry.ListUnregistered(s.state.ListHolders())) {
		load := s.state.GetLoad(server.Entry.ID)
		if isRetired := !server.IsLive && (server.IsDraining || server.IsReplaced) && load.SlotCount == 0; isRetired {
			continue
		}
		status := protocol.ServerStatus{
			Server: server.Entry, IsLive: server.IsLive, IsReady: server.IsReady, IsDraining: server.IsDraining, FaultTime: server.DownTime,
			ShardCount: server.Inventory.ShardCount, ReplicaCount: server.Inventory.ReplicaCount, Directories: server.Directories,
		}
		if status.Fault, status.FaultReason = server.GetFault(); status.Fault != protocol.FaultDown {
			status.StoredBytes = server.Inventory.StoredBytes
		}
		if !server.IsLive {
			status.ShardCount, status.ReplicaCount = load.ShardCount, load.LogCount
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (s *Scheduler) listTaskStatuses(maxCount int) []protocol.TaskStatus {
	statuses := []protocol.TaskStatus{}
	for running := range s.jobs.running {
		statuses = append(statuses, running.status)
	}
	slices.SortFunc(statuses, func(a, b protocol.TaskStatus) int { return a.StartTime.Compare(b.StartTime) })
	return statuses[:min(len(statuses), maxCount)]
}
