package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/placement"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	minPoolSize          = 4
	serversPerPoolVolume = 2
	// maxCatchingUpCount bounds the volumes that are being created. Each costs several hundred polls, which time out and
	// are repeated if the servers fall behind. See journal/bugs/K971-pool-created-at-once.md.
	maxCatchingUpCount = 32
	// poolRetryInterval is the delay after the policy found no members for a new volume.
	poolRetryInterval = time.Second
	// emptySealDelay slows creation while new volumes are sealed before their first upload.
	emptySealDelay = 5 * time.Second
	// policyLifetime bounds the age of the free space and slot counts that placement uses.
	policyLifetime = time.Second
)

// pool tracks the volumes that accept uploads.
type pool struct {
	// catchingUpCount of the volumeCount volumes have lifecycle.Decision.IsCatchingUp.
	volumeCount, catchingUpCount        int
	liveServerCount, awaitedServerCount int
	retryTime                           time.Time
	// failure is why the last attempt created no volume. It is nil once a volume has left the pool, which releases its reserved space.
	failure error
	// unpreparedServers holds each volume's lifecycle.Decision.UnpreparedServers, unless that is empty.
	unpreparedServers map[*volume][]clustermap.ServerID
}

func (p *pool) describeFailure() string {
	if p.failure == nil {
		return ""
	}
	return p.failure.Error()
}

func (p *pool) updateVolume(entry *volume, acceptsUploads, isCatchingUp bool) {
	if entry.isCatchingUp {
		p.catchingUpCount--
	}
	if entry.isCatchingUp = isCatchingUp; isCatchingUp {
		p.catchingUpCount++
	}
	if entry.acceptsUploads == acceptsUploads {
		return
	}
	if entry.acceptsUploads = acceptsUploads; acceptsUploads {
		p.volumeCount++
	} else {
		p.volumeCount, p.failure = p.volumeCount-1, nil
	}
}

func (p *pool) setUnpreparedServers(entry *volume, servers []clustermap.ServerID) {
	if len(servers) == 0 {
		delete(p.unpreparedServers, entry)
		return
	}
	if p.unpreparedServers == nil {
		p.unpreparedServers = map[*volume][]clustermap.ServerID{}
	}
	p.unpreparedServers[entry] = servers
}

// findSlowServers returns the servers that delay new volumes, and whether they delay all volumes of the pool. It returns
// none if they are more than may be faulty: the disks are then overloaded, and further volumes would add to that.
func (p *pool) findSlowServers() (servers []clustermap.ServerID, blocksPool bool) {
	blockedCount := 0
	for entry, unprepared := range p.unpreparedServers {
		servers = append(servers, unprepared...)
		if entry.acceptsUploads {
			blockedCount++
		}
	}
	slices.Sort(servers)
	if servers = slices.Compact(servers); len(servers) > clustermap.ParityShardCount {
		return nil, false
	}
	return servers, blockedCount > 0 && blockedCount == p.volumeCount
}

// throttleAfterEmptySeal keeps a replica that takes no appends from causing a stream of empty volumes.
func (p *pool) throttleAfterEmptySeal(record, next *lifecycle.Record, entry *volume, now time.Time) {
	isFreeze := record.Placement != nil && record.Placement.State == clustermap.Writable && next.Placement.State == clustermap.Sealing
	if isFreeze && record.Placement.Origin == 0 && len(record.Intents) == 0 && entry.status.NeedleCount == 0 && entry.status.Health == protocol.Healthy {
		p.retryTime = now.Add(emptySealDelay)
	}
}

func (s *Scheduler) getPolicy(now time.Time) *placement.Policy {
	if s.policy != nil && now.Before(s.policyExpiryTime) {
		return s.policy
	}
	var candidates []placement.Candidate
	for _, server := range s.registry.ListServers() {
		if server.IsDraining || server.IsReplaced {
			continue
		}
		load := s.state.GetLoad(server.Entry.ID)
		freeBytes, capacityBytes := server.GetCapacity()
		cutPeers, _ := s.registry.ListCutPeers(server)
		candidates = append(candidates, placement.Candidate{
			ID: server.Entry.ID, Rack: registry.NormalizeRack(server.Entry.Rack), FreeBytes: freeBytes, CapacityBytes: capacityBytes,
			StoredBytes: server.Inventory.StoredBytes, DirectoryCount: server.CountShardDirectories(), LogDirectory: server.GetLogDirectory(),
			SlotCount: load.SlotCount, DataSlotCount: load.DataSlotCount, ReplicaCount: load.ReplicaCount, IsLive: server.IsLive, CutPeers: cutPeers,
		})
	}
	s.policy, s.policyExpiryTime = placement.NewPolicy(candidates, s.random), now.Add(policyLifetime)
	s.policy.RebuildCounts = s.jobs.rebuildCounts
	return s.policy
}

