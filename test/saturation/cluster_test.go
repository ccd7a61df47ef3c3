package saturation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

const (
	serverBytesPerSecond = 120_000_000
	// One server in slowServerInterval has half that rate, and a reader's machine has twice that rate.
	slowServerInterval = 4
	serversPerReader   = 3
	// One server in faultyServerInterval fails on a bad day.
	faultyServerInterval = 15
	// drainTimeout exceeds every timeout of a call or a dial.
	drainTimeout = 3 * time.Minute
)

// cluster runs the real reader, transport, photo service and read barrier on a simulated network.
type cluster struct {
	t       *testing.T
	random  *rand.Rand
	network *memnet.Network
	servers []*server
	readers []*router.Router
	volumes map[clustermap.VolumeID]*volume
	photos  []photoid.ID
}

type server struct {
	machine *memnet.Machine
	node    *node.Node
	members *journalsync.Table
	service *photoservice.Service
}

// startCluster must be called in a synctest bubble.
func startCluster(t *testing.T, serverCount int, seed uint64, config photoservice.Config) *cluster {
	getRate := func(index int) int {
		if index%slowServerInterval == 1 {
			return serverBytesPerSecond / 2
		}
		return serverBytesPerSecond
	}
	return startClusterWithRates(t, serverCount, serverCount/serversPerReader, seed, config, getRate)
}

// startClusterWithRates gives the server with each index a machine of getRate(index) bytes per second.
func startClusterWithRates(t *testing.T, serverCount, readerCount int, seed uint64, config photoservice.Config, getRate func(index int) int) *cluster {
	t.Cleanup(func() { time.Sleep(drainTimeout) })
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), network: memnet.New(), volumes: map[clustermap.VolumeID]*volume{}}
	clusterMap := clustermap.NewMap()
	config.GetMasters = func() []string { return nil }
	for index := range serverCount {
		c.startServer(index, getRate(index), clusterMap, config)
	}
	for index := range readerCount {
		client := transport.NewClient(transport.ClientConfig{DialContext: c.network.AddMachine(fmt.Sprint("reader", index), 2*serverBytesPerSecond).Dial})
		t.Cleanup(client.Close)
		c.readers = append(c.readers, router.New(router.Config{Transport: client, Map: clusterMap, Bootstrap: config.GetMasters}))
	}
	for index := range serverCount {
		c.createVolume(clustermap.VolumeID(index + 1))
	}
	time.Sleep(time.Second)
	return c
}

func (c *cluster) startServer(index, bytesPerSecond int, clusterMap *clustermap.Map, config photoservice.Config) {
	s := &server{machine: c.network.AddMachine(fmt.Sprintf("server%d:1", index), bytesPerSecond)}
	s.node = nodetest.StartOnNetwork(c.t, s.machine.Listen(), transport.ClientConfig{DialContext: s.machine.Dial}, memfs.New(), clusterMap)
	var err error
	s.members, err = journalsync.Open(s.node)
	require.NoError(c.t, err)
	go s.members.Run(c.t.Context())
	s.service, err = photoservice.New(s.node, s.members, emptyReplicaStore{}, shardStore{s.node.ID, c.volumes}, config)
	require.NoError(c.t, err)
	c.t.Cleanup(s.service.Close)
	protocol.Lookup.Handle(s.node.Server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return request.Select(clusterMap), nil
	})
	c.servers = append(c.servers, s)
}

// createVolume chooses random members, of which at most 3 fail on a bad day.
func (c *cluster) createVolume(id clustermap.VolumeID) {
	placement := &clustermap.Placement{Volume: id, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}, State: clustermap.Sealed, Generation: 1}
	var members []*server
	faultyCount := 0
	for _, index := range c.random.Perm(len(c.servers)) {
		if index%faultyServerInterval == 0 {
			if faultyCount++; faultyCount >= clustermap.ParityShardCount {
				continue
			}
		}
		members = append(members, c.servers[index])
	}
	for slot := range placement.Members {
		placement.Members[slot] = members[slot].node.ID
	}
	c.volumes[id] = newVolume(c.t, placement)
	c.photos = append(c.photos, c.volumes[id].photos...)
	for _, member := range members[:clustermap.ShardCount] {
		require.NoError(c.t, member.members.ApplyRoute(&clustermap.Route{Placement: placement}))
	}
}

// injectFault applies fault to one server in faultyServerInterval.
func (c *cluster) injectFault(fault func(*server)) {
	for index := 0; index < len(c.servers); index += faultyServerInterval {
		fault(c.servers[index])
	}
}

func killServer(s *server) {
	_ = s.members.Close()
	nodetest.Stop(s.node)
}

func pauseServer(s *server) { s.machine.Pause() }
