// Package seaweed runs a SeaweedFS cluster on loopback ports, as the peer of a comparison.
package seaweed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/bench/httpstore"
	"github.com/bellhaven-photos/bellstore/internal/bench/poll"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const (
	collection = "bench"
	// replication puts the 3 replicas of a volume in 3 racks.
	replication = "020"
	// maxProcessMemory is a hard limit: a server buffers without bound while a peer does not answer.
	maxProcessMemory = 3 << 30
)

// environment is the tuning with which SeaweedFS reads coded volumes fastest, and a soft memory limit.
var environment = []string{"GOGC=800", "GOMAXPROCS=2", "GOMEMLIMIT=1GiB"}

// Config describes a cluster.
type Config struct {
	Binary, Directory      string
	ServerCount, RackCount int
	// VolumeCount is the number of volumes that take uploads at one time.
	VolumeCount int
	// BasePort is the master's port. The servers use the following ones, and gRPC is at GRPCPortOffset above each.
	BasePort int
}

type node struct {
	port      int
	rack      string
	directory string
	// process is nil while the node is stopped.
	process *localcluster.Process
}

func (n *node) getAddress() string { return fmt.Sprintf("127.0.0.1:%d", n.port) }

// Cluster is one master and its volume servers. It implements traffic.Store. Only the methods of that
// interface may run concurrently with KillServers and RestoreServers.
type Cluster struct {
	config  Config
	http    *httpstore.Client
	master  *node
	servers []*node
	// holders caches the master's lookups. It maps a clustermap.VolumeID to a []string of addresses.
	holders sync.Map
}

// GetVersion returns the version number of the weed program.
func GetVersion(ctx context.Context, binary string) (string, error) {
	output, err := exec.CommandContext(ctx, binary, "version").Output()
	if err != nil {
		return "", fmt.Errorf("run %s version: %w", binary, err)
	}
	fields := strings.Fields(string(output))
	if len(fields) < 3 || fields[0] != "version" {
		return "", fmt.Errorf("%s version printed %q, expected \"version SIZE NUMBER ...\"", binary, output)
	}
	return fields[2], nil
}

// Start returns once uploads work.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config, http: httpstore.NewClient(httpstore.Config{})}
	c.master = &node{port: config.BasePort, directory: filepath.Join(config.Directory, "master")}
	for index := range config.ServerCount {
		directory := filepath.Join(config.Directory, fmt.Sprintf("server-%02d", index))
		c.servers = append(c.servers, &node{port: config.BasePort + 1 + index, rack: fmt.Sprintf("rack-%d", index%config.RackCount), directory: directory})
	}
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	err := c.startNode(c.master, "master", "-mdir="+c.master.directory, "-peers=none", "-telemetry=false", "-defaultReplication="+replication)
	if err != nil {
		return err
	}
	// A server that finds no master waits several seconds before it tries again.
	if err := c.waitForTopology(ctx); err != nil {
		return err
	}
	if err := c.startServers(ctx); err != nil {
		return err
	}
	return c.growVolumes(ctx)
}

func (c *Cluster) startServers(ctx context.Context) error {
	for _, server := range c.servers {
		if server.process != nil {
			continue
		}
		if err := c.startNode(server, "volume", "-dir="+server.directory, "-master="+c.master.getAddress(), "-rack="+server.rack, "-max=1000"); err != nil {
			return err
		}
	}
	return c.waitForTopology(ctx)
}

func (c *Cluster) startNode(n *node, command string, flags ...string) error {
	if err := errors.Join(localcluster.CheckPortIsFree(n.port), localcluster.CheckPortIsFree(n.port+GRPCPortOffset)); err != nil {
		return fmt.Errorf("port %d or %d is not available: %w", n.port, n.port+GRPCPortOffset, err)
	}
	if err := os.MkdirAll(n.directory, 0o750); err != nil {
		return err
	}
	argv := append([]string{c.config.Binary, "-logtostderr", command, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprintf("-port=%d", n.port)}, flags...)
	process, err := localcluster.StartProcess(argv, environment, n.directory+".log")
	if err != nil {
		return err
	}
	n.process = process
	return unix.Prlimit(process.PID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: maxProcessMemory, Max: maxProcessMemory}, nil)
}

func (c *Cluster) callMaster(ctx context.Context, path string, result any) error {
	return c.http.Call(ctx, httpstore.Request{Method: http.MethodGet, Addresses: []string{c.master.getAddress()}, Path: path}, result)
}

// waitForTopology returns once the master lists as many servers as are running.
func (c *Cluster) waitForTopology(ctx context.Context) error {
	return poll.WaitUntil(ctx, time.Minute, func() error {
		var status struct {
			Topology struct {
				DataCenters []struct {
					Racks []struct{ DataNodes []struct{} }
				}
			}
		}
		if err := c.callMaster(ctx, "/dir/status", &status); err != nil {
			return err
		}
		listedCount := 0
		for _, dataCenter := range status.Topology.DataCenters {
			for _, rack := range dataCenter.Racks {
				listedCount += len(rack.DataNodes)
			}
		}
		if runningCount := len(c.listRunningServers()); listedCount != runningCount {
			return fmt.Errorf("the master lists %d servers, expected %d", listedCount, runningCount)
		}
		return nil
	})
}

func (c *Cluster) growVolumes(ctx context.Context) error {
	return c.callMaster(ctx, fmt.Sprintf("/vol/grow?collection=%s&count=%d", collection, c.config.VolumeCount), nil)
}

func (c *Cluster) listRunningServers() []*node {
	return slices.DeleteFunc(slices.Clone(c.servers), func(server *node) bool { return server.process == nil })
}

// ListPIDs returns the process ID of each running node.
func (c *Cluster) ListPIDs() (pids []int) {
	for _, n := range append(c.listRunningServers(), c.master) {
		pids = append(pids, n.process.PID())
	}
	return pids
}

// KillServers kills the servers with the given indexes, and returns the paths of their shard files.
func (c *Cluster) KillServers(indexes []int) (shardPaths []string, err error) {
	for _, index := range indexes {
		err = errors.Join(err, killNodes(c.servers[index]))
		for _, shard := range listShards(c.servers[index]) {
			shardPaths = append(shardPaths, shard.path)
		}
	}
	return shardPaths, err
}

func killNodes(nodes ...*node) (err error) {
	for _, n := range nodes {
		if n.process != nil {
			err = errors.Join(err, n.process.Kill())
			n.process = nil
		}
	}
	return err
}

// RestoreServers restarts the killed servers and spreads the shards evenly again. It then restarts all
// servers: they cache shard locations for minutes, and stale ones would slow the next measurement.
func (c *Cluster) RestoreServers(ctx context.Context) error {
	if err := c.startServers(ctx); err != nil {
		return err
	}
	if err := errors.Join(c.balanceShards(ctx), killNodes(c.servers...), c.waitForTopology(ctx)); err != nil {
		return err
	}
	return c.startServers(ctx)
}

// Close kills every node.
func (c *Cluster) Close() error {
	c.http.Close()
	return errors.Join(killNodes(c.servers...), killNodes(c.master))
}
