package leaderclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// proxyRetryInterval and proxySampleSize bound the calls of the search for a proxy while no master leads.
	proxyRetryInterval = time.Second
	proxySampleSize    = 8
	proxySearchTimeout = 500 * time.Millisecond
)

// proxySelector keeps a proxy for as long as it works. Client.mutex guards it.
type proxySelector struct {
	listPeers func() []transport.Peer
	current   transport.Peer
	retryTime time.Time
}

// UseProxies makes SendHeartbeat try a proxy before a master that has stopped answering, because only the
// path from this node may be broken. The proxy is another master, or one of listPeers.
func (c *Client) UseProxies(listPeers func() []transport.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.proxies.listPeers = listPeers
}

// SendHeartbeat is Call for protocol.Heartbeat, with the proxies of UseProxies. It also exchanges the master set.
func (c *Client) SendHeartbeat(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	request.MasterSet = c.GetMasterSet()
	var forwarded *protocol.HeartbeatResponse
	response, err := callWithFallback(ctx, c, protocol.Heartbeat, request, func() *protocol.HeartbeatResponse {
		forwarded = c.callThroughProxy(ctx, request)
		return forwarded
	})
	if forwarded == nil {
		c.setProxy(transport.Peer{})
	}
	if err == nil {
		c.recordLeaderSet(response.MasterSet)
	}
	return response, err
}

// GetProxy returns the node that has forwarded the last heartbeat. Its address is empty if there is none.
func (c *Client) GetProxy() transport.Peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.proxies.current
}

func (c *Client) setProxy(proxy transport.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.proxies.current = proxy
}

// chooseCandidates returns the masters and a sample of the peers, or nothing if no search is due.
func (c *Client) chooseCandidates() []transport.Peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.proxies.listPeers == nil || time.Now().Before(c.proxies.retryTime) {
		return nil
	}
	c.proxies.retryTime = time.Now().Add(proxyRetryInterval)
	peers := slices.DeleteFunc(c.proxies.listPeers(), c.isUnresponsive)
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	peers = peers[:min(len(peers), proxySampleSize)]
	for _, address := range c.addresses {
		peers = append(peers, transport.Peer{Address: address})
	}
	return slices.DeleteFunc(peers, c.isUnresponsive)
}

func (c *Client) isUnresponsive(peer transport.Peer) bool {
	return c.transport.Peers.IsUnresponsive(peer.Address)
}

// chooseProxy needs few searches even if few nodes reach the leader, because each peer that has found one names it.
func (c *Client) chooseProxy(ctx context.Context) transport.Peer {
	if current := c.GetProxy(); current.Address != "" {
		return current
	}
	ctx, cancel := context.WithTimeout(ctx, proxySearchTimeout)
	defer cancel()
	for reply := range parallel.Stream(c.chooseCandidates(), func(peer transport.Peer) (*transport.Peer, error) {
		return protocol.FindProxy.Call(ctx, c.transport, peer, &protocol.Empty{})
	}) {
		if reply.Err == nil && !c.isUnresponsive(*reply.Value) {
			return *reply.Value
		}
	}
	return transport.Peer{}
}

// callThroughProxy returns nil unless the leader has answered.
func (c *Client) callThroughProxy(ctx context.Context, request *protocol.HeartbeatRequest) *protocol.HeartbeatResponse {
	proxy := c.chooseProxy(ctx)
	if proxy.Address == "" {
		return nil
	}
	response, _, err := attemptCall(ctx, c, protocol.ForwardHeartbeat, proxy, &protocol.ForwardedHeartbeat{Heartbeat: *request})
	if err != nil {
		c.setProxy(transport.Peer{})
		return nil
	}
	c.setProxy(proxy)
	// The leader may have changed to a master that this node reaches.
	c.applyHints(response.Masters)
	return response
}

// ForwardHeartbeat sends request once, from the proxy on address to the presumed leader.
func (c *Client) ForwardHeartbeat(ctx context.Context, address string, request *protocol.ForwardedHeartbeat) (*protocol.HeartbeatResponse, error) {
	addresses := c.Addresses()
	if request.Proxy != "" || len(addresses) == 0 || c.transport.Peers.IsUnresponsive(addresses[0]) {
		return nil, errcode.Unavailable.Errorf("the proxy does not reach the leader either")
	}
	forwarded := &protocol.ForwardedHeartbeat{Heartbeat: request.Heartbeat, Proxy: address}
	response, _, err := attemptCall(ctx, c, protocol.ForwardHeartbeat, transport.Peer{Address: addresses[0]}, forwarded)
	return response, err
}

// RelayHeartbeat sends request once, to the master on relay. The leader takes that master for the proxy.
func (c *Client) RelayHeartbeat(ctx context.Context, relay string, request *protocol.ForwardedHeartbeat) (*protocol.HeartbeatResponse, error) {
	relayed := &protocol.ForwardedHeartbeat{Heartbeat: request.Heartbeat, IsRelayed: true}
	response, _, err := attemptCall(ctx, c, protocol.ForwardHeartbeat, transport.Peer{Address: relay}, relayed)
	return response, err
}
