// Package servicetest runs real photo services over real or in-memory connections, on fake stores and barriers, so that
// tests of the read path control every map, address and fault.
package servicetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const cacheSize = 1 << 20

// Cluster is a set of servers, each with its own map, and a master that only answers lookups.
type Cluster struct {
	Servers []*Server
	// Master holds the true map.
	Master *node.Node
	// MasterLookupCount counts the lookups that Master has answered.
	MasterLookupCount atomic.Int64
	// SupersededServers has the IDs of the servers whose replies fail the boot check of every node.
	SupersededServers sync.Map

	t             testing.TB
	newHost       func() host
	masterAddress string
	// uploads maps a photo ID to its record. It stands for the logs of all replicas.
	uploads sync.Map
}

// Server is one photo service.
type Server struct {
	store
	Node    *node.Node
	Service *photoservice.Service
	// Proxy is the server's first advertised address, and DirectAddress bypasses it.
	Proxy         *Proxy
	DirectAddress string

	cluster *Cluster
}

func startCluster(t testing.TB, serverCount int, newHost func() host) *Cluster {
	c := &Cluster{t: t, newHost: newHost}
	c.Master = c.startNode()
	// A master is not in the address book.
	c.masterAddress, c.Master.Map = c.Master.Self().Address, clustermap.NewMap()
	protocol.Lookup.Handle(c.Master.Server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		c.MasterLookupCount.Add(1)
		return request.Select(c.Master.Map), nil
	})
	for range serverCount {
		c.Servers = append(c.Servers, c.StartServer())
	}
	for _, server := range c.Servers {
		server.Proxy.ForwardTo(server)
		c.AnnounceAddress(server, server.Proxy.Address)
	}
	return c
}

func (c *Cluster) startNode() *node.Node {
	added := c.newHost()
	return nodetest.StartOnNetwork(c.t, added.listener, transport.ClientConfig{DialContext: added.dial, CheckBoot: c.checkBoot}, memfs.New(), clustermap.NewMap())
}

func (c *Cluster) checkBoot(server clustermap.ServerID, _ uint64) error {
	if _, isSuperseded := c.SupersededServers.Load(server); isSuperseded {
		return fmt.Errorf("server %s has a later boot", server)
	}
	return nil
}

// StartServer returns a server that is not in the address book, and knows only itself.
func (c *Cluster) StartServer() *Server {
	started := c.startNode()
	server := &Server{Node: started, Proxy: c.StartProxy(), DirectAddress: started.Self().Address, cluster: c}
	server.state.Tombstones, server.state.AbsentIDs = map[photoid.ID]bool{}, map[photoid.ID]bool{}
	started.Logger = slog.New(slog.NewTextHandler(logWriter{server}, nil))
	var err error
	server.Service, err = photoservice.New(started, fakeMembership{server}, fakeReplicas{server}, fakeShards{server},
		photoservice.Config{ReconstructionCacheSize: cacheSize, GetMasters: c.ListMasters})
	require.NoError(c.t, err)
	c.t.Cleanup(server.Service.Close)
	protocol.Lookup.Handle(started.Server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return request.Select(started.Map), nil
	})
	protocol.GetMap.Handle(started.Server, maptransfer.NewSender(started.Map).HandleRequest)
	protocol.Read.Handle(started.Server, server.handleRead)
	protocol.Upload.Handle(started.Server, server.handleUpload)
	protocol.CancelUpload.Handle(started.Server, func(context.Context, *transport.Call, *protocol.CancelUploadRequest) (*protocol.Empty, error) {
		return &protocol.Empty{}, nil
	})
	protocol.FetchNeedle.Handle(started.Server, func(_ context.Context, call *transport.Call, request *protocol.FetchNeedleRequest) (_ *protocol.Empty, err error) {
		call.Reply.Section, err = fakeReplicas{server}.Find(request.ID)
		return nil, err
	})
	return server
}

type logWriter struct{ *Server }

func (w logWriter) Write(line []byte) (int, error) {
	w.UpdateState(func(state *State) { state.Log += string(line) })
	return len(line), nil
}

