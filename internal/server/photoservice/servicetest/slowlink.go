package servicetest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// packetSize is the number of bytes that a connection receives in one turn.
const packetSize = 4 << 10

// SlowLink is the downlink of one reader. Its connections take turns.
type SlowLink struct {
	ReceivedBytes atomic.Int64
	limiter       *rate.Limiter
	connections   sync.Map
}

// CloseConnections breaks the open connections, which lose the bytes that have not passed the link.
func (l *SlowLink) CloseConnections() {
	for connection := range l.connections.Range {
		_ = connection.(net.Conn).Close()
	}
}

type slowConnection struct {
	net.Conn
	link *SlowLink
}

func (c slowConnection) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination[:min(len(destination), packetSize)])
	c.link.ReceivedBytes.Add(int64(count))
	_ = c.link.limiter.WaitN(context.Background(), count) // count is within the burst, and the context never ends.
	return count, err
}

// NewSlowReader is NewReader behind a link of bytesPerSecond. It needs the network of Run.
func (c *Cluster) NewSlowReader(bytesPerSecond int) (*router.Router, *SlowLink) {
	link, dial := &SlowLink{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), packetSize)}, c.newHost().dial
	connections := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		link.connections.Store(dialed, nil)
		return slowConnection{dialed, link}, nil
	}})
	c.t.Cleanup(connections.Close)
	return router.New(router.Config{Transport: connections, Bootstrap: c.ListMasters}), link
}
