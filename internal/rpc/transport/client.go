package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/hostcache"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// expiryInterval is the least time after which an unused connection or address is dropped.
	expiryInterval = 30 * time.Second
	// lastConnectionLifetime replaces it for the multiplexer of an address and for its last pooled connection. One of 50,000
	// clients reads from a server every 2 minutes, and a TLS dial costs five reads. See journal/connection-model.md.
	lastConnectionLifetime = 10 * time.Minute
)

// ClientConfig configures a Client. A client with Keys authenticates as a node and ignores Token.
type ClientConfig struct {
	Security
	Token string
	// WithholdsKey makes a client with Keys anonymous. It uses them only to authenticate the nodes in TLS.
	WithholdsKey bool
	// GetCluster is set in a node. A client without it has Cluster, or that of Token, or else none until PinCluster.
	GetCluster ClusterFunc
	Cluster    clustermap.ClusterID
	// CheckBoot, if set, refuses the reply of a server whose process has been superseded.
	CheckBoot func(server clustermap.ServerID, version uint64) error
	// DialContext defaults to TCP, with a cache of host names.
	DialContext dialFunc

	// hosts is the cache behind the default DialContext, or nil.
	hosts *hostcache.Cache
}

// Client makes calls over pooled connections. It is safe for concurrent use.
type Client struct {
	// Peers learns of every call.
	Peers *peertable.Table

	config ClientConfig
	// dialer has the current token.
	dialer atomic.Pointer[Dialer]
	// ctx ends when the client is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// endpoints maps an address to its *endpoint.
	endpoints     sync.Map
	pinnedCluster atomic.Uint64
}

// NewClient returns a client, which the caller must close.
func NewClient(config ClientConfig) *Client {
	dialer := newRPCDialer(config)
	client := &Client{config: dialer.config}
	client.dialer.Store(dialer)
	client.PinCluster(cmp.Or(config.Cluster, auth.ReadCluster(config.Token)))
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.Peers = peertable.New(client.ctx, client.sendProbe)
	go func() {
		for wait.Sleep(client.ctx, expiryInterval) {
			client.Peers.RemoveUnused()
			client.removeEndpoints((*endpoint).expireIdle)
		}
	}()
	return client
}

// Close stops the probes and closes the idle connections. Calls in flight finish; later calls fail.
func (c *Client) Close() {
	c.cancel()
	c.removeEndpoints(func(*endpoint) bool { return true })
}

// SetToken makes later calls use token, and its CA, on new connections. Calls in flight finish with the old one.
func (c *Client) SetToken(token string) {
	config := c.config
	config.Token = token
	c.dialer.Store(newRPCDialer(config))
}

// GetContext returns a context that ends when the client is closed.
func (c *Client) GetContext() context.Context { return c.ctx }

func (c *Client) removeEndpoints(shouldRemove func(*endpoint) bool) {
	for address, value := range c.endpoints.Range {
		if target := value.(*endpoint); shouldRemove(target) {
			c.endpoints.CompareAndDelete(address, target)
			target.close()
		}
	}
}

func (c *Client) findEndpoint(address string) *endpoint {
	value, _ := c.endpoints.Load(address)
	target, _ := value.(*endpoint)
	return target
}

func (c *Client) getOrCreateEndpoint(address string) *endpoint {
	if target := c.findEndpoint(address); target != nil {
		return target
	}
	value, _ := c.endpoints.LoadOrStore(address, newEndpoint(c.config.hosts.GetRecord(address)))
	return value.(*endpoint)
}

// Probe checks that a node on address replies within timeout.
func (c *Client) Probe(ctx context.Context, address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.sendProbe(ctx, address)
}

// sendProbe does not count as use of the peer's entry, so the probes of an unused address end when it expires.
func (c *Client) sendProbe(ctx context.Context, address string) error {
	target := c.getOrCreateEndpoint(address)
	call := probeMethod.newCall(Peer{Address: address}, nil, new(struct{}))
	call.entry = c.Peers.GetProbedPeer(address)
	if err := c.sendCall(ctx, target, &call); err != nil {
		return classifyFailure(ctx, probeMethod.Name, address, err)
	}
	call.replyBody.Release()
	return nil
}

// DialStream opens a raw stream to the StreamListener of the node on address.
func (c *Client) DialStream(ctx context.Context, address string) (net.Conn, error) {
	stream, err := c.dialAndNegotiate(ctx, c.config.DialContext, address, func(ctx context.Context, dialed *clientConnection) error {
		_, err := openStreamMethod.callOnConnection(ctx, dialed, &openStreamRequest{Address: address})
		return err
	})
	if err != nil {
		return nil, classifyFailure(ctx, openStreamMethod.Name, address, err)
	}
	return &checkedStream{Conn: stream, security: c.config.Security, credential: stream.credential}, nil
}

