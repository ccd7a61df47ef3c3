package replica

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	testVolume       clustermap.VolumeID = 7
	testMaxPhotoSize                     = 1 << 20
	testTimeout                          = 30 * time.Second
	largeSizeLimit                       = 1 << 40
)

type photoSet = map[photoid.ID]string

// testCluster runs the 14 members of one volume. Servers 0 to 2 are its replicas, and 0 is the primary.
type testCluster struct {
	t          testing.TB
	clusterMap *clustermap.Map
	client     *transport.Client
	placement  *clustermap.Placement
	servers    [clustermap.ShardCount]atomic.Pointer[testServer]
	// nextClient, if set, replaces the client of the servers that start later.
	nextClient *transport.Client
}

type testServer struct {
	*Store
	// disk is nil on the operating system's file system.
	disk            *memfs.FS
	changeCount     atomic.Int64
	isPermitExpired atomic.Bool
	stop            func()
}

func startCluster(t testing.TB, sizeLimit int64) *testCluster {
	return startClusterOn(t, sizeLimit, func() vfs.FS { return memfs.New() })
}

func startClusterOn(t testing.TB, sizeLimit int64, newFS func() vfs.FS) *testCluster {
	c := &testCluster{t: t, clusterMap: clustermap.NewMap(), client: transport.NewClient(transport.ClientConfig{})}
	t.Cleanup(c.client.Close)
	c.placement = &clustermap.Placement{Volume: testVolume, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}, SizeLimit: sizeLimit}
	for index := range c.servers {
		c.startServer(index, newFS())
		c.placement.Members[index] = c.getServer(index).node.ID
	}
	c.placement.Replicas = c.placement.Members[:clustermap.ReplicaCount]
	c.publishPlacement()
	c.waitUntilCaughtUp()
	return c
}

func (c *testCluster) getServer(index int) *testServer { return c.servers[index].Load() }

func (c *testCluster) startServer(index int, fs vfs.FS, paths ...string) {
	server := &testServer{}
	server.disk, _ = fs.(*memfs.FS)
	n := nodetest.Start(c.t, fs, c.clusterMap, paths...)
	n.Client = cmp.Or(c.nextClient, n.Client)
	n.MarkChanged = func(clustermap.VolumeID) { server.changeCount.Add(1) }
	n.HasUploadPermit = func(clustermap.VolumeID) bool { return !server.isPermitExpired.Load() }
	members, err := journalsync.Open(n)
	require.NoError(c.t, err)
	server.Store = Open(n, members, testMaxPhotoSize)
	require.NoError(c.t, server.LoadLogs())
	ctx, cancel := context.WithCancel(c.t.Context())
	var loops sync.WaitGroup
	loops.Go(func() { members.Run(ctx) })
	loops.Go(func() { server.Run(ctx) })
	server.stop = sync.OnceFunc(func() {
		cancel()
		nodetest.Stop(n)
		loops.Wait()
		require.NoError(c.t, server.Close())
	})
	c.t.Cleanup(server.stop)
	c.servers[index].Store(server)
}

func (c *testCluster) restartServer(index int, disk *memfs.FS, paths ...string) {
	c.getServer(index).stop()
	c.startServer(index, disk, paths...)
}

func (c *testCluster) snapshotDisk(index int) *memfs.FS { return c.getServer(index).disk.Crash() }

// issueEpoch changes the placement without telling any server.
func (c *testCluster) issueEpoch(state clustermap.State, replicas []clustermap.ServerID) {
	next := *c.placement
	next.Epoch.Counter++
	next.State, next.Replicas = state, replicas
	c.placement = &next
}

func (c *testCluster) publishPlacement() {
	for index := range c.servers {
		require.NoError(c.t, c.getServer(index).members.ApplyRoute(c.clusterMap.BuildRoute(c.placement)))
	}
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, 2*time.Millisecond)
}

