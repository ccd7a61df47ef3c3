package saturation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

const (
	leaderAddress = "leader:1"
	floodRate     = 1000
	floodDuration = 5 * time.Second
)

// lookupCluster has servers that answer lookups from their own maps, and every read with errcode.NotFound.
type lookupCluster struct {
	t        *testing.T
	network  *memnet.Network
	servers  []clustermap.Server
	maps     []*clustermap.Map
	machines []*memnet.Machine
	leader   *memnet.Machine
	// leaderMap has every volume.
	leaderMap *clustermap.Map
}

func startLookupCluster(t *testing.T, serverCount int) *lookupCluster {
	t.Cleanup(func() { time.Sleep(drainTimeout) })
	c := &lookupCluster{t: t, network: memnet.New(), leaderMap: clustermap.NewMap()}
	c.leader, _ = c.startNode(leaderAddress, c.leaderMap)
	for index := range serverCount {
		address, clusterMap := fmt.Sprintf("server%d:1", index), clustermap.NewMap()
		machine, id := c.startNode(address, clusterMap)
		c.servers = append(c.servers, clustermap.Server{ID: id, Address: address, Version: 1})
		c.maps, c.machines = append(c.maps, clusterMap), append(c.machines, machine)
	}
	c.createVolume(1, 0, c.maps)
	return c
}

func (c *lookupCluster) startNode(address string, clusterMap *clustermap.Map) (*memnet.Machine, clustermap.ServerID) {
	machine := c.network.AddMachine(address, serverBytesPerSecond)
	started := nodetest.StartOnNetwork(c.t, machine.Listen(), transport.ClientConfig{DialContext: machine.Dial}, memfs.New(), clustermap.NewMap())
	protocol.Lookup.Handle(started.Server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		response := request.Select(clusterMap)
		response.IsMapComplete = address == leaderAddress && request.OmitsAddressBook
		return response, nil
	})
	protocol.Read.Handle(started.Server, func(context.Context, *transport.Call, *protocol.ReadRequest) (*protocol.ReadResponse, error) {
		return nil, errcode.NotFound.Errorf("the volume has no photos")
	})
	return machine, started.ID
}

// createVolume places volume on the servers from firstIndex on. Only the leader and informed learn of it.
func (c *lookupCluster) createVolume(volume clustermap.VolumeID, firstIndex int, informed []*clustermap.Map) {
	placement := &clustermap.Placement{Volume: volume, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}, State: clustermap.Sealed, Generation: 1}
	for slot := range placement.Members {
		placement.Members[slot] = c.servers[firstIndex+slot].ID
	}
	delta := &clustermap.Delta{Cursor: clustermap.Cursor{Incarnation: 1, Revision: uint64(volume)}, Servers: c.servers, Placements: []*clustermap.Placement{placement}}
	c.leaderMap.ApplyDelta(delta)
	for _, clusterMap := range informed {
		clusterMap.ApplyDelta(delta)
	}
}

// newReader returns the reader of a server with clusterMap, or of a client if that is nil.
func (c *lookupCluster) newReader(clusterMap *clustermap.Map) *router.Router {
	client := transport.NewClient(transport.ClientConfig{DialContext: c.network.AddMachine("reader", serverBytesPerSecond).Dial})
	c.t.Cleanup(client.Close)
	reader := router.New(router.Config{Transport: client, Map: clusterMap, Bootstrap: func() []string { return []string{leaderAddress} }})
	require.NoError(c.t, reader.CheckReachability(c.t.Context()))
	// The search must not depend on the hedge budget, which a bad day drains.
	reader.Planner().Budget.Spend(1 << 40)
	return reader
}

// runFlood reads invented volumes beside 4 new ones, each of which only 10 members know. It returns the lookups per second.
func (c *lookupCluster) runFlood(reader *router.Router) (lookupRate float64) {
	checkRead := func(volume clustermap.VolumeID, expected errcode.Code) {
		startTime := time.Now()
		_, err := reader.Read(c.t.Context(), photoid.ID{Volume: volume})
		assert.Equal(c.t, expected, errcode.Classify(err), "volume %s: %v", volume, err)
		if expected == errcode.NotFound {
			assert.Less(c.t, time.Since(startTime), readDeadline, "volume %s", volume)
		}
	}
	const readCount = floodRate * int(floodDuration/time.Second)
	// The first search also opens the connections.
	checkRead(clustermap.VolumeID(readCount), errcode.Unavailable)
	initialCount := reader.GetCounters().LookupCount
	var reads sync.WaitGroup
	for index := 1; index < readCount; index++ {
		reads.Go(func() { checkRead(clustermap.VolumeID(readCount+index), errcode.Unavailable) })
		if index%floodRate == 0 {
			volume, firstIndex := clustermap.VolumeID(1+index/floodRate), len(c.servers)-clustermap.ShardCount
			c.createVolume(volume, firstIndex, c.maps[firstIndex:firstIndex+clustermap.QuorumSize])
			reads.Go(func() { checkRead(volume, errcode.NotFound) })
		}
		time.Sleep(time.Second / floodRate)
	}
	reads.Wait()
	lookupRate = float64(reader.GetCounters().LookupCount-initialCount) / floodDuration.Seconds()
	c.t.Logf("%.0f lookups per second", lookupRate)
	return lookupRate
}

func TestFloodOfUnknownVolumesCostsFewLookupsAndHidesNoNewVolume(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isClient, isLeaderPaused bool
		maxLookupRate            float64
	}{
		"server":                  {maxLookupRate: 10},
		"server without a leader": {isLeaderPaused: true, maxLookupRate: 600},
		// A client that has not fetched the map also sends one lookup for each miss.
		"client without a leader": {isClient: true, isLeaderPaused: true, maxLookupRate: floodRate + 600},
	} {
		for _, serverCount := range []int{20, 300} {
			t.Run(fmt.Sprint(name, " among ", serverCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startLookupCluster(t, serverCount)
					readerMap := c.maps[0]
					if test.isClient {
						readerMap = nil
					}
					reader := c.newReader(readerMap)
					if test.isLeaderPaused {
						c.leader.Pause()
					}
					c.machines[serverCount-1].Pause()
					require.Less(t, c.runFlood(reader), test.maxLookupRate)
				})
			})
		}
	}
}

func TestBurstOfUnknownVolumesFitsTheRequestSizeLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLookupCluster(t, clustermap.ShardCount)
		reader := c.newReader(c.maps[0])
		var reads sync.WaitGroup
		for index := range clustermap.VolumeID(7000) {
			reads.Go(func() {
				_, err := reader.Read(t.Context(), photoid.ID{Volume: 1<<31 + index})
				assert.ErrorIs(t, err, resolver.ErrUnknownVolume)
			})
		}
		reads.Wait()
	})
}
