package faults

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// fillDisk leaves freeBytes on the disk of a server.
func (m *memoryCluster) fillDisk(node *localcluster.Node, freeBytes int64) {
	filled := m.findMachine(node)
	usage, err := filled.fs.GetUsage(filled.paths[0])
	require.NoError(m.T, err)
	filled.fs.SetCapacity(usage.CapacityBytes - usage.FreeBytes + freeBytes)
}

// verifyRestartOnFullDisks restarts nodes, checks the reads, and then frees their disks.
func (m *memoryCluster) verifyRestartOnFullDisks(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		restarted := m.findMachine(node)
		stopServers(restarted)
		restarted.fs = restarted.fs.Crash()
		m.startServers(restarted)
	}
	m.VerifyPhotos(nodes...)
	for _, node := range nodes {
		m.findMachine(node).fs.SetCapacity(memfs.DefaultCapacity)
	}
	m.verifyRecovery()
}

func TestDiskFillsDuringAMove(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.createSealedVolume()
	source, target := v.listMembers()[0], v.listNonMembers()[0]
	expectedPaths := v.listFiles(source, datadir.Shards)
	fillTarget := sync.OnceFunc(func() { m.fillDisk(target, photoSize) })
	m.findMachine(target).fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasSuffix(path, ".shard"+vfs.TemporarySuffix) {
			fillTarget()
		}
		return nil
	})
	_, err := m.TryCommand(v.buildMoveCommand(0, target)...)
	require.ErrorContains(t, err, "free bytes")
	require.Equal(t, expectedPaths, v.listFiles(source, datadir.Shards))
	require.Empty(t, m.listAllPartialShards())
	m.verifyRestartOnFullDisks(target)
}

func TestDiskFillsDuringAnUpload(t *testing.T) {
	runCases(t, map[string]int{"primary": 0, "secondary": 1}, func(t *testing.T, replicaIndex int) {
		m := startMemoryCluster(t, 1)
		v := m.fillVolume()
		replicas := v.listReplicas()
		m.fillDisk(replicas[replicaIndex], photoSize/2)
		require.ErrorIs(t, v.tryUpload(replicas[0], photoSize), errcode.OutOfSpace)
		m.UploadPhotos(photoCount)
		m.waitForCondition("the volume is sealed", func() bool { return v.getPlacement().State == clustermap.Sealed })
		m.verifyRestartOnFullDisks(replicas[replicaIndex])
	})
}

func TestFullDisksStillDeleteFenceAndDrop(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.createSealedVolume()
	members := v.listMembers()
	for _, member := range members {
		m.fillDisk(member, 0)
	}
	m.DeletePhotos(v.listLivePhotos(1)...)
	// A restarted master fences the members before it changes their volume.
	m.stopMaster()
	stopServers(m.machines...)
	m.startAllNodes()
	v.moveShard(0, v.listNonMembers()[0])
	require.Empty(t, v.listFiles(members[0], datadir.Shards))
	m.verifyRestartOnFullDisks(members...)
}

func TestDeleteFailsIfFiveJournalsCannotGrow(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.createSealedVolume()
	members, photos := v.listMembers()[:clustermap.ParityShardCount+1], v.listLivePhotos(0)
	// With no capacity at all, the reserve frees nothing.
	for _, member := range members[1:] {
		m.findMachine(member).fs.SetCapacity(0)
	}
	m.DeletePhotos(photos[0])
	m.verifyReads()
	m.findMachine(members[0]).fs.SetCapacity(0)
	require.ErrorIs(t, photos[1].RecordDelete(func() error { return v.sendDelete(members[0], photos[1]) }), errcode.Unavailable)
	require.Positive(t, m.SumCounter("bellstore_journal_write_errors_total", members[0]))
	for _, member := range members[1:] {
		m.findMachine(member).fs.SetCapacity(memfs.DefaultCapacity)
	}
	m.verifyRestartOnFullDisks(members[0])
}

