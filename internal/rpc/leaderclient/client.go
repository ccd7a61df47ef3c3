// Package leaderclient sends calls to whichever master is the leader.
package leaderclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maxAddressCount = 32
	// retryDelay separates two passes over the addresses.
	retryDelay = 100 * time.Millisecond
	// attemptTimeout bounds a long poll. Probes tell it from a paused master.
	attemptTimeout = time.Minute
)

// Client remembers the addresses of the masters. It is safe for concurrent use.
type Client struct {
	transport *transport.Client

	mutex     sync.Mutex
	addresses []string
	proxies   proxySelector
	masterSet protocol.MasterSet
	// masterSetTime is that of the last response of a leader of masterSet.
	masterSetTime time.Time
}

// New returns a client that starts from addresses, which may name masters or servers.
func New(client *transport.Client, addresses []string) *Client {
	c := &Client{transport: client}
	c.AddAddresses(addresses)
	return c
}

// GetTransport returns the client that carries the calls.
func (c *Client) GetTransport() *transport.Client { return c.transport }

// Addresses returns the known addresses, the presumed leader first.
func (c *Client) Addresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.addresses)
}

// AddAddresses appends the addresses that c does not know. In a full list, they replace the last entry.
func (c *Client) AddAddresses(addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, address := range addresses {
		if address != "" && !slices.Contains(c.addresses, address) {
			c.addresses = append(c.addresses[:min(len(c.addresses), maxAddressCount-1)], address)
		}
	}
}

// moveAddress moves a known address to targetIndex, or to the end of a shorter list.
func (c *Client) moveAddress(address string, targetIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.addresses, address); index >= 0 {
		others := slices.Delete(c.addresses, index, index+1)
		c.addresses = slices.Insert(others, min(targetIndex, len(others)), address)
	}
}

// Call sends request to the leader, and retries until a leader replies or ctx ends. The request may be
// executed more than once. A refusal of the credentials ends the call if no other address accepts them.
func Call[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request) (*Response, error) {
	return callWithFallback(ctx, c, method, request, func() *Response { return nil })
}

// callWithFallback calls fallback when an address is unresponsive, and returns its response unless that is nil.
func callWithFallback[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request, fallback func() *Response) (*Response, error) {
	if len(c.Addresses()) == 0 {
		return nil, errcode.InvalidArgument.Errorf("call %s: no master address is configured", method.Name)
	}
	var attempted []string
	var lastErr, refusal error
	var hasReachedCluster bool
	for ctx.Err() == nil {
		candidates := slices.DeleteFunc(c.Addresses(), func(address string) bool { return slices.Contains(attempted, address) })
		if len(candidates) == 0 {
			if refusal != nil && !hasReachedCluster {
				return nil, refusal
			}
			attempted, refusal, hasReachedCluster = nil, nil, false
			wait.Sleep(ctx, retryDelay)
			continue
		}
		address := candidates[0]
		attempted = append(attempted, address)
		if c.transport.Peers.IsUnresponsive(address) {
			if response := fallback(); response != nil {
				return response, nil
			}
		}
		response, wasAborted, err := attemptCall(ctx, c, method, transport.Peer{Address: address}, request)
		switch {
		case errors.Is(err, errcode.Unauthorized):
			refusal = err // The pass continues, because the node may have another cluster's key.
		case errors.Is(err, errcode.NotLeader):
			hasReachedCluster = true
		case !wasAborted && !errors.Is(err, errcode.Unreachable):
			c.recordResult(address, err)
			return response, err
		}
		c.recordFailure(address, err)
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil, ctx.Err()
	}
	summary := errcode.Unavailable.Errorf("no leading master among %s", strings.Join(c.Addresses(), ", "))
	return nil, fmt.Errorf("%w: %w", summary, cmp.Or(lastErr, ctx.Err()))
}

// recordResult makes the next call start elsewhere after any error, which may come from a node of another cluster.
func (c *Client) recordResult(address string, err error) {
	if err != nil {
		c.recordFailure(address, err)
	} else {
		c.moveAddress(address, 0)
	}
}

func (c *Client) recordFailure(address string, err error) {
	c.applyHints(errcode.Convert(err).Masters)
	c.moveAddress(address, maxAddressCount)
}

// applyHints takes the first of hints for the leader.
func (c *Client) applyHints(hints []string) {
	c.AddAddresses(hints)
	if len(hints) > 0 {
		// In a full list, a later hint has replaced the first.
		c.AddAddresses(hints[:1])
		c.moveAddress(hints[0], 0)
	}
}

// attemptCall aborts the call, and marks peer as unresponsive, when peer stops answering probes.
func attemptCall[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], peer transport.Peer, request *Request) (response *Response, wasAborted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for wait.Sleep(ctx, peertable.ProbeInterval) {
			if c.transport.Probe(ctx, peer.Address, peertable.ProbeTimeout) != nil && ctx.Err() == nil {
				c.transport.Peers.MarkFailed(peer.Address)
				return
			}
		}
	}()
	response, err = method.Call(ctx, c.transport, peer, request)
	return response, err != nil && ctx.Err() != nil, err
}
