package shardjob

import (
	"bytes"
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// firstSpare is the index of the first of the 4 servers that are not members.
const firstSpare = clustermap.ShardCount

// fakeJournal is a Membership whose state the test sets.
type fakeJournal struct {
	deleted        []shardtest.Needle
	barrierErr     error
	replicationErr error
	isCorrupt      bool
	// replicated is the argument of the last ReplicateTombstones.
	replicated atomic.Pointer[[]tombstone.Tombstone]
}

func (j *fakeJournal) WaitForFullSync(context.Context, clustermap.VolumeID) error {
	return j.barrierErr
}

func (j *fakeJournal) ReplicateTombstones(_ context.Context, _ clustermap.VolumeID, tombstones []tombstone.Tombstone) error {
	j.replicated.Store(&tombstones)
	return j.replicationErr
}

func (j *fakeJournal) VerifyJournal(clustermap.VolumeID) (bool, error) { return j.isCorrupt, nil }

func (j *fakeJournal) SnapshotTombstones(clustermap.VolumeID) (isDeleted func(photoid.ID) bool, log tombstone.Log, err error) {
	tombstones := map[photoid.ID]bool{}
	for _, deleted := range j.deleted {
		tombstones[deleted.ID] = true
		log.DeletedBytes += int64(len(deleted.Record))
		log.DeletedCount++
	}
	return func(id photoid.ID) bool { return tombstones[id] }, log, nil
}

// fakeLog is a ReplicaStore that holds any records, so that logs can differ or be corrupt.
type fakeLog struct {
	mutex    sync.Mutex
	listing  protocol.ListNeedlesResponse
	sections map[photoid.ID]vfs.Section
}

func (l *fakeLog) Find(id photoid.ID) (vfs.Section, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sections[id], nil
}

func (l *fakeLog) Scrub(context.Context, clustermap.VolumeID, *progress.Counter) (int, error) {
	return 0, nil
}

type testServer struct {
	*Runner
	log *fakeLog
}

type testCluster struct {
	t         testing.TB
	servers   []testServer
	journal   fakeJournal
	placement clustermap.Placement
}

func startCluster(t testing.TB) *testCluster {
	return startClusterOn(t, func() vfs.FS { return memfs.New() })
}

func startClusterOn(t testing.TB, newFS func() vfs.FS) *testCluster {
	return startClusterWith(t, func(clusterMap *clustermap.Map) *node.Node { return nodetest.Start(t, newFS(), clusterMap) })
}

func startClusterWith(t testing.TB, startNode func(*clustermap.Map) *node.Node) *testCluster {
	c := &testCluster{t: t, placement: clustermap.Placement{Volume: shardtest.Volume, State: clustermap.Sealing}}
	clusterMap := clustermap.NewMap()
	for range firstSpare + clustermap.ParityShardCount {
		n, log := startNode(clusterMap), &fakeLog{sections: map[photoid.ID]vfs.Section{}}
		shards, err := shardstore.Open(n)
		require.NoError(t, err)
		runner := New(n, shards, &c.journal, log)
		t.Cleanup(func() {
			runner.Close()
			require.NoError(t, shards.Close())
		})
		listLog := func(context.Context, *transport.Call, *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
			log.mutex.Lock()
			defer log.mutex.Unlock()
			return new(log.listing), nil
		}
		protocol.ProbeLog.Handle(n.Server, listLog)
		protocol.ListNeedles.Handle(n.Server, listLog)
		protocol.FetchNeedle.Handle(n.Server, func(_ context.Context, call *transport.Call, request *protocol.FetchNeedleRequest) (_ *protocol.Empty, err error) {
			call.Reply.Section, err = request.FindRange(log.Find)
			return nil, err
		})
		c.servers = append(c.servers, testServer{Runner: runner, log: log})
	}
	for slot := range c.placement.Members {
		c.placement.Members[slot] = c.servers[slot].node.ID
	}
	c.placement.Replicas = c.placement.Members[:clustermap.ReplicaCount]
	return c
}

func (c *testCluster) writeLog(serverIndex int, needles []shardtest.Needle, isCaughtUp bool) {
	directories, log := c.servers[serverIndex].node.Directories, c.servers[serverIndex].log
	file, err := directories.FS.Create(directories.List()[0].Join(datadir.Replicas, "log"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, file.Close()) })
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.listing = protocol.ListNeedlesResponse{IsCaughtUp: isCaughtUp}
	var offset int64
	for _, stored := range needles {
		size, err := file.WriteAt(stored.Record, offset)
		require.NoError(c.t, err)
		log.sections[stored.ID] = vfs.Section{File: file, Offset: offset, Length: int64(size)}
		log.listing.Needles = append(log.listing.Needles, protocol.NeedleSummary{ID: stored.ID, RecordSize: uint32(size)})
		offset += int64(size)
	}
	require.NoError(c.t, file.Sync())
}

func (c *testCluster) getHolder(serverIndex, shardIndex int) protocol.ShardHolder {
	return protocol.ShardHolder{Server: c.servers[serverIndex].node.Self(), ShardIndex: shardIndex}
}

// listMembers returns the members of the slots from startSlot up to endSlot.
func (c *testCluster) listMembers(startSlot, endSlot int) (holders []protocol.ShardHolder) {
	for slot := startSlot; slot < endSlot; slot++ {
		holders = append(holders, c.getHolder(slot, slot))
	}
	return holders
}

