package leaderclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// proxyRetryInterval bounds the connections that the search for a proxy opens while no master leads.
const proxyRetryInterval = time.Second

// proxySelector keeps a proxy for as long as it works. Client.mutex guards it.
type proxySelector struct {
	listPeers func() []transport.Peer
	current   transport.Peer
	retryTime time.Time
}

// UseProxies makes Call try one of listPeers before a master that has stopped answering, because only the
// path from this node may be broken. The peers must answer the method with Forward.
func (c *Client) UseProxies(listPeers func() []transport.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.proxies.listPeers = listPeers
}

func (c *Client) chooseProxy() (proxy transport.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.proxies.current.Address == "" && c.proxies.listPeers != nil && time.Now().After(c.proxies.retryTime) {
		c.proxies.retryTime = time.Now().Add(proxyRetryInterval)
		if peers := slices.DeleteFunc(c.proxies.listPeers(), func(peer transport.Peer) bool { return c.transport.Peers.IsSilent(peer.Address) }); len(peers) > 0 {
			c.proxies.current = peers[rand.N(len(peers))]
		}
	}
	return c.proxies.current
}

// callThroughProxy returns nil unless the leader has answered.
func callThroughProxy[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request) *Response {
	proxy := c.chooseProxy()
	if proxy.Address == "" {
		return nil
	}
	response, _, err := attemptCall(ctx, c, method, proxy, request)
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.proxies.current = transport.Peer{}
		return nil
	}
	return response
}

// Forward sends request once, to the presumed leader and through no proxy.
func Forward[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request) (*Response, error) {
	addresses := c.Addresses()
	if len(addresses) == 0 || c.transport.Peers.IsSilent(addresses[0]) {
		return nil, errcode.Unavailable.Errorf("the proxy does not reach the leader either")
	}
	response, _, err := attemptCall(ctx, c, method, transport.Peer{Address: addresses[0]}, request)
	return response, err
}
