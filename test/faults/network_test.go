package faults

import (
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// transferThreshold is the traffic in bytes from which a connection counts as a shard transfer.
const transferThreshold = 32 << 10

// network is a TCP proxy between the advertised and the listening address of each server.
type network struct {
	t *testing.T
	// changed is signalled after each change of the fields below, which its lock guards.
	changed   *sync.Cond
	addresses map[*localcluster.Node]string
	// unreachableServers get no traffic on the connections that others open to them.
	unreachableServers []*localcluster.Node
	// byteCounts is the traffic from each connection since transfers were stalled, or nil.
	byteCounts map[net.Conn]int
	// heldSource is a connection whose end is not forwarded.
	heldSource net.Conn
	// inspectChunk, if set, precedes the forwarding of each chunk on a connection to server.
	inspectChunk func(server *localcluster.Node, source net.Conn, chunk []byte)
}

func startProxiedCluster(t *testing.T, config localcluster.Config) (*cluster, *network) {
	proxies := &network{t: t, changed: sync.NewCond(&sync.Mutex{}), addresses: map[*localcluster.Node]string{}}
	config.GetServerArguments = func(server *localcluster.Node) []string { return []string{"--advertise", proxies.getAddress(server)} }
	c := startCluster(t, config)
	t.Cleanup(func() {
		proxies.applyChange(func() { proxies.unreachableServers, proxies.byteCounts, proxies.heldSource = nil, nil, nil })
	})
	return c, proxies
}

func (n *network) applyChange(change func()) {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	change()
	n.changed.Broadcast()
}

func (n *network) getAddress(server *localcluster.Node) (address string) {
	n.applyChange(func() {
		if n.addresses[server] == "" {
			n.addresses[server] = acceptConnections(n.t, "127.0.0.1:0", func(inbound net.Conn) { n.forwardConnection(server, inbound) })
		}
		address = n.addresses[server]
	})
	return address
}

// acceptConnections serves address until the test ends, and returns the address that it has bound.
func acceptConnections(t *testing.T, address string, handleConnection func(net.Conn)) string {
	listener, err := net.Listen("tcp", address)
	if !assert.NoError(t, err) {
		return ""
	}
	t.Cleanup(func() { assert.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				handleConnection(connection)
			}()
		}
	}()
	return listener.Addr().String()
}

func (n *network) forwardConnection(server *localcluster.Node, inbound net.Conn) {
	if outbound, err := net.Dial("tcp", server.Address); err == nil {
		go n.forwardBytes(server, outbound, inbound)
		n.forwardBytes(server, inbound, outbound)
	}
}

func (n *network) forwardBytes(server *localcluster.Node, destination, source net.Conn) {
	defer destination.Close()
	chunk := make([]byte, transferThreshold)
	for {
		count, err := source.Read(chunk)
		if err != nil {
			n.changed.L.Lock()
			defer n.changed.L.Unlock()
			for n.heldSource == source {
				n.changed.Wait()
			}
			return
		}
		n.changed.L.Lock()
		if n.inspectChunk != nil {
			n.inspectChunk(server, source, chunk[:count])
		}
		if n.byteCounts != nil {
			n.byteCounts[source] += count
		}
		for n.byteCounts[source] > transferThreshold || slices.Contains(n.unreachableServers, server) {
			n.changed.Wait()
		}
		n.changed.L.Unlock()
		if _, err := destination.Write(chunk[:count]); err != nil {
			return
		}
	}
}

func (n *network) setUnreachable(servers ...*localcluster.Node) {
	n.applyChange(func() { n.unreachableServers = servers })
}

// startStalledCommand returns once a job of the command has a partial shard file and cannot continue.
// Small requests still pass, but photos do not.
func (n *network) startStalledCommand(c *cluster, arguments []string) (waitForSuccess func()) {
	n.t.Helper()
	n.applyChange(func() { n.byteCounts = map[net.Conn]int{} })
	earlierPaths := c.listAllPartialShards()
	waitForSuccess = c.startCommand(arguments...)
	c.waitForCondition("a shard transfer is stalled", func() (isStalled bool) {
		n.applyChange(func() {
			for _, count := range n.byteCounts {
				isStalled = isStalled || count > transferThreshold
			}
		})
		return isStalled && slices.ContainsFunc(c.listAllPartialShards(), func(path string) bool { return !slices.Contains(earlierPaths, path) })
	})
	return waitForSuccess
}

func (n *network) resumeTransfers() { n.applyChange(func() { n.byteCounts = nil }) }