// runJob polls a job until it ends. Its generation defaults to that of the placement.
func (c *testCluster) runJob(serverIndex int, job protocol.Job) (*protocol.JobStatus, error) {
	placement := c.placement
	job.ID, job.Route = cmp.Or(job.ID, clustermap.NewRandomID[uint64]()), &clustermap.Route{Placement: &placement}
	job.Generation = cmp.Or(job.Generation, placement.Generation)
	for {
		if status, err := c.servers[serverIndex].RunJob(c.t.Context(), &job); err != nil || status.IsDone {
			return status, err
		}
	}
}

// encodeVolume encodes the next generation on server 0 from the first logCount logs, and commits it.
func (c *testCluster) encodeVolume(logCount int) error {
	generation := c.placement.Generation + 1
	status, err := c.runJob(0, protocol.Job{Kind: protocol.JobEncode, Generation: generation, Sources: c.listMembers(0, logCount), Targets: c.listMembers(0, firstSpare)})
	if err == nil {
		require.Equal(c.t, status.TotalBytes, status.DoneBytes)
		c.placement.State, c.placement.Generation = clustermap.Sealed, generation
	}
	return err
}

func (c *testCluster) sealVolume(needles []shardtest.Needle) *testCluster {
	c.writeLog(0, needles, true)
	require.NoError(c.t, c.encodeVolume(1))
	return c
}

func (c *testCluster) listReports(serverIndex int) []protocol.ShardReport {
	report := protocol.VolumeReport{Volume: shardtest.Volume}
	c.servers[serverIndex].shards.FillReport(&report)
	return report.Shards
}

// getNewestFile returns the shard file that a server installed last.
func (c *testCluster) getNewestFile(serverIndex int) (fs vfs.FS, path string) {
	report, directories := c.listReports(serverIndex)[0], c.servers[serverIndex].node.Directories
	name := shard.Name{Volume: shardtest.Volume, Generation: report.Generation, ShardIndex: report.ShardIndex, InstallID: report.InstallID}
	return directories.FS, directories.List()[0].Join(datadir.Shards, name.String())
}

func (c *testCluster) damageShard(serverIndex int, bodyOffset int64) {
	fs, path := c.getNewestFile(serverIndex)
	shardtest.FlipByte(c.t, fs, path, shard.BlockSize+bodyOffset)
}

// requireShards compares the newest file of each holder with an independent encoding of needles.
func (c *testCluster) requireShards(needles []shardtest.Needle, holders []protocol.ShardHolder) {
	expected := shardtest.Encode(c.t, c.placement.Generation, needles)
	for _, holder := range holders {
		serverIndex := slices.IndexFunc(c.servers, func(server testServer) bool { return server.node.ID == holder.Server.ID })
		contents, err := vfs.ReadFile(c.getNewestFile(serverIndex))
		require.NoError(c.t, err)
		body := expected.Bodies[holder.ShardIndex]
		isEqual := bytes.Equal(slices.Concat(body, expected.GetHeader(holder.ShardIndex).ComputeChecksums(0, body)), contents[shard.BlockSize:])
		require.True(c.t, isEqual, "shard %d differs", holder.ShardIndex)
		report := c.listReports(serverIndex)[0]
		require.True(c.t, report.IsVerified)
		require.EqualValues(c.t, len(needles), report.NeedleCount)
	}
}

func (c *testCluster) requireVolume(needles []shardtest.Needle, isComplete bool) {
	c.requireShards(needles, c.listMembers(0, firstSpare))
	require.Equal(c.t, !isComplete, c.listReports(0)[0].IsIncomplete)
}

func (c *testCluster) requireNoFiles(serverIndex int) {
	names, err := c.servers[serverIndex].node.Directories.List()[0].ListFiles(datadir.Shards)
	require.NoError(c.t, err)
	require.Empty(c.t, names)
}

func (c *testCluster) getFS(serverIndex int) *memfs.FS {
	return c.servers[serverIndex].node.Directories.FS.(*datadir.CheckedFS).FS.(*memfs.FS)
}

// countReads counts the disk reads of a server. If isPaused is set, each blocks until the test ends.
func (c *testCluster) countReads(serverIndex int, isPaused bool) *atomic.Int64 {
	var readCount atomic.Int64
	ctx := c.t.Context()
	c.getFS(serverIndex).SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read {
			if readCount.Add(1); isPaused {
				<-ctx.Done()
			}
		}
		return nil
	})
	return &readCount
}

// failReads makes every disk read of a server fail like an unreadable sector.
func (c *testCluster) failReads(serverIndex int) {
	c.getFS(serverIndex).SetHook(func(operation memfs.Operation, path string) error {
		// The probe of the data directory reads a file in its root, and must still succeed.
		if operation == memfs.Read && filepath.Dir(path) != "/data" {
			return syscall.EIO
		}
		return nil
	})
}

// makeMixedNeedles returns 200 small needles. Needles 0 and 1 are enlarged to span 2 and 1 chunk boundaries.
func makeMixedNeedles() []shardtest.Needle {
	sizes := make([]int, 200)
	for index := range sizes {
		sizes[index] = shardtest.MinRecordSize + index*index%9973
	}
	sizes[0], sizes[1] = 2*shard.ChunkSize+1, shard.ChunkSize+1
	return shardtest.MakeNeedles(sizes...)
}