func (s *Scheduler) refillPool(current *batch) {
	targetCount := max(minPoolSize, s.pool.liveServerCount/serversPerPoolVolume)
	slowServers, blocksPool := s.pool.findSlowServers()
	missingCount := min(targetCount-s.pool.volumeCount, maxCatchingUpCount-s.pool.catchingUpCount)
	if blocksPool {
		missingCount = max(missingCount, 1)
	}
	if missingCount <= 0 || current.now.Before(s.pool.retryTime) {
		return
	}
	// The first volumes wait for all servers, or they would use only the racks that started first.
	isRegistering := s.pool.awaitedServerCount > 0 || current.now.Sub(s.registry.RegistrationTime) < registrationQuietPeriod/2
	if len(s.volumes) == 0 && isRegistering {
		return
	}
	reason := fmt.Sprintf("%d volumes accept uploads, expected %d", s.pool.volumeCount, targetCount)
	if blocksPool {
		reason = fmt.Sprintf("each of %d writable volumes waits for a log on one of the servers %v", s.pool.volumeCount, slowServers)
	}
	s.getPolicy(current.now).PlanSpace(s.listVolumeUsage(current))
	for range missingCount {
		if s.pool.failure = s.createVolume(current, reason, slowServers); s.pool.failure != nil {
			s.pool.retryTime = current.now.Add(poolRetryInterval)
			return
		}
	}
}

// listVolumeUsage includes the changes of current, because a volume that it freezes needs no space for further uploads.
func (s *Scheduler) listVolumeUsage(current *batch) (volumes []placement.VolumeUsage) {
	for _, entry := range s.volumes {
		if entry.placement == nil {
			continue
		}
		usage := placement.VolumeUsage{Placement: entry.placement, NeedleBytes: entry.status.NeedleBytes}
		if changed := current.records[entry.id]; changed != nil {
			usage.Placement = cmp.Or(changed.Placement, entry.placement)
		}
		volumes = append(volumes, usage)
	}
	return volumes
}

// GetUsableSpace is placement.Policy.GetUsableSpace for the current servers and volumes.
func (s *Scheduler) GetUsableSpace() (headroomBytes, capacityBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	policy := s.getPolicy(time.Now())
	policy.PlanSpace(s.listVolumeUsage(&batch{}))
	return policy.GetUsableSpace()
}

// IsOutOfSpace reports whether no volume accepts uploads, and none can be created for lack of space.
func (s *Scheduler) IsOutOfSpace() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pool.volumeCount == 0 && errors.Is(s.pool.failure, errcode.OutOfSpace)
}

func (s *Scheduler) createVolume(current *batch, reason string, slowServers []clustermap.ServerID) error {
	// A new volume could get the ID of an unknown one, whose shards would then be dropped as another generation.
	if err := s.checkVolumesAreKnown(s.config.IsRecovery); err != nil {
		return err
	}
	created, err := s.getPolicy(current.now).ChooseVolume(s.config.VolumeSize, slowServers...)
	if err != nil {
		return err
	}
	id := s.chooseVolumeID()
	created.Volume, created.Epoch = id, clustermap.Epoch{Incarnation: s.state.Incarnation(), Counter: 1}
	created.Attachment, created.MergedAttachment = s.state.GetAttachment(), s.state.GetAttachment()
	created.PermitDuration = s.config.UploadPermitDuration
	created.MayShareID = s.checkServersAreKnown() != nil
	current.records[id] = &lifecycle.Record{Volume: id, ScrubTime: current.now, Placement: created}
	current.addEvent("create", id, "created a writable volume", reason)
	s.pool.updateVolume(s.getVolume(id), true, true)
	return nil
}
