// Package target connects the load generator to a bellstore cluster: its photos, operations and metrics.
package target

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/httpstore"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	statusTimeout = 15 * time.Second
	// readFailoverTimeout lets an HTTP read pass over 4 unresponsive servers within the promised 2 s.
	readFailoverTimeout = 450 * time.Millisecond
)

// Connection holds the clients of one cluster.
type Connection struct {
	// Photos is the Go client of which each logical reader is a clone.
	Photos *client.Client

	config    client.Config
	transport *transport.Client
	leader    *leaderclient.Client
	http      *httpstore.Client
	addresses atomic.Pointer[nodeAddresses]
}

// nodeAddresses are the destinations of HTTP requests and of metrics scrapes.
type nodeAddresses struct{ servers, masters []string }

// Connect returns a connection that presumes that every endpoint is a server, until DiscoverNodes or
// SetNodes is called.
func Connect(config client.Config) (*Connection, error) {
	photos, err := client.New(config)
	if err != nil {
		return nil, err
	}
	transportConfig := transport.ClientConfig{Security: transport.Security{TLS: config.TLS, InsecureCleartext: config.InsecureCleartext}, Token: config.Token}
	c := &Connection{
		Photos:    photos,
		config:    config,
		transport: transport.NewClient(transportConfig),
		http: httpstore.NewClient(httpstore.Config{
			Token: config.Token, DialContext: transport.NewDialer(transportConfig).DialContext, ReadFailoverTimeout: readFailoverTimeout,
		}),
	}
	c.leader = leaderclient.New(c.transport, config.Endpoints)
	c.addresses.Store(&nodeAddresses{servers: config.Endpoints})
	return c, nil
}

// ConnectLocal connects to a cluster of child processes.
func ConnectLocal(ctx context.Context, cluster *localcluster.Cluster) (*Connection, error) {
	token, err := cluster.IssueToken(ctx, "admin")
	if err != nil {
		return nil, err
	}
	c, err := Connect(client.Config{Endpoints: cluster.Endpoints(), Token: token})
	if err == nil {
		c.SetNodes(cluster)
	}
	return c, err
}

// newReader returns a client that works until c is closed.
func (c *Connection) newReader(isIndependent bool) *client.Client {
	if !isIndependent {
		return c.Photos.Clone()
	}
	// A client without a cluster ID dials all its endpoints, so it gets those of a deployment.
	config := c.config
	if masters := c.addresses.Load().masters; len(masters) > 0 {
		config.Endpoints = masters
	}
	// Connect has validated the configuration.
	reader, _ := client.New(config)
	context.AfterFunc(c.transport.GetContext(), func() { _ = reader.Close() })
	return reader
}

// Close closes every client.
func (c *Connection) Close() error {
	c.http.Close()
	c.transport.Close()
	return c.Photos.Close()
}

// SetNodes takes the node addresses from cluster. The Go clients do not learn of them.
func (c *Connection) SetNodes(cluster *localcluster.Cluster) {
	endpoints, masterCount := cluster.Endpoints(), len(cluster.Masters())
	c.addresses.Store(&nodeAddresses{servers: endpoints[masterCount:], masters: endpoints[:masterCount]})
}

// DiscoverNodes takes the node addresses from the leader, which needs the admin scope.
func (c *Connection) DiscoverNodes(ctx context.Context) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("list the nodes of the cluster: %w", err)
	}
	addresses := &nodeAddresses{masters: status.Masters}
	for _, server := range status.Servers {
		addresses.servers = append(addresses.servers, server.Address)
	}
	c.addresses.Store(addresses)
	return nil
}

// GetStatus returns the leader's view of the cluster. It lists no volume, and at most one running task.
func (c *Connection) GetStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return leaderclient.Call(ctx, c.leader, protocol.GetStatus, &protocol.StatusRequest{MaxTaskCount: 1})
}

// SealVolumes seals every volume that has photos, and waits until their replicas are dropped.
func (c *Connection) SealVolumes(ctx context.Context) error {
	return c.runOperation(ctx, protocol.Operation{Kind: protocol.OperationSeal, All: true})
}

// CompactVolumes rewrites every sealed volume that has deleted photos.
func (c *Connection) CompactVolumes(ctx context.Context) error {
	return c.runOperation(ctx, protocol.Operation{Kind: protocol.OperationCompact, All: true})
}

// ScrubVolumes verifies every volume.
func (c *Connection) ScrubVolumes(ctx context.Context) error {
	return c.runOperation(ctx, protocol.Operation{Kind: protocol.OperationScrub, All: true})
}

// MoveShards moves a fraction of all shards, and waits until their sources are dropped.
func (c *Connection) MoveShards(ctx context.Context, fraction float64) error {
	return c.runOperation(ctx, protocol.Operation{Kind: protocol.OperationRebalance, Fraction: fraction})
}

func (c *Connection) runOperation(ctx context.Context, request protocol.Operation) error {
	_, err := leaderclient.RunOperation(ctx, c.leader, &request, nil)
	return err
}
