// Package localcluster runs a cluster on one machine, each node as its own process on a loopback port.
package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// The roles of a Node. Each is the name of the command that runs it.
const (
	RoleMaster = "master"
	RoleServer = "server"
)

const (
	descriptionFileName = "cluster.json"
	logDirectoryName    = "logs"
	// maxConcurrentStartCount bounds the processes that are being started or polled at one time.
	maxConcurrentStartCount = 32
)

// Node is one entry of cluster.json. A restart rewrites PID, Address and Argv, and WaitUntilReady
// rewrites ID after a wipe, so do not read those fields concurrently with these calls on the same node.
type Node struct {
	Role      string   `json:"role"`
	ID        string   `json:"id"`
	PID       int      `json:"pid"`
	Address   string   `json:"address"`
	Rack      string   `json:"rack"`
	Directory string   `json:"dir"`
	Argv      []string `json:"argv"`

	// process is the latest process, or nil before the first start. Cluster.mutex guards it.
	process *Process
}

// Name returns the name of the node's data directory and log file, such as "server-03".
func (n *Node) Name() string { return filepath.Base(n.Directory) }

// Cluster is a set of child processes. Its methods are safe for concurrent use on different nodes.
type Cluster struct {
	config        Config
	ports         *portAllocator
	directoryLock io.Closer
	// id is set before the first node starts.
	id clustermap.ClusterID

	mutex   sync.Mutex
	masters []*Node
	servers []*Node
	// isDescribed is set while cluster.json exists: from the first successful upload until Close.
	isDescribed       bool
	isClosed          bool
	peerSiteArguments []string
}

// Start starts every node, and returns once uploads work and cluster.json is written. ctx bounds only
// the start-up. The nodes run until Close, or until this process ends.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := prepareCluster(ctx, config)
	if err != nil {
		return nil, err
	}
	if err = cluster.startProcesses(ctx); err == nil {
		err = cluster.finishStart(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// prepareCluster chooses the cluster ID and the addresses, and starts no process.
func prepareCluster(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		config:        config,
		ports:         newPortAllocator(config.BasePort),
		directoryLock: directoryLock,
	}
	if err := cluster.prepareNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func lockDirectory(path string) (io.Closer, error) {
	if err := os.MkdirAll(filepath.Join(path, logDirectoryName), 0o750); err != nil {
		return nil, err
	}
	return vfs.OS.LockDirectory(path)
}

func (c *Cluster) prepareNodes(ctx context.Context) error {
	// Scripts wait for cluster.json, so the file of a killed run must not signal readiness.
	if err := os.RemoveAll(c.DescriptionPath()); err != nil {
		return err
	}
	for index := range c.config.MasterCount + c.config.ServerCount {
		role := RoleServer
		if index < c.config.MasterCount {
			role = RoleMaster
		}
		if _, err := c.addNode(role, ""); err != nil {
			return err
		}
	}
	return c.prepareMasters(ctx)
}

func (c *Cluster) startProcesses(ctx context.Context) error {
	nodes := c.listNodes()
	if err := parallel.RunUntilError(ctx, nodes, maxConcurrentStartCount, func(_ context.Context, node *Node) error { return c.Restart(node) }); err != nil {
		return err
	}
	ctx, cancel := c.watchProcesses(ctx, nodes...)
	defer cancel()
	return parallel.RunUntilError(ctx, nodes, maxConcurrentStartCount, c.WaitUntilReady)
}

func (c *Cluster) finishStart(ctx context.Context) error {
	if err := c.waitUntilServing(ctx, c.listNodes()); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDescribed = true
	return c.writeDescriptionLocked()
}

// addNode registers a node without starting it. An empty rack assigns servers round-robin.
func (c *Cluster) addNode(role, rack string) (*Node, error) {
	address, err := c.AllocateAddress()
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := &c.masters
	if role == RoleServer {
		nodes = &c.servers
		if rack == "" {
			rack = fmt.Sprintf("rack-%d", len(c.servers)%c.config.RackCount)
		}
	}
	name := fmt.Sprintf("%s-%02d", role, len(*nodes))
	node := &Node{Role: role, ID: name, Address: address, Rack: rack, Directory: filepath.Join(c.config.Directory, name)}
	*nodes = append(*nodes, node)
	return node, nil
}

// AddServer starts a server with an empty directory in rack, and waits until it is ready.
func (c *Cluster) AddServer(ctx context.Context, rack string) (*Node, error) {
	node, err := c.addNode(RoleServer, rack)
	if err != nil {
		return nil, err
	}
	if err := c.Restart(node); err != nil {
		return nil, err
	}
	return node, c.WaitUntilReady(ctx, node)
}

// AllocateAddress returns a free loopback address that no node of this cluster has used.
func (c *Cluster) AllocateAddress() (string, error) { return c.ports.allocateAddress() }

// Masters returns the masters, running or not.
func (c *Cluster) Masters() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.masters)
}

// Servers returns the servers, running or not.
func (c *Cluster) Servers() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.servers)
}

func (c *Cluster) listNodes() []*Node { return append(c.Masters(), c.Servers()...) }

// Endpoints returns the current address of every node, masters first.
func (c *Cluster) Endpoints() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append(listAddresses(c.masters), listAddresses(c.servers)...)
}

func listAddresses(nodes []*Node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}

// FindServer returns the server with the given ID, or nil.
func (c *Cluster) FindServer(id string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, server := range c.servers {
		if server.ID == id {
			return server
		}
	}
	return nil
}

// LogPath returns the file that receives the output of node. It is outside the node's data directory.
func (c *Cluster) LogPath(node *Node) string {
	return filepath.Join(c.config.Directory, logDirectoryName, node.Name()+".log")
}

// DescriptionPath returns the path of cluster.json.
func (c *Cluster) DescriptionPath() string {
	return filepath.Join(c.config.Directory, descriptionFileName)
}

func (c *Cluster) writeDescriptionLocked() error {
	if !c.isDescribed {
		return nil
	}
	encoded, err := json.MarshalIndent(map[string]any{"cluster_id": c.id, "nodes": slices.Concat(c.masters, c.servers)}, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.DescriptionPath(), append(encoded, '\n'), 0o644, renameio.WithTempDir(c.config.Directory))
}

// Close terminates every node and removes cluster.json. The data and the logs remain.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed, c.isDescribed = true, false
	c.mutex.Unlock()
	if wasClosed {
		return nil
	}
	nodes := c.listNodes()
	return errors.Join(parallel.RunAll(nodes, len(nodes), c.Terminate), os.RemoveAll(c.DescriptionPath()), c.ports.releasePorts(), c.directoryLock.Close())
}
