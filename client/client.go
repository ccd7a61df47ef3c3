// Package client is the Go client of bellstore. It talks to the server that stores a photo directly,
// verifies every photo against its ID, and recovers by itself from moved shards and failed servers.
package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/contenttype"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/fallback"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tokensource"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// Config configures a Client.
type Config struct {
	// Endpoints lists the host:port addresses of masters or servers. One that answers is enough.
	Endpoints []string
	// ClusterID is the output of "bellstore master init". The client treats the nodes of other clusters as unreachable.
	// It defaults to the ID in Token. Without either, uploads and listings fail while answering endpoints disagree.
	ClusterID string
	// Token is a bearer token from "bellstore token". A cluster without a key needs none. It names the
	// cluster's CA, so a client with a token uses TLS and sends it only to nodes of that cluster.
	Token string
	// GetToken, if not nil, renews the token in the background, after half of its remaining lifetime. After an
	// error, the client keeps its token and tries again. If Token is empty, New calls GetToken for the first one.
	GetToken func(context.Context) (string, error)
	// MaxTokenRenewalInterval, if positive, is the longest time between calls of GetToken, so that the client
	// follows a key rotation. A changed token replaces the connections.
	MaxTokenRenewalInterval time.Duration
	// TLS, if not nil, verifies the nodes instead of the token's CA. Beyond loopback, a client without a
	// token needs it, with the output of "bellstore ca" in RootCAs.
	TLS *tls.Config
	// InsecureCleartext sends the token, IDs and photos unencrypted to unauthenticated nodes, unless TLS is set.
	// Beyond loopback, the nodes must run with --insecure-cleartext.
	InsecureCleartext bool
	// PeerSite, if not nil, names the other site and a token of it. Reads, and the listing of a volume, go there if this site
	// cannot answer. While the sites are attached, a complete listing needs both.
	PeerSite *Config
	// WaitsForBothSites makes Put return only once 3 servers of each site have synced the photo. It needs PeerSite.
	WaitsForBothSites bool
}

type (
	// Photo is a verified photo, with the fields Content []byte and ContentType string. Its optional
	// method Release makes the memory of Content available to later reads.
	Photo = router.Photo
	// Placement describes where a photo is stored, with the fields Volume, State, ShardIndex, Members and Replicas.
	Placement = router.Placement
	// Member is the holder of one shard, with the fields ShardIndex, Server and Address.
	Member = router.Member
	// Counters totals the requests, hedges, redirects, lookups and map bytes of a client and its clones.
	Counters = router.Counters
)

// Client is safe for concurrent use. Share one in a process: it pools connections and caches placements.
type Client struct {
	reader    fallback.Reader
	transport *transport.Client
	// peerTransport is nil without a peer site.
	peerTransport     *transport.Client
	waitsForBothSites bool
	// original is the client that New returned, which owns transport.
	original *Client
	isClosed atomic.Bool
}

// New returns a client, which the caller must close. It connects on first use.
func New(config Config) (*Client, error) {
	if config.WaitsForBothSites && config.PeerSite == nil {
		return nil, convertError(errcode.InvalidArgument.Errorf("WaitsForBothSites is set, and PeerSite is nil"))
	}
	local, err := openSite(config)
	if err != nil {
		return nil, convertError(err)
	}
	client := &Client{reader: fallback.Reader{Router: router.New(local)}, transport: local.Transport, waitsForBothSites: config.WaitsForBothSites}
	if client.original = client; config.PeerSite != nil {
		peer, err := openSite(*config.PeerSite)
		if err != nil {
			local.Transport.Close()
			return nil, convertError(fmt.Errorf("peer site: %w", err))
		}
		client.reader.Peer, client.peerTransport = fallback.NewPeer(peer), peer.Transport
	}
	return client, nil
}

// openSite returns the configuration of the reader of one cluster. The caller must close its Transport.
func openSite(config Config) (site router.Config, err error) {
	endpoints, err := parseEndpoints(config.Endpoints)
	if err != nil {
		return site, err
	}
	if config.GetToken != nil && strings.TrimSpace(config.Token) == "" {
		if config.Token, err = tokensource.Source(config.GetToken).RequestToken(context.Background()); err != nil {
			return site, err
		}
	}
	var cluster clustermap.ClusterID
	if strings.TrimSpace(config.ClusterID) != "" {
		if err := cluster.UnmarshalText([]byte(config.ClusterID)); err != nil {
			return site, errcode.InvalidArgument.Errorf("%v", err)
		}
	}
	if err := auth.CheckTokenCluster(config.Token, cluster); err != nil {
		return site, err
	}
	security := transport.Security{TLS: config.TLS, InsecureCleartext: config.InsecureCleartext}
	connections := transport.NewClient(transport.ClientConfig{Security: security, Token: config.Token, Cluster: cluster})
	if config.GetToken != nil {
		go tokensource.Source(config.GetToken).RunRenewals(connections, config.Token, config.MaxTokenRenewalInterval)
	}
	return router.Config{Transport: connections, Bootstrap: func() []string { return endpoints }}, nil
}

