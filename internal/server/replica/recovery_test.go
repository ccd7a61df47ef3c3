package replica

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

func (c *testCluster) getRecoveringLog(index int) *recoveringLog {
	server := c.getServer(index)
	c.waitUntil(func() bool { return server.members.IsCaughtUp(testVolume) })
	r, err := server.getOrCreateReplica(testVolume)
	require.NoError(c.t, err)
	return &recoveringLog{server.Store, r}
}

// mergePeers runs one attempt of a server's recovery.
func (c *testCluster) mergePeers(index int) error {
	log := c.getRecoveringLog(index)
	return replication.NewRecovery(log.node.ID, log).MergePeers(c.t.Context())
}

func TestAbsenceNeedsBothPeers(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	oldDisks := []*memfs.FS{c.snapshotDisk(0), c.snapshotDisk(1)}
	photos := c.uploadPhotos(10)
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
	for index, disk := range oldDisks {
		c.startServer(index, disk)
	}
	require.ErrorIs(t, c.mergePeers(0), errcode.Unreachable)
	_, err := c.getServer(0).Find(photoid.ID{Volume: testVolume})
	require.ErrorIs(t, err, errcode.Unavailable)
	_, err = c.uploadPhoto("x")
	require.ErrorIs(t, err, errcode.Unavailable)
	listing, err := c.listNeedles(0)
	require.NoError(t, err)
	require.False(t, listing.IsCaughtUp)

	c.startServer(2, c.snapshotDisk(2))
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 0, 1, 2)
	_, err = c.getServer(0).Find(photoid.ID{Volume: testVolume})
	require.ErrorIs(t, err, errcode.NotFound)
	id, err := c.uploadPhoto("x")
	require.NoError(t, err)
	require.EqualValues(t, len(photos), id.Key.Sequence())
}

func TestSurvivorIsCopiedWhileAPeerIsDown(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	oldDisk := c.snapshotDisk(1)
	photos := c.uploadPhotos(10)
	c.getServer(0).stop()
	c.restartServer(1, oldDisk)
	c.waitUntil(func() bool { return c.getReport(1).NeedleCount == 10 })
	c.requirePhotos(photos, 1)
	require.False(t, c.getReport(1).IsCaughtUp)
}

func TestSecondaryRollsBackBetweenItsSyncAndTheAcknowledgement(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	oldDisks := []*memfs.FS{1: c.snapshotDisk(1), 2: c.snapshotDisk(2)}
	_, unblock := c.blockSyncs(0)
	waitForUpload := startCall(func() (photoid.ID, error) { return c.uploadPhoto("in flight") })
	for index := 1; index <= 2; index++ {
		c.waitUntil(func() bool {
			return c.getReport(index).NeedleCount == 1 && c.getServer(0).node.Client.Peers.CountCalls(c.getPeer(index).Address) == 0
		})
		c.getServer(index).stop()
	}
	c.startServer(1, oldDisks[1])
	c.startServer(2, oldDisks[2])
	c.waitUntilListingBlocks(0)
	require.False(t, c.getReport(1).IsCaughtUp)
	unblock()
	id, err := waitForUpload()
	require.NoError(t, err)
	c.waitUntilCaughtUp()
	c.requirePhotos(photoSet{id: "in flight"}, 0, 1, 2)
}

// interceptedLog calls beforeListing between the probes and each listing.
type interceptedLog struct {
	*recoveringLog
	beforeListing func()
}

func (l interceptedLog) ListNeedles(ctx context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	l.beforeListing()
	return l.recoveringLog.ListNeedles(ctx, peer, placement)
}

func TestMergeFailsIfAPeerRestartsAfterTheProbe(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	log := interceptedLog{c.getRecoveringLog(1), func() { c.restartServer(0, c.snapshotDisk(0)) }}
	require.ErrorContains(t, replication.NewRecovery(log.node.ID, log).MergePeers(t.Context()), "boot ID changed")
}

func TestDelayedNeedleOfAnOldPrimarySharesAKey(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	oldDisk := c.snapshotDisk(2)
	content := []byte("delayed")
	delayed := photoid.ID{Volume: testVolume, Cookie: 1, Checksum: checksum.Compute(content)}
	request := &protocol.ReplicateRequest{ID: delayed, ContentType: "image/png"}
	_, _, err := protocol.Replicate.CallWithBody(t.Context(), c.client, c.getPeer(1), request, transport.Body{Parts: [][]byte{content}})
	require.NoError(t, err)
	id, err := c.uploadPhoto("acknowledged")
	require.NoError(t, err)
	require.Equal(t, delayed.Key, id.Key)
	c.restartServer(2, oldDisk)
	c.waitUntilCaughtUp()
	c.requirePhotos(photoSet{id: "acknowledged", delayed: "delayed"}, 1, 2)
}

func TestOldDiskRecoversTheFreezeMark(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	oldDisk := c.snapshotDisk(0)
	photos := c.uploadPhotos(3)
	c.issueEpoch(clustermap.Sealing, c.placement.Replicas)
	_, err := c.listNeedles(2)
	require.NoError(t, err)
	c.restartServer(0, oldDisk)
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 0)
	require.Equal(t, clustermap.Sealing, c.getServer(0).members.GetPlacement(testVolume).State)
}

// In each round, up to two replicas roll back and the third may lose power, while uploads run.
func TestRollbacksUnderLoadLoseNoUpload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, largeSizeLimit)
	var mutex sync.Mutex
	acknowledged := photoSet{}
	getAcknowledged := func() photoSet {
		mutex.Lock()
		defer mutex.Unlock()
		return maps.Clone(acknowledged)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for clientIndex := range 4 {
		clients.Go(func() {
			for sequence := 0; wait.Sleep(ctx, time.Millisecond); sequence++ {
				content := fmt.Sprint(clientIndex, "/", sequence)
				if id, err := c.uploadPhoto(content); err == nil {
					mutex.Lock()
					acknowledged[id] = content
					mutex.Unlock()
				}
			}
		})
	}
	clients.Go(func() {
		for index := 0; wait.Sleep(ctx, time.Millisecond) && !t.Failed(); index++ {
			for id := range getAcknowledged() {
				_, err := c.getServer(index % clustermap.ReplicaCount).Find(id)
				assert.NotErrorIs(t, err, errcode.NotFound)
			}
		}
	})

	random := rand.New(rand.NewPCG(1, 0))
	for range 12 {
		disks := []*memfs.FS{c.snapshotDisk(0), c.snapshotDisk(1), c.snapshotDisk(2)}
		targetCount := len(getAcknowledged()) + 20
		c.waitUntil(func() bool { return len(getAcknowledged()) >= targetCount })
		survivor := random.IntN(clustermap.ReplicaCount)
		restarted := random.Perm(clustermap.ReplicaCount)[:1+random.IntN(clustermap.ReplicaCount)]
		for _, index := range restarted {
			c.getServer(index).stop()
		}
		disks[survivor] = c.getServer(survivor).disk.CrashTorn(random.Uint64())
		for _, index := range restarted {
			c.startServer(index, disks[index])
		}
		c.waitUntilCaughtUp()
		c.requirePhotos(getAcknowledged(), 0, 1, 2)
	}
}
