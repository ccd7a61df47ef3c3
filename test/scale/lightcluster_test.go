package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	masterCount = 3
	// rackCount divides every server count.
	rackCount        = 20
	needleBytes      = 300_000
	needlesPerVolume = 100_000
	volumeBytes      = needlesPerVolume * needleBytes
	// firstIncarnation is below, and as long in CBOR as, any that a master chooses.
	firstIncarnation = 1 << 40
)

// lightCluster is real master processes, and light servers in this process.
type lightCluster struct {
	t               testing.TB
	directory       string
	masterAddresses []string
	// masters is keyed by address.
	masters     map[string]*localcluster.Process
	leader      *leaderclient.Client
	servers     []*lightServer
	serversByID map[clustermap.ServerID]*lightServer
	// meanJobSeconds sets the geometric distribution of job durations. It must be positive.
	meanJobSeconds atomic.Int64
	// createdVolumeCount counts the new volumes whose primary has received their first placement.
	createdVolumeCount atomic.Int64
	deltas             deltaCache
}

// newLightCluster returns a stopped cluster. Its servers hold volumeCount sealed volumes, and its masters nothing.
func newLightCluster(t testing.TB, serverCount, volumeCount int) *lightCluster {
	return newMixedCluster(t, serverCount, 1, volumeCount)
}

// newMixedCluster is newLightCluster in which real processes can take the roles of the first realServerCount servers.
func newMixedCluster(t testing.TB, serverCount, realServerCount, volumeCount int) *lightCluster {
	addresses := findFreeAddresses(masterCount + serverCount)
	client := newTransportClient(t)
	c := &lightCluster{
		t: t, directory: t.TempDir(), masterAddresses: addresses[:masterCount], leader: leaderclient.New(client, addresses[:masterCount]),
		masters: map[string]*localcluster.Process{}, serversByID: map[clustermap.ServerID]*lightServer{},
	}
	t.Cleanup(c.stopNodes)
	random := rand.New(rand.NewPCG(1, 1))
	for index, address := range addresses[masterCount:] {
		entry := clustermap.Server{ID: clustermap.ServerID(random.Uint64()), Address: address, Rack: fmt.Sprint("rack-", index%rackCount), Version: 1}
		c.servers = append(c.servers, &lightServer{cluster: c, entry: entry, incarnation: firstIncarnation, volumes: map[clustermap.VolumeID]lightVolume{}})
	}
	for _, server := range c.servers[:realServerCount] {
		directories := c.openServerDirectory(server)
		server.entry.ID = directories.ServerID()
		require.NoError(t, directories.Close())
	}
	for _, server := range c.servers {
		c.serversByID[server.entry.ID] = server
	}
	for index := range volumeCount {
		c.addSealedVolume(clustermap.VolumeID(1<<24+index), random)
	}
	return c
}

// openServerDirectory opens the data directory with which a real process can take the role of server.
func (c *lightCluster) openServerDirectory(server *lightServer) *datadir.Set {
	directories, err := datadir.Open(vfs.OS, []string{filepath.Join(c.directory, server.entry.Address)}, discardLogger)
	require.NoError(c.t, err)
	require.NoError(c.t, directories.JoinCluster(nodetest.Cluster))
	return directories
}

func newTransportClient(t testing.TB) *transport.Client {
	client := transport.NewClient(transport.ClientConfig{})
	t.Cleanup(client.Close)
	return client
}

func findFreeAddresses(count int) (addresses []string) {
	for port := *basePort; len(addresses) < count; port++ {
		if localcluster.CheckPortIsFree(port) == nil {
			addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
		}
	}
	return addresses
}

func (c *lightCluster) addSealedVolume(volume clustermap.VolumeID, random *rand.Rand) {
	placement := &clustermap.Placement{
		Volume: volume, Epoch: clustermap.Epoch{Incarnation: firstIncarnation, Counter: 4},
		State: clustermap.Sealed, Generation: clustermap.Generation(random.Uint64()),
	}
	for slot, rack := range random.Perm(rackCount)[:clustermap.ShardCount] {
		member := c.servers[random.IntN(len(c.servers)/rackCount)*rackCount+rack]
		placement.Members[slot] = member.entry.ID
		member.volumes[volume] = lightVolume{placement: placement, shards: []protocol.ShardReport{newShardReport(placement.Generation, slot)}}
	}
}

func (c *lightCluster) startProcess(role, address string, arguments ...string) *localcluster.Process {
	directory := filepath.Join(c.directory, address)
	argv := append([]string{harness.Binary, role, "--dir", directory, "--listen", address, "--cluster-id", nodetest.Cluster.String()}, arguments...)
	process, err := localcluster.StartProcess(argv, nil, directory+".log")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, process.Kill()) })
	return process
}

func (c *lightCluster) startNodes(servers []*lightServer, repairDelay time.Duration) {
	peers, directory := strings.Join(c.masterAddresses, ","), filepath.Join(c.directory, c.masterAddresses[0])
	// The servers have their volumes before the masters first start.
	if _, err := os.Stat(directory); err != nil {
		_, err = master.DeclareRecovery(c.t.Context(), master.RecoveryConfig{Directory: directory, Cluster: nodetest.Cluster, IsForced: true, AreServersConfirmed: true, Logger: discardLogger})
		require.NoError(c.t, err)
	}
	for _, address := range c.masterAddresses {
		c.masters[address] = c.startProcess(localcluster.RoleMaster, address, "--peers", peers, "--repair-delay", repairDelay.String())
	}
	for _, server := range servers {
		server.start()
	}
}

func (c *lightCluster) stopNodes() {
	for _, master := range c.masters {
		assert.NoError(c.t, master.Kill())
	}
	for _, server := range c.servers {
		server.stop()
	}
}

func (c *lightCluster) getStatus() *protocol.ClusterStatus {
	ctx, cancel := context.WithTimeout(c.t.Context(), phaseTimeout)
	defer cancel()
	status, err := leaderclient.Call(ctx, c.leader, protocol.GetStatus, &protocol.StatusRequest{})
	require.NoError(c.t, err)
	return status
}

func (c *lightCluster) findLeader() *localcluster.Process { return c.masters[c.getStatus().Leader] }

// waitUntilHealthy polls slowly, because a status visits every volume on the leader whose CPU is measured.
func (c *lightCluster) waitUntilHealthy(liveServerCount, sealedVolumeCount int) {
	waitUntil(c.t, "a healthy cluster that accepts uploads", func() bool {
		status := c.getStatus()
		liveServers := slices.DeleteFunc(status.Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })
		if len(liveServers) == liveServerCount && status.Health == protocol.Healthy &&
			status.VolumeCounts.Sealed >= sealedVolumeCount && status.VolumeCounts.AcceptingUploads > 0 {
			return true
		}
		time.Sleep(500 * time.Millisecond)
		return false
	})
}

// waitForMaps returns when every server has a map of an incarnation above previousIncarnation.
func (c *lightCluster) waitForMaps(previousIncarnation uint64) {
	for _, server := range c.servers {
		waitUntil(c.t, "a map on every server", func() bool { return server.stream.Cursor().Incarnation > previousIncarnation })
	}
}
