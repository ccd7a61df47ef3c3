package scheduler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// fakeServer stores only metadata. The mutex of its fakeCluster guards it.
type fakeServer struct {
	entry            clustermap.Server
	cluster          clustermap.ClusterID
	bootID           clustermap.BootID
	incarnation      uint64
	isDown, isPaused bool
	// refusesConnections leaves the server's heartbeats intact.
	refusesConnections bool
	// ignoresRenewal stands for f728bdf, which never takes a new ID.
	ignoresRenewal bool
	probeResults   []protocol.ProbeResult
	// freeBytes is half of the capacity if it is zero.
	freeBytes int64
	// extraDirectoryCount is the number of directories after the first.
	extraDirectoryCount int
	// jobErr fails every job that installs a shard on this server.
	jobErr                         error
	volumes                        map[clustermap.VolumeID]*fakeVolume
	changed                        map[clustermap.VolumeID]bool
	sequence, acknowledgedSequence uint64
	wake                           wait.Signal
	addressBook                    peerSet
	removedServers                 clustermap.RemovedServers
}

type fakeVolume struct {
	protocol.VolumeReport
	placement *clustermap.Placement
}

func (s *fakeServer) isReachable() bool { return !s.isDown && !s.isPaused }

func (s *fakeServer) editVolume(id clustermap.VolumeID) *fakeVolume {
	if s.volumes[id] == nil {
		s.volumes[id] = &fakeVolume{VolumeReport: protocol.VolumeReport{Volume: id}}
	}
	s.changed[id] = true
	s.wake.Notify()
	return s.volumes[id]
}

func (s *fakeServer) buildHeartbeat() *protocol.HeartbeatRequest {
	s.sequence++
	request := &protocol.HeartbeatRequest{
		Server: s.entry, Cluster: s.cluster, BootID: s.bootID, Sequence: s.sequence, BaseSequence: s.acknowledgedSequence,
		Incarnation: s.incarnation, IsReady: true, Directories: []clustermap.DirectoryReport{{CapacityBytes: 1 << 40, FreeBytes: cmp.Or(s.freeBytes, 1<<39)}},
	}
	request.Directories = slices.Repeat(request.Directories, 1+s.extraDirectoryCount)
	request.ProbeResults, s.probeResults = s.probeResults, nil
	request.RemovedServerCount = len(s.removedServers.ListIDs())
	if s.acknowledgedSequence == 0 {
		request.AddressBook, request.RemovedServers = slices.Collect(maps.Values(s.addressBook)), s.removedServers.ListIDs()
		for id := range s.volumes {
			s.changed[id] = true
		}
	}
	for id := range s.changed {
		report := s.volumes[id].VolumeReport
		report.Shards = slices.Clone(report.Shards)
		if report.Replica != nil {
			report.Replica = new(*report.Replica)
		}
		request.Volumes = append(request.Volumes, report)
	}
	s.changed = map[clustermap.VolumeID]bool{}
	return request
}

func (c *fakeCluster) executeProbes(witness *fakeServer, probes []protocol.Probe) {
	for _, probe := range probes {
		result := protocol.ProbeResult{Probe: probe, Failure: "connection refused"}
		if target := c.servers[probe.Target.ID]; target.isReachable() && !target.refusesConnections {
			result = protocol.ProbeResult{Probe: probe, BootID: target.bootID}
		}
		witness.probeResults = append(witness.probeResults, result)
		witness.wake.Notify()
	}
}

// callServer runs handle after delay, with the checks that every order gets.
func (c *fakeCluster) callServer(ctx context.Context, peer transport.Peer, order *protocol.Order, delay time.Duration, handle func(*fakeServer) error) error {
	if !wait.Sleep(ctx, delay) {
		return ctx.Err()
	}
	c.mutex.Lock()
	server := c.servers[peer.ID]
	if server.isPaused {
		c.mutex.Unlock()
		<-ctx.Done()
		return ctx.Err()
	}
	defer c.mutex.Unlock()
	if server.isDown || server.refusesConnections || server.entry.Address != peer.Address {
		return errcode.Unreachable
	}
	if order != nil {
		if order.Incarnation < server.incarnation {
			return errcode.Conflict
		}
		c.persistPlacement(server, order.Route.Placement)
	}
	return handle(server)
}

