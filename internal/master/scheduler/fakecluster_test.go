package scheduler

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const testRackCount = 4

// fakeLog commits every command at once.
type fakeLog struct {
	state   *masterstate.State
	entries [][]byte
}

func (l *fakeLog) Apply(command []byte) (any, error) {
	l.entries = append(l.entries, command)
	return l.state.Apply(&raft.Log{Index: uint64(len(l.entries)), Data: command}), nil
}

func (*fakeLog) VerifyLeader(context.Context) error { return nil }

const testClusterID = 1

// fakeCluster runs a real scheduler against fake servers.
type fakeCluster struct {
	t           testing.TB
	config      lifecycle.Config
	volumeSize  int64
	jobDuration time.Duration
	// jobBytes is the progress that a job reports over its duration.
	jobBytes int64
	leader   atomic.Pointer[Scheduler]
	// stopLeader returns the entries of the stopped leader's log.
	stopLeader func() [][]byte
	workers    sync.WaitGroup
	// jobEndTimes maps the ID of each running job to a time.Time.
	jobEndTimes sync.Map

	mutex     sync.Mutex
	servers   map[clustermap.ServerID]*fakeServer
	jobCounts map[protocol.JobKind]int
	// barrierDelay is the time from the write of a placement until its full sync.
	barrierDelay time.Duration
	// logCatchUpDelay is the time from the creation of a log until it has caught up.
	logCatchUpDelay time.Duration
	// editShard, if set, changes the report of each shard that a job installs.
	editShard func(*protocol.Job, *protocol.ShardReport)
	// urgentJobCount counts the finished jobs that had IsUrgent set.
	urgentJobCount atomic.Int64
}

func newFakeCluster(t testing.TB) *fakeCluster {
	c := &fakeCluster{
		t: t, volumeSize: 1000, jobDuration: 20 * time.Millisecond, servers: map[clustermap.ServerID]*fakeServer{}, jobCounts: map[protocol.JobKind]int{},
		config: lifecycle.Config{LeaseDuration: 2 * time.Second, RepairDelay: time.Minute, GarbageThreshold: 0.3, MaxGarbageAge: 5 * time.Minute, ScrubInterval: 20 * time.Minute},
	}
	t.Cleanup(c.workers.Wait)
	return c
}

// runWithSealedVolumes runs test in virtual time, on 20 servers with 10 sealed and 10 writable volumes.
func runWithSealedVolumes(t *testing.T, test func(t *testing.T, c *fakeCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.startLeader(nil, true)
		for range 20 {
			c.addServer("")
		}
		c.waitUntil(5*time.Second, "a full pool", func() bool { return c.getStatus().VolumeCounts.AcceptingUploads == 10 })
		c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		c.waitUntilClean(time.Second)
		test(t, c)
	})
}

func (c *fakeCluster) startLeader(entries [][]byte, isRecovery bool) {
	log := &fakeLog{state: masterstate.New()}
	if c.leader.Load() == nil {
		require.NoError(c.t, CommitCommand(log, &masterstate.Command{Cluster: testClusterID}))
	}
	for _, entry := range entries {
		_, _ = log.Apply(entry)
	}
	leader := New(Config{Cluster: testClusterID, Config: c.config, VolumeSize: c.volumeSize, IsRecovery: isRecovery, State: log.state, Log: log, Servers: c, Logger: slog.New(slog.DiscardHandler)})
	c.leader.Store(leader)
	ctx, cancel := context.WithCancel(c.t.Context())
	stopped := make(chan struct{})
	c.workers.Go(func() {
		defer close(stopped)
		assert.NoError(c.t, leader.Run(ctx))
	})
	c.stopLeader = func() [][]byte {
		cancel()
		<-stopped
		return log.entries
	}
}

// addServer starts an empty server. An empty address selects a new one.
func (c *fakeCluster) addServer(address string) clustermap.ServerID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := clustermap.ServerID(len(c.servers) + 1)
	if address == "" {
		address = fmt.Sprintf("server%d:1", uint64(id))
	}
	server := &fakeServer{
		entry:  clustermap.Server{ID: id, Address: address, Rack: fmt.Sprint("rack", uint64(id)%testRackCount), Version: 1},
		bootID: 1, volumes: map[clustermap.VolumeID]*fakeVolume{}, changed: map[clustermap.VolumeID]bool{}, wake: wait.NewSignal(),
	}
	c.registerServer(server)
	c.workers.Go(func() {
		for ctx := c.t.Context(); ctx.Err() == nil; server.wake.Wait(ctx, protocol.HeartbeatInterval) {
			c.sendHeartbeat(ctx, server)
			wait.Sleep(ctx, 20*time.Millisecond)
		}
	})
	return id
}

// registerServer adds server to the cluster, and to the address books of the running servers.
func (c *fakeCluster) registerServer(server *fakeServer) {
	c.servers[server.entry.ID], server.addressBook = server, peerSet{}
	for _, peer := range c.servers {
		if peer.isReachable() && peer.addressBook != nil {
			peer.addressBook[server.entry.ID] = server.entry
		}
	}
}

// renewID gives server the next ID, and leaves a stopped server under the old one.
func (c *fakeCluster) renewID(server *fakeServer) {
	c.servers[server.entry.ID] = &fakeServer{entry: server.entry, isDown: true, volumes: server.volumes}
	server.entry.ID = clustermap.ServerID(len(c.servers) + 1)
	c.registerServer(server)
}

