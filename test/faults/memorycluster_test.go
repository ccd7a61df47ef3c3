package faults

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// memoryCluster runs the real master and servers in this process, over TCP. Each server has an
// in-memory file system that can lose power, fill up or hang.
type memoryCluster struct {
	*cluster
	masterConfig master.Config
	stopMaster   func()
	machines     []*machine
}

// machine is one server of a memoryCluster.
type machine struct {
	node       *localcluster.Node
	paths      []string
	fs         *memfs.FS
	network    transport.Network
	stopServer func()
}

func startMemoryCluster(t *testing.T, directoryCount int) *memoryCluster {
	return startCustomMemoryCluster(t, directoryCount, func(*memoryCluster) {})
}

// startCustomMemoryCluster calls configure before any node starts.
func startCustomMemoryCluster(t *testing.T, directoryCount int, configure func(*memoryCluster)) *memoryCluster {
	firstPort, reservation, err := localcluster.ReservePortBlock()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, reservation.Close()) })
	endpoints := make([]string, 1+localcluster.DefaultServerCount)
	for index := range endpoints {
		endpoints[index] = fmt.Sprintf("127.0.0.1:%d", firstPort+index)
	}
	m := &memoryCluster{masterConfig: master.Config{
		Directory: t.TempDir(), Listen: endpoints[0], Logger: newFailureLogger(t),
		VolumeSize: master.DefaultVolumeSize, RepairDelay: master.DefaultRepairDelay, ScrubInterval: master.DefaultScrubInterval,
		GarbageThreshold: master.DefaultGarbageThreshold, MaxGarbageAge: master.DefaultMaxGarbageAge,
	}}
	m.masterConfig.Cluster, err = master.InitializeCluster(m.masterConfig.Directory, m.masterConfig.Logger)
	require.NoError(t, err)
	for range localcluster.DefaultServerCount {
		m.addMachine(t, directoryCount)
	}
	m.cluster = newCluster(harness.Connect(t, endpoints), func() (disks []disk) {
		for _, running := range m.machines {
			disks = append(disks, disk{server: running.node, fs: running.fs, paths: running.paths})
		}
		return disks
	})
	t.Cleanup(func() {
		m.stopMaster()
		stopServers(m.machines...)
	})
	configure(m)
	m.startAllNodes()
	return m
}

// addMachine adds a stopped server at the next port and in the next rack.
func (m *memoryCluster) addMachine(t *testing.T, directoryCount int) *machine {
	index, masterPort := len(m.machines), int(netip.MustParseAddrPort(m.masterConfig.Listen).Port())
	added := &machine{fs: memfs.New(), node: &localcluster.Node{
		Address: fmt.Sprintf("127.0.0.1:%d", masterPort+1+index), Rack: strconv.Itoa(index % localcluster.DefaultRackCount), Directory: fmt.Sprintf("/server-%02d", index),
	}}
	for directoryIndex := range directoryCount {
		added.paths = append(added.paths, fmt.Sprintf("%s/disk-%d", added.node.Directory, directoryIndex))
	}
	// The first open assigns the server's ID.
	directories, err := datadir.Open(added.fs, added.paths, m.masterConfig.Logger)
	require.NoError(t, err)
	require.NoError(t, directories.Close())
	added.node.ID = directories.ServerID().String()
	m.machines = append(m.machines, added)
	return added
}

// newFailureLogger returns a logger whose last messages are shown if the test fails.
func newFailureLogger(t *testing.T) *slog.Logger {
	const maxTailSize = 16 << 10
	file, err := os.Create(filepath.Join(t.TempDir(), "cluster.log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, file.Close())
		if contents, _ := os.ReadFile(file.Name()); t.Failed() {
			t.Logf("end of the log:\n%s", contents[max(0, len(contents)-maxTailSize):])
		}
	})
	return slog.New(slog.NewTextHandler(file, nil))
}

// startNode calls run in the background. The result ends its context and waits for it.
func (m *memoryCluster) startNode(address string, run func(context.Context) error) (stopNode func()) {
	// A child that another test has forked holds a copy of the previous listener until its exec.
	m.WaitUntil(func() error { return localcluster.CheckPortIsFree(int(netip.MustParseAddrPort(address).Port())) })
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		// A node that has lost power cannot shut down cleanly.
		if err := run(ctx); ctx.Err() == nil {
			m.T.Errorf("node exited by itself: %v", err)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (m *memoryCluster) startAllNodes() {
	m.stopMaster = m.startNode(m.masterConfig.Listen, func(ctx context.Context) error { return master.Run(ctx, m.masterConfig) })
	m.startServers(m.machines...)
}

// launchServers does not wait for readiness.
func (m *memoryCluster) launchServers(machines ...*machine) {
	for _, started := range machines {
		config := server.Config{
			FS: started.fs, Directories: started.paths, Listen: started.node.Address, Rack: started.node.Rack, Network: started.network,
			Cluster: m.masterConfig.Cluster, Masters: []string{m.masterConfig.Listen}, Logger: m.masterConfig.Logger.With("node", started.node.Name()),
		}
		started.stopServer = m.startNode(config.Listen, func(ctx context.Context) error { return server.Run(ctx, config) })
	}
}

func (m *memoryCluster) startServers(machines ...*machine) {
	m.launchServers(machines...)
	m.waitForServers(machines...)
}

func (m *memoryCluster) waitForServers(machines ...*machine) {
	for _, started := range machines {
		m.waitForCondition(started.node.Name()+" is ready", func() bool {
			status, _, _ := m.SendRequest(started.node, http.MethodGet, "/readyz", nil)
			return status == http.StatusOK
		})
	}
}

func stopServers(machines ...*machine) {
	var stops sync.WaitGroup
	for _, stopped := range machines {
		stops.Go(stopped.stopServer)
	}
	stops.Wait()
}

func (m *memoryCluster) findMachine(node *localcluster.Node) *machine {
	return m.machines[slices.IndexFunc(m.machines, func(candidate *machine) bool { return candidate.node == node })]
}
