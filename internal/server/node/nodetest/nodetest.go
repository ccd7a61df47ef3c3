// Package nodetest starts in-process nodes for the tests of server services.
package nodetest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Cluster is the cluster that every test node joins.
const Cluster clustermap.ClusterID = 1

// Start returns a node that listens on a new loopback port until the test ends, and adds it to
// clusterMap. The default path is a temporary directory on vfs.OS and "/data" on any other file
// system, where a second Start therefore restarts the same server.
func Start(t testing.TB, fs vfs.FS, clusterMap *clustermap.Map, paths ...string) *node.Node {
	t.Helper()
	listener, err := transport.Listen(sockettest.ReserveAddress(t), transport.Security{})
	require.NoError(t, err)
	return StartOnNetwork(t, listener, transport.ClientConfig{}, fs, clusterMap, paths...)
}

// StartOnNetwork is Start for a node that serves listener and makes its calls with clientConfig.
func StartOnNetwork(t testing.TB, listener net.Listener, clientConfig transport.ClientConfig, fs vfs.FS, clusterMap *clustermap.Map, paths ...string) *node.Node {
	t.Helper()
	if len(paths) == 0 {
		paths = []string{"/data"}
		if fs == vfs.OS {
			paths[0] = t.TempDir()
		}
	}
	logger := slog.New(slog.DiscardHandler)
	directories, err := datadir.Options{AcceptsMissingDirectories: true}.Open(fs, paths, logger)
	require.NoError(t, err)
	require.NoError(t, directories.JoinCluster(Cluster))
	client, pacer := transport.NewClient(clientConfig), ioscheduler.NewServerPacer()
	pacer.FollowQueueingDelay(client.Peers.GetQueueingDelay)
	controller := admission.New(admission.Config{RecordForeground: pacer.RecordForeground, GetQueueingDelay: client.Peers.GetQueueingDelay})
	// Only a reply with a nonzero version reaches clientConfig.CheckBoot.
	getBoot := func() (version uint64, isSuperseded bool) { return 1, false }
	started := &node.Node{
		ID:          directories.ServerID(),
		BootID:      clustermap.NewRandomID[clustermap.BootID](),
		Directories: directories,
		Map:         clusterMap,
		Client:      client,
		Server:      transport.NewServer(transport.ServerConfig{ID: directories.ServerID(), GetBoot: getBoot, MaxBodySize: 65 << 20, Admission: controller, Logger: logger}),
		Admission:   controller,
		Pacer:       pacer,
		Logger:      logger,
		Metrics:     prometheus.NewRegistry(),
		MarkChanged: func(clustermap.VolumeID) {},
		QueueReport: func(clustermap.VolumeID) {},

		HasUploadPermit: func(clustermap.VolumeID) bool { return true },
		StoreBoot:       func(context.Context, clustermap.Server) error { return nil },
	}
	started.StartBoot(listener.Addr().String(), "")
	network := transport.Network{DialContext: clientConfig.DialContext}
	if simulated, isSimulated := listener.(interface{ OpenDatagramSocket() datagram.Socket }); isSimulated {
		network.OpenDatagramSocket = simulated.OpenDatagramSocket
	}
	// As in a server, polls use TCP if another process has the UDP port.
	if socket, _ := network.ListenForDatagrams(listener); socket != nil {
		started.Datagrams = datagram.NewEndpoint(datagram.Config{Socket: socket, Cluster: Cluster, ID: started.ID, GetBoot: started.Boot.GetVersion})
	}
	protocol.ConfirmBoots.Handle(started.Server, func(_ context.Context, _ *transport.Call, request *protocol.BootRequest) (*protocol.BootResponse, error) {
		return started.Boot.AnswerQuery(request), nil
	})
	go func() { _ = started.Server.Serve(listener, http.NotFoundHandler()) }()
	t.Cleanup(func() { Stop(started) })
	return started
}

// Stop closes the node's port and connections without draining, and unlocks its directories.
func Stop(stopped *node.Node) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = stopped.Server.Shutdown(ctx)
	stopped.Client.Close()
	stopped.Datagrams.Close()
	_ = stopped.Directories.Close()
}
