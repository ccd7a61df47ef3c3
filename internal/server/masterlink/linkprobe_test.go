package masterlink

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// limitedConnection delivers nothing from the first write of more than maxWriteSize bytes on.
type limitedConnection struct {
	net.Conn
	maxWriteSize int
}

func (c *limitedConnection) Write(data []byte) (int, error) {
	if len(data) > c.maxWriteSize {
		c.maxWriteSize = 0
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestProbesFindAPathThatLosesOnlyLargePackets(t *testing.T) {
	listener, err := transport.Listen(sockettest.ReserveAddress(t), transport.Security{})
	require.NoError(t, err)
	server := transport.NewServer(transport.ServerConfig{ID: 1})
	protocol.GetBootID.Handle(server, func(context.Context, *transport.Call, *protocol.Empty) (*clustermap.BootID, error) {
		return new(clustermap.BootID(7)), nil
	})
	protocol.Echo.Handle(server, func(_ context.Context, _ *transport.Call, request *[]byte) (*[]byte, error) { return request, nil })
	go func() { _ = server.Serve(listener, nil) }()
	t.Cleanup(func() { assert.NoError(t, server.Shutdown(context.Background())) })

	for name, test := range map[string]struct {
		maxWriteSize    int
		expectedFailure string
	}{"intact": {1 << 20, ""}, "black hole": {1500, errLargePacketsLost.Error()}} {
		for kind, execute := range map[string]func(context.Context, *transport.Client, protocol.Probe) protocol.ProbeResult{
			"link": executeLinkProbe, "usability": executeUsabilityProbe,
		} {
			t.Run(name+" "+kind, func(t *testing.T) {
				t.Parallel()
				client := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
					connection, err := new(net.Dialer).DialContext(ctx, network, address)
					return &limitedConnection{connection, test.maxWriteSize}, err
				}})
				defer client.Close()
				probe := protocol.Probe{Target: transport.Peer{Address: listener.Addr().String(), ID: 1}}
				assert.Equal(t, test.expectedFailure, execute(t.Context(), client, probe).Failure)
			})
		}
	}
}