// handleRead applies the barrier's faults to a coordinator, unless they stand for failed polls, which it does not need.
func (s *Server) handleRead(ctx context.Context, call *transport.Call, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	if state := s.GetState(); request.Reconstruct && !errors.Is(state.BarrierErr, errcode.NotSynced) {
		if state.BarrierDelay > 0 {
			wait.Sleep(ctx, state.BarrierDelay)
		}
		if state.BarrierErr != nil {
			return nil, s.Node.AttachRoute(request.ID.Volume, state.BarrierErr)
		}
	}
	return s.Service.HandleRead(ctx, call, request)
}

func (s *Server) handleUpload(_ context.Context, call *transport.Call, request *protocol.UploadRequest) (*protocol.UploadResponse, error) {
	s.UpdateState(func(state *State) { state.UploadCount++ })
	time.Sleep(s.GetState().UploadDelay)
	if err := s.GetState().UploadErr; err != nil {
		return nil, err
	}
	return &protocol.UploadResponse{ID: s.cluster.StoreUpload(request.Volume, request.ContentType, call.Body.Bytes)}, nil
}

// StoreUpload adds a photo to the logs of volume.
func (c *Cluster) StoreUpload(volume clustermap.VolumeID, contentType string, content []byte) photoid.ID {
	id := photoid.ID{Volume: volume, Cookie: photoid.NewCookie(), Checksum: checksum.Compute(content)}
	c.uploads.Store(id, encodeRecord(id, contentType, content))
	return id
}

func encodeRecord(id photoid.ID, contentType string, content []byte) []byte {
	return append(needle.Header{ID: id, ContentSize: uint32(len(content)), ContentType: contentType}.Append(nil), content...)
}

// ListMasters returns the address of Master.
func (c *Cluster) ListMasters() []string { return []string{c.masterAddress} }

// NewClient returns a client on the cluster's network, which is closed when the test ends.
func (c *Cluster) NewClient(config transport.ClientConfig) *transport.Client {
	config.DialContext = c.newHost().dial
	connections := transport.NewClient(config)
	c.t.Cleanup(connections.Close)
	return connections
}

// NewReader returns a cold reader with its own connections, which bootstraps from Master.
func (c *Cluster) NewReader() *router.Router {
	return router.New(router.Config{Transport: c.NewClient(transport.ClientConfig{}), Bootstrap: c.ListMasters})
}

// AnnounceAddress gives moved a new address in every map.
func (c *Cluster) AnnounceAddress(moved *Server, address string) {
	known, _ := moved.Node.Map.GetServer(moved.Node.ID)
	entry := clustermap.Server{ID: moved.Node.ID, Address: address, Version: known.Version + 1}
	c.publishDelta(&clustermap.Delta{Servers: []clustermap.Server{entry}}, c.Servers)
}

// PublishPlacement adds placement to the maps of Master and informed.
func (c *Cluster) PublishPlacement(placement clustermap.Placement, informed []*Server) {
	c.publishDelta(&clustermap.Delta{Placements: []*clustermap.Placement{&placement}}, informed)
}

func (c *Cluster) publishDelta(delta *clustermap.Delta, informed []*Server) {
	delta.Cursor = clustermap.Cursor{Incarnation: 1, Revision: c.Master.Map.Cursor().Revision + 1}
	c.Master.Map.ApplyDelta(delta)
	for _, server := range informed {
		server.Node.Map.ApplyDelta(delta)
	}
}

// TakeReconstructionCount returns the number of reconstructions on all servers since its last call.
func (c *Cluster) TakeReconstructionCount() (count int) {
	for _, server := range c.Servers {
		count += int(server.Service.TakeTraffic().ReconstructionCounts[SealedVolume])
	}
	return count
}

// SumCounter returns the total of the counter name over all servers.
func (c *Cluster) SumCounter(name string) (count float64) {
	for _, server := range c.Servers {
		families, err := server.Node.Metrics.(prometheus.Gatherer).Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			if family.GetName() == name {
				count += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return count
}