func (c *fakeCluster) persistPlacement(server *fakeServer, placement *clustermap.Placement) {
	volume := server.editVolume(placement.Volume)
	if !placement.Epoch.IsAfter(volume.Epoch) || volume.placement == nil && !placement.HasMember(server.entry.ID) {
		return
	}
	volume.placement, volume.Epoch = placement, placement.Epoch
	server.incarnation = max(server.incarnation, placement.Epoch.Incarnation)
	if placement.State != clustermap.Sealed && placement.HasReplica(server.entry.ID) && volume.Replica == nil {
		volume.Replica = &protocol.ReplicaReport{IsCaughtUp: c.logCatchUpDelay == 0, NeedleCount: 10, FileBytes: 1000}
		if log := volume.Replica; !log.IsCaughtUp {
			time.AfterFunc(c.logCatchUpDelay, func() {
				c.editVolume(server.entry.ID, placement.Volume, func(*fakeVolume) { log.IsCaughtUp = true })
			})
		}
	}
	if c.barrierDelay == 0 {
		c.reportSyncs(placement)
		return
	}
	time.AfterFunc(c.barrierDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reportSyncs(placement)
	})
}

func (c *fakeCluster) reportSyncs(placement *clustermap.Placement) {
	var holders []*fakeServer
	slots := map[int]bool{}
	for slot, id := range placement.Holders() {
		if volume := c.servers[id].volumes[placement.Volume]; c.servers[id].isReachable() && volume != nil && volume.Epoch == placement.Epoch {
			holders, slots[slot] = append(holders, c.servers[id]), true
		}
	}
	for _, holder := range holders {
		if len(slots) >= clustermap.QuorumSize && holder.volumes[placement.Volume].SyncedEpoch != placement.Epoch {
			holder.editVolume(placement.Volume).SyncedEpoch = placement.Epoch
		}
	}
}

func (c *fakeCluster) Fence(ctx context.Context, peer transport.Peer, request *protocol.FenceRequest) (*protocol.FenceResponse, error) {
	response := &protocol.FenceResponse{}
	return response, c.callServer(ctx, peer, nil, time.Millisecond, func(server *fakeServer) error {
		server.incarnation = max(server.incarnation, request.Incarnation)
		response.Incarnation = server.incarnation
		for _, id := range request.Volumes {
			if volume := server.volumes[id]; volume != nil && volume.placement != nil {
				response.Placements = append(response.Placements, volume.placement)
			}
		}
		return nil
	})
}

func (c *fakeCluster) ApplyPlacements(ctx context.Context, peer transport.Peer, orders []protocol.Order) (err error) {
	for index := range orders {
		if pushErr := c.callServer(ctx, peer, &orders[index], time.Millisecond, func(*fakeServer) error { return nil }); pushErr != nil {
			err = pushErr
		}
	}
	return err
}

func (c *fakeCluster) Drop(ctx context.Context, peer transport.Peer, orders []protocol.DropOrder) (err error) {
	for index := range orders {
		if dropErr := c.dropFiles(ctx, peer, &orders[index]); dropErr != nil {
			err = dropErr
		}
	}
	return err
}

// dropFiles also asserts that no needed file is removed.
func (c *fakeCluster) dropFiles(ctx context.Context, peer transport.Peer, order *protocol.DropOrder) error {
	return c.callServer(ctx, peer, &order.Order, time.Millisecond, func(server *fakeServer) error {
		placement := order.Route.Placement
		volume := server.editVolume(placement.Volume)
		// No fake server has a discard record.
		if volume.Epoch.IsAfter(placement.Epoch) || placement.State == clustermap.Retired {
			return errcode.Conflict
		}
		volume.Shards = slices.DeleteFunc(volume.Shards, func(shard protocol.ShardReport) bool { return slices.Contains(order.Shards, shard.ShardCopy) })
		for _, shard := range order.Shards {
			assert.True(c.t, shard.Generation != placement.Generation || c.findShard(placement, shard.ShardIndex) != nil, "the last copy was dropped")
		}
		if order.Replica && volume.Replica != nil {
			assert.GreaterOrEqual(c.t, c.describeGeneration(placement).NeedleCount, volume.Replica.NeedleCount, "a log with unencoded needles was dropped")
			volume.Replica = nil
		}
		if order.Journal {
			assert.False(c.t, placement.HasMember(peer.ID), "the journal of a member was dropped")
			*volume = fakeVolume{VolumeReport: protocol.VolumeReport{Volume: placement.Volume, Shards: volume.Shards, Replica: volume.Replica}}
		}
		return nil
	})
}

// findShard returns the shard of the current generation on the disk of the slot's member, or nil.
func (c *fakeCluster) findShard(placement *clustermap.Placement, slot int) *protocol.ShardReport {
	if volume := c.servers[placement.Members[slot]].volumes[placement.Volume]; volume != nil {
		for index, shard := range volume.Shards {
			if shard.Generation == placement.Generation && shard.ShardIndex == slot {
				return &volume.Shards[index]
			}
		}
	}
	return nil
}