// RefreshHost starts a lookup of the host name of address, after a successful reply has shown that another node answers there.
func (c *Client) RefreshHost(address string) { c.getOrCreateEndpoint(address).host.StartLookup() }

// GetIPAddress returns the IP address and the port of the latest connection to address, or the zero value.
func (c *Client) GetIPAddress(address string) netip.AddrPort {
	if target := c.findEndpoint(address); target != nil && target.remoteAddress.Load() != nil {
		if remote, isIP := (*target.remoteAddress.Load()).(interface{ AddrPort() netip.AddrPort }); isIP {
			return remote.AddrPort()
		}
	}
	return netip.AddrPort{}
}

func (c *Client) executeCall(ctx context.Context, call *outgoingCall) error {
	if c.ctx.Err() != nil {
		return errcode.Unavailable.Errorf("call %s on %s: the client is closed", call.methodName, call.peer.Address)
	}
	target := c.getOrCreateEndpoint(call.peer.Address)
	target.wasUsed.Store(true)
	call.entry = c.Peers.GetPeer(call.peer.Address)
	call.entry.StartCall()
	defer call.entry.FinishCall()
	err := c.sendCall(ctx, target, call)
	if err == nil {
		if mayComeFromAnotherNode(call.replyErr) {
			target.host.StartLookup()
		}
		return call.replyErr
	}
	if call.peer.ID != 0 && errors.Is(err, errcode.Unauthorized) {
		// The handshake has failed, so a node of another cluster may have taken the server's address.
		err = errcode.Unreachable.Errorf("call %s on %s: %v", call.methodName, call.peer.Address, err)
	}
	if err = classifyFailure(ctx, call.methodName, call.peer.Address, err); errors.Is(err, errcode.Unreachable) && !call.skipsFailureMark {
		c.Peers.MarkFailed(call.peer.Address)
	}
	return err
}

// mayComeFromAnotherNode reports whether err is a reply that a node gives to a call for another one. The pooled
// connections may then lead to an IP address that their host name no longer has.
func mayComeFromAnotherNode(err error) bool {
	return errors.Is(err, errcode.WrongServer) || errors.Is(err, errcode.NotLeader) || errors.Is(err, errcode.Unavailable)
}

// sendCall returns nil if call received a reply, which may be an error reply.
func (c *Client) sendCall(ctx context.Context, target *endpoint, call *outgoingCall) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if call.isMultiplexed && !target.lacksMultiplexing.Load() && !c.shouldBypassMultiplexer(target, call) {
		if err := c.sendMultiplexed(ctx, target, call); !errors.Is(err, errNoMultiplexing) {
			return err
		}
	}
	return c.sendPooled(ctx, target, call)
}

// sendPooled repeats call once if a connection from the pool fails before the reply starts.
func (c *Client) sendPooled(ctx context.Context, target *endpoint, call *outgoingCall) error {
	acquired, isPooled, err := c.acquireConnection(ctx, target, call)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if isPooled {
		acquired.liveness.WatchAcknowledgement()
	}
	err = target.exchangeFrames(ctx, acquired, call)
	if !isPooled || !call.mayRepeat(ctx, err) {
		return err
	}
	// If the peer restarted or evicted the connection, the rest of the pool has been idle for longer.
	wasUnacknowledged := errors.Is(err, net.ErrClosed)
	if !wasUnacknowledged {
		target.closeIdle()
	}
	dialed, err := c.dialConnection(ctx, call.peer.Address)
	if err != nil {
		return err
	}
	// A fast dial tells a firewall that has lost its state from a partition, which the pool survives.
	// A connection that has outlived this one tells it from packet loss, under which dials are slow.
	if wasUnacknowledged && dialed.connectDuration < tcpsocket.LossCheckInterval && !target.hasSurvivor(acquired.returnTime, startTime) {
		target.closeIdle()
	}
	return target.exchangeFrames(ctx, dialed, call)
}

// classifyFailure gives a class to the error of a call that received no reply.
func classifyFailure(ctx context.Context, methodName, address string, err error) error {
	if local, isLocal := errors.AsType[*sendError](err); isLocal {
		return local.error
	}
	if _, isClassified := errors.AsType[*errcode.Error](err); isClassified {
		return err
	}
	contextErr := ctx.Err()
	// A dial can observe the deadline before the timer of ctx fires.
	if deadline, hasDeadline := ctx.Deadline(); contextErr == nil && hasDeadline && time.Until(deadline) <= 0 {
		contextErr = context.DeadlineExceeded
	}
	if contextErr != nil {
		return fmt.Errorf("%w: %w", errcode.Unavailable.Errorf("call %s on %s", methodName, address), contextErr)
	}
	return errcode.Unreachable.Errorf("call %s on %s: %v", methodName, address, err)
}