func (c *fakeCluster) sendHeartbeat(ctx context.Context, server *fakeServer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leader := c.leader.Load()
	if !server.isReachable() || leader == nil {
		return
	}
	request := server.buildHeartbeat()
	c.mutex.Unlock()
	response, err := leader.HandleHeartbeat(ctx, request)
	c.mutex.Lock()
	server.acknowledgedSequence = 0
	if err != nil {
		return
	}
	c.executeProbes(server, response.Probes)
	server.removedServers.MergeIDs(response.RemovedServers...)
	if response.MustRenewID && !server.ignoresRenewal {
		c.renewID(server)
		return
	}
	if response.NeedsInventory {
		server.wake.Notify()
	} else {
		server.acknowledgedSequence = request.Sequence
	}
	if server.cluster == 0 {
		server.cluster = response.Cluster
	}
}

func (c *fakeCluster) editServer(id clustermap.ServerID, edit func(*fakeServer)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(c.servers[id])
}

func (c *fakeCluster) editVolume(id clustermap.ServerID, volume clustermap.VolumeID, edit func(*fakeVolume)) {
	c.editServer(id, func(server *fakeServer) { edit(server.editVolume(volume)) })
}

func (c *fakeCluster) killServers(ids ...clustermap.ServerID) {
	for _, id := range ids {
		c.editServer(id, func(server *fakeServer) { server.isDown = true })
	}
}

func (c *fakeCluster) restartServers(ids ...clustermap.ServerID) {
	for _, id := range ids {
		c.editServer(id, func(server *fakeServer) {
			server.isDown, server.isPaused = false, false
			server.bootID++
			for _, volume := range server.volumes {
				volume.SyncedEpoch = clustermap.Epoch{}
				for index := range volume.Shards {
					volume.Shards[index].IsVerified = false
				}
				if volume.placement != nil {
					c.reportSyncs(volume.placement)
				}
			}
		})
	}
}

func (c *fakeCluster) countJobs(kind protocol.JobKind) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.jobCounts[kind]
}

func (c *fakeCluster) getStatus() *protocol.ClusterStatus {
	status, err := c.leader.Load().GetStatus(c.t.Context(), &protocol.StatusRequest{MaxVolumeCount: 3})
	require.NoError(c.t, err)
	return status
}

func (c *fakeCluster) getPlacement(volume clustermap.VolumeID) *clustermap.Placement {
	return c.leader.Load().state.Map.GetPlacement(volume)
}

func (c *fakeCluster) listPlacements(state clustermap.State) []*clustermap.Placement {
	placements := c.leader.Load().state.Map.GetSnapshot().Placements
	slices.SortFunc(placements, func(a, b *clustermap.Placement) int { return int(a.Volume) - int(b.Volume) })
	return slices.DeleteFunc(placements, func(placement *clustermap.Placement) bool { return placement.State != state })
}

func findNonMember(placement *clustermap.Placement) clustermap.ServerID {
	id := clustermap.ServerID(1)
	for placement.HasMember(id) {
		id++
	}
	return id
}

func (c *fakeCluster) startOperation(operation protocol.Operation) uint64 {
	operation.ID = clustermap.NewRandomID[uint64]()
	_, err := c.leader.Load().StartOperation(c.t.Context(), &operation)
	require.NoError(c.t, err)
	return operation.ID
}

func (c *fakeCluster) waitForOperation(id uint64) (status *protocol.OperationStatus) {
	c.waitUntil(5*time.Minute, "the end of the operation", func() bool {
		var err error
		status, err = c.leader.Load().WaitForOperation(c.t.Context(), &id)
		require.NoError(c.t, err)
		return status.IsDone
	})
	return status
}

func (c *fakeCluster) requireOperation(operation protocol.Operation) *protocol.OperationStatus {
	c.t.Helper()
	status := c.waitForOperation(c.startOperation(operation))
	require.Empty(c.t, status.Failure)
	return status
}

func (c *fakeCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("no %s after %s; worst volumes: %+v", description, timeout, c.getStatus().Volumes)
		}
	}
}

// isClean reports whether every member has exactly its files, and no other reachable server has any.
func (c *fakeCluster) isClean() bool {
	records := c.leader.Load().state.ListRecords()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, record := range records {
		for _, server := range c.servers {
			if !server.hasExactFiles(record.Placement) {
				return false
			}
		}
	}
	return true
}

func (s *fakeServer) hasExactFiles(placement *clustermap.Placement) bool {
	volume := s.volumes[placement.Volume]
	slot, isMember := placement.FindSlot(s.entry.ID)
	switch {
	case !isMember:
		return !s.isReachable() || volume == nil || volume.IsEmpty()
	case !s.isReachable() || volume == nil || volume.Epoch != placement.Epoch || placement.MoveTarget != 0:
		return false
	case placement.State == clustermap.Writable:
		return (volume.Replica != nil) == placement.HasReplica(s.entry.ID)
	}
	return volume.Replica == nil && len(volume.Shards) == 1 && !volume.Shards[0].IsCorrupt &&
		volume.Shards[0].Generation == placement.Generation && volume.Shards[0].ShardIndex == slot
}

func (c *fakeCluster) waitUntilClean(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, "healthy cluster without surplus files", func() bool { return c.getStatus().Health == protocol.Healthy && c.isClean() })
}
