package masterlink

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestProbeTellsASlowServerFromAnUnreachableOne(t *testing.T) {
	listener, err := transport.Listen(sockettest.ReserveAddress(t), transport.Security{})
	require.NoError(t, err)
	server := transport.NewServer(transport.ServerConfig{ID: 1})
	protocol.GetBootID.Handle(server, func(context.Context, *transport.Call, *protocol.Empty) (*clustermap.BootID, error) {
		return new(clustermap.BootID(7)), nil
	})
	go func() { _ = server.Serve(listener, nil) }()
	t.Cleanup(func() { assert.NoError(t, server.Shutdown(context.Background())) })

	for name, test := range map[string]struct {
		target                         clustermap.ServerID
		hasPooledConnection, dialsHang bool
		expectedBootID                 clustermap.BootID
		expectedFailure                string
	}{
		"reachable":                     {target: 1, expectedBootID: 7},
		"another server on the address": {target: 2, hasPooledConnection: true, expectedFailure: "reached server"},
		"slow":                          {target: 1, hasPooledConnection: true, dialsHang: true},
		"unresponsive":                  {target: 1, dialsHang: true, expectedFailure: "deadline exceeded"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dialsHang atomic.Bool
			client := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if dialsHang.Load() {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			}})
			defer client.Close()
			target := transport.Peer{Address: listener.Addr().String(), ID: test.target}
			if test.hasPooledConnection {
				require.NoError(t, client.Probe(t.Context(), target.Address, probeTimeout))
			}
			dialsHang.Store(test.dialsHang)
			result := executeProbe(t.Context(), client, protocol.Probe{Target: target})
			assert.Equal(t, test.expectedBootID, result.BootID)
			assert.Equal(t, test.expectedFailure == "", result.Failure == "", result.Failure)
			assert.Contains(t, result.Failure, test.expectedFailure)
		})
	}
}