func TestHungDiskLeavesOtherDirectoriesInService(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 2)
	affected := m.createSealedVolume()
	getJournalDirectory := func(v *volume, server *localcluster.Node) string {
		return filepath.Dir(filepath.Dir(v.listFiles(server, datadir.Journals)[0]))
	}
	var unaffected *volume
	var servers []*localcluster.Node
	for len(servers) == 0 {
		unaffected = m.createSealedVolume()
		servers = slices.DeleteFunc(excludeNodes(affected.listMembers()[1:clustermap.DataShardCount], unaffected.listNonMembers()...), func(server *localcluster.Node) bool {
			// A server chooses the directory of each file independently.
			paths := slices.Concat(unaffected.listFiles(server, datadir.Journals), unaffected.listFiles(server, datadir.Replicas))
			if server == unaffected.listMembers()[0] {
				paths = append(paths, unaffected.listFiles(server, datadir.Shards)...) // hasSynced reads this shard.
			}
			return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, getJournalDirectory(affected, server)) })
		})
	}
	server, hungDirectory := servers[0], getJournalDirectory(affected, servers[0])
	shardPath := affected.listFiles(server, datadir.Shards)[0]
	hang, endHang := context.WithCancel(t.Context())
	defer endHang()
	var hasHungJournal atomic.Bool
	m.findMachine(server).fs.SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasPrefix(path, hungDirectory) || strings.HasPrefix(path, shardPath) {
			hasHungJournal.CompareAndSwap(false, filepath.Ext(path) == ".journal")
			<-hang.Done()
		}
		return nil
	})
	// The client first asks the server to coordinate these deletes.
	m.DeletePhotos(affected.listLivePhotos(slices.Index(affected.listMembers(), server))...)

	hasSynced := func(v *volume) bool {
		ctx, cancel := context.WithTimeout(t.Context(), harness.ReadBound)
		defer cancel()
		_, err := protocol.Read.Call(ctx, m.connections, transport.Peer{Address: server.Address}, &protocol.ReadRequest{ID: decodeID(v.listLivePhotos(0)[0])})
		return err == nil || errors.Is(err, errcode.Moved)
	}
	for deadline := time.Now().Add(registry.HeartbeatTimeout + 2*readbarrier.PollTimeout); time.Now().Before(deadline); {
		require.False(t, hasSynced(affected))
		require.True(t, hasSynced(unaffected))
	}
	require.True(t, hasHungJournal.Load())
	for _, listed := range m.getStatus().Servers {
		require.True(t, listed.IsLive, "the server still sends heartbeats")
	}
	fetchStatus := func(v *volume) protocol.VolumeStatus {
		request := &protocol.StatusRequest{MaxVolumeCount: 1, Volumes: protocol.VolumeQuery{IDPart: v.id.String()}}
		return callLeader(m.cluster, protocol.GetStatus, request).Volumes[0]
	}
	require.Equal(t, protocol.Healthy, fetchStatus(unaffected).Health)
	m.VerifyPhotos(excludeNodes(m.listRunningServers(), server)...)
	m.waitForCondition("the hung shard stops counting", func() bool {
		status := fetchStatus(affected)
		require.Equal(t, clustermap.ShardCount, status.MemberCount)
		require.GreaterOrEqual(t, status.FailureTolerance, clustermap.ParityShardCount-1, "only one shard is hung")
		return status.Health == protocol.Degraded && status.FailureTolerance == clustermap.ParityShardCount-1
	})
	endHang()
	m.verifyRecovery()
}

func TestScrubEvictsEachFileFromThePageCache(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	sealed, writable := m.createSealedVolume(), m.fillVolume()
	server := excludeNodes(writable.listReplicas(), sealed.listNonMembers()...)[0]
	var evictedPaths, rereadPaths sync.Map
	m.findMachine(server).fs.SetHook(func(operation memfs.Operation, path string) error {
		path = strings.TrimSuffix(path, vfs.TemporarySuffix) // An open file keeps the path of its creation.
		if operation == memfs.DropCache {
			evictedPaths.Store(path, true)
		} else if _, isEvicted := evictedPaths.Load(path); isEvicted && operation == memfs.Read {
			rereadPaths.Store(path, true)
		}
		return nil
	})
	m.RunCommand("scrub", "--all", "--wait")
	for _, path := range slices.Concat(sealed.listFiles(server, datadir.Shards), sealed.listFiles(server, datadir.Journals), writable.listFiles(server, datadir.Replicas)) {
		_, wasReread := rereadPaths.Load(path)
		require.True(t, wasReread, path)
	}
	m.verifyRecovery()
}