func (c *fakeCluster) describeGeneration(placement *clustermap.Placement) protocol.ShardReport {
	for slot := range placement.Members {
		if shard := c.findShard(placement, slot); shard != nil {
			return *shard
		}
	}
	return protocol.ShardReport{}
}

// RunJob holds a request for at most protocol.JobPollTimeout, as the protocol requires.
func (c *fakeCluster) RunJob(ctx context.Context, peer transport.Peer, job *protocol.Job) (*protocol.JobStatus, error) {
	endTime, _ := c.jobEndTimes.LoadOrStore(job.ID, time.Now().Add(c.jobDuration))
	remaining := time.Until(endTime.(time.Time))
	if remaining > protocol.JobPollTimeout {
		doneBytes := c.jobBytes - c.jobBytes*int64(remaining-protocol.JobPollTimeout)/int64(c.jobDuration)
		return &protocol.JobStatus{DoneBytes: doneBytes}, c.callServer(ctx, peer, nil, protocol.JobPollTimeout, func(*fakeServer) error { return nil })
	}
	c.jobEndTimes.Delete(job.ID)
	status := &protocol.JobStatus{IsDone: true, DoneBytes: c.jobBytes}
	return status, c.callServer(ctx, peer, &job.Order, remaining, func(executor *fakeServer) error {
		c.jobCounts[job.Kind]++
		if job.IsUrgent {
			c.urgentJobCount.Add(1)
		}
		id := job.Route.Placement.Volume
		shard := c.describeGeneration(job.Route.Placement)
		if job.Kind == protocol.JobEncode || job.Kind == protocol.JobCheckReplica {
			for _, source := range job.Sources {
				log := c.servers[source.Server.ID].volumes[id].Replica
				if log == nil || !c.servers[source.Server.ID].isReachable() {
					return errcode.Unavailable
				}
				status.MissingNeedleCount += int(max(log.NeedleCount-shard.NeedleCount, 0))
				shard.NeedleCount, shard.NeedleBytes = max(shard.NeedleCount, log.NeedleCount), log.FileBytes
			}
			shard.ExcludedBytes = executor.volumes[id].DeletedBytes
		}
		if job.Kind == protocol.JobEncode {
			assert.NotZero(c.t, job.MaxGenerationOffset, "two runs of the encode would share a generation")
			status.GenerationOffset = job.MaxGenerationOffset / 2
		}
		return c.installShards(job, job.Generation+clustermap.Generation(status.GenerationOffset), shard)
	})
}

func (c *fakeCluster) installShards(job *protocol.Job, generation clustermap.Generation, shard protocol.ShardReport) error {
	for _, target := range job.Targets {
		server := c.servers[target.Server.ID]
		if !server.isReachable() {
			return errcode.Unavailable
		}
		if server.jobErr != nil {
			return server.jobErr
		}
		volume := server.editVolume(job.Route.Placement.Volume)
		volume.Shards = slices.DeleteFunc(volume.Shards, func(old protocol.ShardReport) bool {
			return job.Kind == protocol.JobCopy && old.Generation == generation && old.ShardIndex == target.ShardIndex && !old.IsCorrupt
		})
		shard.ShardCopy = protocol.ShardCopy{Generation: generation, ShardIndex: target.ShardIndex, InstallID: clustermap.NewRandomID[clustermap.InstallID]()}
		shard.IsVerified, shard.IsCorrupt = true, false
		if c.editShard != nil {
			c.editShard(job, &shard)
		}
		volume.Shards = append(volume.Shards, shard)
	}
	return nil
}

func (c *fakeCluster) CheckFiles(ctx context.Context, peer transport.Peer, _ *protocol.CheckFilesRequest) (*protocol.CheckFilesResponse, error) {
	return &protocol.CheckFilesResponse{}, c.callServer(ctx, peer, nil, time.Millisecond, func(*fakeServer) error { return nil })
}

func (c *fakeCluster) GetMasterSet(ctx context.Context, peer transport.Peer) (*protocol.MasterSetReport, error) {
	return &protocol.MasterSetReport{}, c.callServer(ctx, peer, nil, time.Millisecond, func(*fakeServer) error { return nil })
}

// ListNeedles fails, because the fake logs have no content.
func (*fakeCluster) ListNeedles(context.Context, transport.Peer, *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	return nil, errcode.Unavailable
}

func (*fakeCluster) ExchangeCalls(clustermap.ServerID, []transport.EmbeddedReply) []transport.EmbeddedCall {
	return nil
}