func parseEndpoints(endpoints []string) ([]string, error) {
	var addresses []string
	for _, endpoint := range endpoints {
		if endpoint = strings.TrimSpace(endpoint); endpoint == "" {
			continue
		}
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" || strings.Contains(endpoint, "/") {
			return nil, errcode.InvalidArgument.Errorf("invalid endpoint %q: expected host:port", endpoint)
		}
		addresses = append(addresses, endpoint)
	}
	if len(addresses) == 0 {
		return nil, errcode.InvalidArgument.Errorf("no endpoint is configured: expected at least one host:port")
	}
	return addresses, nil
}

// Clone returns a client with its own empty placement cache that shares the connections of c, as one
// logical reader of a load generator. It needs no Close, and works until the original is closed.
func (c *Client) Clone() *Client {
	return &Client{reader: fallback.Reader{Router: c.reader.Clone(), Peer: c.reader.Peer}, original: c.original}
}

// Close closes the connections, and makes later calls return ErrClosed. On a clone it does nothing.
func (c *Client) Close() error {
	if c == c.original {
		c.isClosed.Store(true)
		if c.transport.Close(); c.peerTransport != nil {
			c.peerTransport.Close()
		}
	}
	return nil
}

// Put stores content and returns its ID once 3 servers have synced it. An empty contentType is detected
// from content. If ctx has no deadline, the timeout is 2 minutes.
func (c *Client) Put(ctx context.Context, content []byte, contentType string) (ID, error) {
	return c.put(ctx, content, contentType, nil)
}

func (c *Client) put(ctx context.Context, content []byte, contentType string, record func(router.Attempt) error) (ID, error) {
	if c.original.isClosed.Load() {
		return ID{}, ErrClosed
	}
	if contentType = strings.TrimSpace(contentType); contentType == "" {
		contentType = contenttype.Detect(content, "")
	}
	upload := c.reader.UploadRecorded
	if c.original.waitsForBothSites {
		upload = c.reader.UploadToBothSites
	}
	id, err := upload(ctx, content, contentType, record)
	return ID{id}, convertError(err)
}

// Get returns exactly the photo that was stored as id. It retries for about 2 seconds before it returns
// ErrUnavailable. Only ctx limits a transfer that makes progress.
func (c *Client) Get(ctx context.Context, id ID) (*Photo, error) {
	if c.original.isClosed.Load() {
		return nil, ErrClosed
	}
	photo, err := c.reader.Read(ctx, id.value)
	return photo, convertError(err)
}

// Metadata describes a stored photo.
type Metadata struct {
	// Size is the length of the content in bytes.
	Size        int
	ContentType string
}

// GetMetadata is Get without the transfer of the content.
func (c *Client) GetMetadata(ctx context.Context, id ID) (Metadata, error) {
	if c.original.isClosed.Load() {
		return Metadata{}, ErrClosed
	}
	header, err := c.reader.ReadHeader(ctx, id.value)
	return Metadata{Size: int(header.ContentSize), ContentType: header.ContentType}, convertError(err)
}

// Delete returns nil once no later read can return the photo. Repeating it succeeds. After ErrUnavailable
// it may still take effect. If ctx has no deadline, the timeout is 30 seconds.
func (c *Client) Delete(ctx context.Context, id ID) error {
	if c.original.isClosed.Load() {
		return ErrClosed
	}
	return convertError(c.reader.Delete(ctx, id.value))
}

// DeleteBatch returns the result of Delete for each of ids, in their order. The deletes of a volume share their
// requests and their wait, as concurrent calls of Delete do.
func (c *Client) DeleteBatch(ctx context.Context, ids []ID) []error {
	if c.original.isClosed.Load() {
		return slices.Repeat([]error{ErrClosed}, len(ids))
	}
	values := make([]photoid.ID, len(ids))
	for index, id := range ids {
		values[index] = id.value
	}
	errs := c.reader.DeleteBatch(ctx, values)
	for index, err := range errs {
		errs[index] = convertError(err)
	}
	return errs
}

// Locate asks the servers where the photo is stored now. It does not check that the photo exists.
func (c *Client) Locate(ctx context.Context, id ID) (*Placement, error) {
	if c.original.isClosed.Load() {
		return nil, ErrClosed
	}
	placement, err := c.reader.Locate(ctx, id.value)
	return placement, convertError(err)
}

// FetchClusterID returns the ID of the cluster, which the client uses from then on. It fails unless a server answers.
func (c *Client) FetchClusterID(ctx context.Context) (string, error) {
	if c.original.isClosed.Load() {
		return "", ErrClosed
	}
	cluster, err := c.reader.FetchCluster(ctx)
	if err != nil {
		return "", convertError(err)
	}
	return cluster.String(), nil
}

// GetCounters returns the totals of the original client and all its clones.
func (c *Client) GetCounters() Counters { return c.reader.GetCounters() }
