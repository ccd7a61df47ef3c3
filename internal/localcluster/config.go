package localcluster

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// The size of a cluster whose Config leaves the counts at zero.
const (
	DefaultServerCount = 16
	DefaultMasterCount = 3
	DefaultRackCount   = 4
)

// Config describes a cluster. Binary and Directory are required.
type Config struct {
	// Binary is the path of the bellstore program.
	Binary string
	// Directory holds cluster.json, logs/ and one data directory per node. An existing one is reopened.
	Directory string

	ServerCount int
	MasterCount int
	RackCount   int
	// BasePort is the first of the consecutive ports. Zero selects free ports, and reserves them
	// against the clusters of other processes.
	BasePort int

	// VolumeSize and RepairDelay keep the masters' defaults when zero.
	VolumeSize  int64
	RepairDelay time.Duration
	KeyFile     string
	// TLS is the client configuration of the readiness checks. Set it if the arguments enable TLS.
	TLS *tls.Config

	// MasterArguments and ServerArguments are appended to the command line of each node of that role.
	MasterArguments []string
	ServerArguments []string
	// GetServerArguments, if set, returns further arguments for one server each time it starts. It must
	// not call the cluster.
	GetServerArguments func(*Node) []string
	// Environment holds NAME=value entries, which are added to the environment of this process.
	Environment []string
	// CommandPrefix precedes Binary. It must exec its arguments, as taskset does.
	CommandPrefix []string
	// GetServerPrefix, if set, returns a further such prefix for one server.
	GetServerPrefix func(*Node) []string
}

// normalize applies the defaults, validates the values, and makes the paths absolute so that a node's
// argv runs from any working directory.
func (c *Config) normalize() (err error) {
	c.ServerCount = cmp.Or(c.ServerCount, DefaultServerCount)
	c.MasterCount = cmp.Or(c.MasterCount, DefaultMasterCount)
	c.RackCount = cmp.Or(c.RackCount, DefaultRackCount)
	switch nodeCount := c.MasterCount + c.ServerCount; {
	case c.Directory == "":
		return errors.New("cluster directory must not be empty")
	case c.ServerCount < clustermap.ShardCount:
		return fmt.Errorf("server count is %d: a volume needs at least %d servers", c.ServerCount, clustermap.ShardCount)
	case c.MasterCount < 0 || c.RackCount < 0:
		return fmt.Errorf("master count %d and rack count %d must be positive", c.MasterCount, c.RackCount)
	case c.BasePort < 0 || c.BasePort+nodeCount-1 > math.MaxUint16:
		return fmt.Errorf("%d consecutive ports from base port %d are not within 1-%d", nodeCount, c.BasePort, math.MaxUint16)
	}
	if c.Binary, err = exec.LookPath(c.Binary); err != nil {
		return err
	}
	for _, path := range []*string{&c.Binary, &c.Directory, &c.KeyFile} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	return nil
}

// buildArgv returns the command line of node. The address is an argument of its own, so a reader of
// cluster.json can replace it.
func (c *Config) buildArgv(node *Node, cluster clustermap.ClusterID, masterAddresses []string) []string {
	argv := slices.Concat(c.CommandPrefix, []string{c.Binary, node.Role, "--dir", node.Directory, "--listen", node.Address, "--cluster-id", cluster.String()})
	if c.KeyFile != "" {
		argv = append(argv, "--key-file", c.KeyFile)
	}
	masters := strings.Join(masterAddresses, ",")
	if node.Role == RoleServer {
		if c.GetServerPrefix != nil {
			argv = slices.Concat(c.GetServerPrefix(node), argv)
		}
		if c.GetServerArguments != nil {
			argv = append(argv, c.GetServerArguments(node)...)
		}
		return slices.Concat(argv, []string{"--masters", masters, "--rack", node.Rack}, c.ServerArguments)
	}
	argv = append(argv, "--peers", masters)
	if c.VolumeSize != 0 {
		argv = append(argv, "--volume-size", strconv.FormatInt(c.VolumeSize, 10))
	}
	if c.RepairDelay != 0 {
		argv = append(argv, "--repair-delay", c.RepairDelay.String())
	}
	return append(argv, c.MasterArguments...)
}
