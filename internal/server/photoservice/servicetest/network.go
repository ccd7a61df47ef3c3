package servicetest

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

const (
	// linkRate, in bytes per second, is that of a loopback connection.
	linkRate = 2 << 30
	// drainTimeout exceeds every timeout of a call or a dial.
	drainTimeout = 3 * time.Minute
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// host is the network interface of one process. Its dial is nil on loopback.
type host struct {
	listener net.Listener
	dial     dialFunc
}

func newLoopbackHost(t testing.TB) host {
	listener, err := transport.Listen("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return host{listener: listener}
}

// Start returns a cluster on loopback sockets that runs until the test ends. A test that counts requests or
// bounds a duration needs Run instead: a delay of the process by 10 ms starts a hedge.
func Start(t testing.TB, serverCount int) *Cluster {
	return startCluster(t, serverCount, func() host { return newLoopbackHost(t) })
}

// Run calls test with a cluster on an in-memory network, under the fake clock of testing/synctest.
func Run(t *testing.T, serverCount int, test func(*testing.T, *Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(drainTimeout) })
		network, hostCount := memnet.New(), 0
		test(t, startCluster(t, serverCount, func() host {
			hostCount++
			machine := network.AddMachine(fmt.Sprintf("host%d:1", hostCount), linkRate)
			listener := machine.Listen()
			t.Cleanup(func() { _ = listener.Close() })
			return host{listener: listener, dial: machine.Dial}
		}))
	})
}