// waitUntilCaughtUp returns once the volume can take uploads, unless it is frozen or full.
func (c *testCluster) waitUntilCaughtUp() {
	c.t.Helper()
	for index := range clustermap.ReplicaCount {
		c.waitUntil(func() bool {
			report := c.getReport(index)
			return report != nil && report.IsCaughtUp && !c.getServer(0).node.Client.Peers.IsUnresponsive(c.getPeer(index).Address)
		})
	}
	c.waitUntil(func() bool { return !c.getServer(0).members.MustDelayFirstUpload(testVolume) })
}

func (c *testCluster) getPeer(index int) transport.Peer {
	n := c.getServer(index).node
	return n.GetPeer(n.ID)
}

func (c *testCluster) getReport(index int) *protocol.ReplicaReport {
	report := protocol.VolumeReport{Volume: testVolume}
	c.getServer(index).FillReport(&report)
	return report.Replica
}

func buildUploadRequest(content string) *protocol.UploadRequest {
	return &protocol.UploadRequest{Volume: testVolume, ContentType: "image/jpeg", Checksum: checksum.Compute([]byte(content))}
}

func (c *testCluster) sendUpload(index int, request *protocol.UploadRequest, content []byte) (photoid.ID, error) {
	response, reply, err := protocol.Upload.CallWithBody(c.t.Context(), c.client, c.getPeer(index), request, transport.Body{Parts: [][]byte{content}})
	if err != nil {
		return photoid.ID{}, err
	}
	reply.Release()
	return response.ID, nil
}

func (c *testCluster) uploadPhoto(content string) (photoid.ID, error) {
	return c.sendUpload(0, buildUploadRequest(content), []byte(content))
}

func (c *testCluster) uploadPhotos(count int) photoSet {
	photos := photoSet{}
	for index := range count {
		content := fmt.Sprint("photo ", index)
		id, err := c.uploadPhoto(content)
		require.NoError(c.t, err)
		photos[id] = content
	}
	return photos
}

func (c *testCluster) listNeedles(index int) (*protocol.ListNeedlesResponse, error) {
	return protocol.ListNeedles.Call(c.t.Context(), c.client, c.getPeer(index), &protocol.ListNeedlesRequest{Route: c.clusterMap.BuildRoute(c.placement)})
}

func (c *testCluster) readPhoto(index int, id photoid.ID) (string, error) {
	section, err := c.getServer(index).Find(id)
	if err != nil {
		return "", err
	}
	record, err := section.Read()
	if err != nil {
		return "", err
	}
	defer record.Release()
	_, content, err := needle.Verify(id, record.Bytes)
	return string(content), err
}

func (c *testCluster) requirePhotos(photos photoSet, serverIndexes ...int) {
	c.t.Helper()
	for _, index := range serverIndexes {
		for id, expected := range photos {
			content, err := c.readPhoto(index, id)
			require.NoError(c.t, err, "server %d", index)
			require.Equal(c.t, expected, content)
		}
	}
}

// interceptLog makes each operation of one kind on a server's log call hook first.
func (c *testCluster) interceptLog(index int, intercepted memfs.Operation, hook func() error) {
	c.getServer(index).disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == intercepted && strings.HasSuffix(path, logSuffix) {
			return hook()
		}
		return nil
	})
}

// blockSyncs stalls the syncs of a server's log. isBlocked reports whether one has started.
func (c *testCluster) blockSyncs(index int) (isBlocked func() bool, unblock func()) {
	var hasStarted atomic.Bool
	ctx, cancel := context.WithCancel(c.t.Context())
	c.interceptLog(index, memfs.Sync, func() error {
		hasStarted.Store(true)
		<-ctx.Done()
		return nil
	})
	return hasStarted.Load, cancel
}

// startCall runs call in the background, and returns a function that waits for its result.
func startCall[Result any](call func() (Result, error)) func() (Result, error) {
	getResult := sync.OnceValues(call)
	go func() { _, _ = getResult() }()
	return getResult
}
