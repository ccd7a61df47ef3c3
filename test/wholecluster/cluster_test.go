package wholecluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

const (
	serverCount, masterCount, rackCount = 16, 3, 4
	clientAddress                       = "client"
	linkBytesPerSecond                  = 1_000_000_000
	defaultRepairDelay                  = 5 * time.Second
	// restartDelay is the time after which a node that has exited by itself starts again, as under systemd.
	restartDelay = time.Second
	// drainDuration exceeds every timeout of a goroutine that outlives its node.
	drainDuration = 2 * time.Hour
)

var dataDirectories = []string{"/disk0", "/disk1"}

// cluster is the real masters, servers and clients on an in-memory network, in one synctest bubble.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	cancel  context.CancelFunc
	logger  *slog.Logger
	network *memnet.Network
	// tasks counts the goroutines that end with ctx.
	tasks       sync.WaitGroup
	random      *rand.Rand
	repairDelay time.Duration
	// backup, which may be nil, and maxGarbageAge apply to the nodes that start later.
	backup        objectstore.Location
	maxGarbageAge time.Duration
	// peer is nil without a second site. It applies to the nodes that start later.
	peer *cluster
	// declaredSet is that of the last declareRecovery.
	declaredSet protocol.MasterSet
	id          clustermap.ClusterID
	// writableVolume and sealedVolume are named after their states in the image.
	writableVolume, sealedVolume clustermap.VolumeID

	connections *transport.Client
	leader      *leaderclient.Client
	reader      *router.Router
	httpClient  *http.Client
	diskHook    atomic.Pointer[diskHook]
	// hasReserves lets the servers create their reserve files, which cost more CPU time than the rest of a start.
	hasReserves atomic.Bool

	// mutex guards the fields below, and those of each node and photo. It is never held while simulated time passes.
	mutex                              sync.Mutex
	masters, servers                   []*node
	clones                             []*node
	machines                           []*memnet.Machine
	photos                             []*photo
	salvagedVolume, acknowledgedVolume clustermap.VolumeID
	violationCount                     int
	hasFlippedBits                     bool
	// volumesWithoutQuorum have exceeded their tolerance by the removal of a clone.
	volumesWithoutQuorum []clustermap.VolumeID
	// recoveryTime is when the cluster was last found with full redundancy.
	recoveryTime time.Time
}

// node is the host of a master or a server.
type node struct {
	name, address, rack string
	// foreignCluster is zero unless the node belongs to a second cluster.
	foreignCluster clustermap.ClusterID
	// hostName defaults to name.
	hostName string
	// fs is nil on a master, whose state is in directory on the real file system.
	fs        *memfs.FS
	directory string
	// original is the server whose disks a clone started with.
	original *node
	// lastID is the latest ID that the disks of a clone or of its original have shown.
	lastID clustermap.ServerID
	// reclaimsID and acceptsMissingDirectories apply to the next start only.
	reclaimsID, acceptsMissingDirectories bool
	// damageCount is the number of times that applyDamage has changed the disks permanently.
	damageCount int
	// unmountedPaths lists the data directories whose contents are at getDetachedPath.
	unmountedPaths []string
	// logDirectory and omittedDirectory are empty, or are no value of --dir. The disk commands name changedDirectory.
	logDirectory, omittedDirectory, changedDirectory string
	faults                                           faultSet

	machine *memnet.Machine
	// cancel is nil unless the node is running. stopped is closed once its process has returned.
	cancel  context.CancelFunc
	stopped chan struct{}
}

// lockedSource makes a rand.Rand safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

func newRandom(seed, stream uint64) *rand.Rand {
	return rand.New(&lockedSource{source: rand.NewPCG(seed, stream)})
}

// newCluster returns nodes with empty disks, none of which is running.
func newCluster(t *testing.T, seed uint64, logger *slog.Logger) *cluster {
	return newClusterOn(t, memnet.New(), "", newRandom(seed, 0), logger)
}

// newClusterOn gives the name of each host namePrefix.
func newClusterOn(t *testing.T, network *memnet.Network, namePrefix string, random *rand.Rand, logger *slog.Logger) *cluster {
	ctx, cancel := context.WithCancel(context.Background())
	c := &cluster{t: t, ctx: ctx, cancel: cancel, logger: logger, network: network, random: random, repairDelay: defaultRepairDelay}
	for index := range masterCount {
		name := fmt.Sprint(namePrefix, "master", index)
		c.masters = append(c.masters, &node{name: name, address: name + ":1", directory: t.TempDir()})
	}
	for index := range serverCount {
		name := fmt.Sprint(namePrefix, "server", index)
		c.servers = append(c.servers, &node{name: name, address: name + ":1", rack: strconv.Itoa(index % rackCount), fs: c.newServerDisks()})
	}
	machine := c.addMachine(namePrefix + clientAddress)
	c.connections = transport.NewClient(transport.ClientConfig{DialContext: machine.Dial})
	c.leader = leaderclient.New(c.connections, listAddresses(c.masters))
	bootstrap := listAddresses(slices.Concat(c.masters, c.servers))
	c.reader = router.New(router.Config{Transport: c.connections, Bootstrap: func() []string { return bootstrap }})
	c.httpClient = &http.Client{Transport: &http.Transport{DialContext: machine.Dial, DisableKeepAlives: true}}
	t.Cleanup(func() {
		c.diskHook.Store(nil)
		c.network.SetPartition(nil)
		cancel()
		c.connections.Close()
		c.runLocked(func() {
			for _, machine := range c.machines {
				machine.Reset()
			}
		})
		c.tasks.Wait()
		time.Sleep(drainDuration)
	})
	return c
}

func listAddresses(nodes []*node) (addresses []string) {
	for _, listed := range nodes {
		addresses = append(addresses, listed.address)
	}
	return addresses
}

func (c *cluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

// addMachine needs c.mutex.
func (c *cluster) addMachine(address string) *memnet.Machine {
	c.machines = append(c.machines, c.network.AddMachine(address, linkBytesPerSecond))
	return c.machines[len(c.machines)-1]
}

func (c *cluster) listNodes() []*node { return slices.Concat(c.masters, c.servers) }

// startNodes starts those of nodes that are not running, and does not wait for their readiness.
func (c *cluster) startNodes(nodes ...*node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, started := range nodes {
		if started.cancel != nil {
			continue
		}
		c.logger.Info("simulation: start", "node", started.name, "address", started.address)
		if started.machine != nil {
			started.machine.Reset()
		}
		ctx, cancel := context.WithCancel(c.ctx)
		previous, stopped := started.stopped, make(chan struct{})
		started.machine, started.cancel, started.stopped = c.addMachine(started.address), cancel, stopped
		run := c.prepareProcess(started)
		c.tasks.Go(func() {
			defer close(stopped)
			// A master shares its directory with its previous process. A server has a copy of its disks.
			if previous != nil && started.directory != "" {
				<-previous
			}
			for isRunning := ctx.Err() == nil; isRunning; isRunning = wait.Sleep(ctx, restartDelay) {
				if err := run(ctx); ctx.Err() == nil {
					c.logger.Info("simulation: node exited", "node", started.name, "error", err)
				}
			}
		})
	}
}

func (c *cluster) prepareProcess(started *node) (run func(context.Context) error) {
	network := transport.Network{OpenListener: started.machine.Listen, DialContext: started.machine.Dial, OpenDatagramSocket: started.machine.OpenDatagramSocket}
	logger, clusterID := c.logger.With("node", started.name), cmp.Or(started.foreignCluster, c.id)
	var peerSite peersite.Config
	if c.peer != nil {
		peerSite = peersite.Config{Endpoints: listAddresses(c.peer.masters), Cluster: c.peer.id, DialContext: started.machine.Dial}
	}
	if started.fs == nil {
		config := master.Config{
			Cluster: clusterID, Directory: started.directory, Listen: started.address, Peers: listAddresses(c.masters), Network: network, Logger: logger,
			VolumeSize: master.DefaultVolumeSize, RepairDelay: c.repairDelay, ScrubInterval: master.DefaultScrubInterval,
			GarbageThreshold: master.DefaultGarbageThreshold, MaxGarbageAge: cmp.Or(c.maxGarbageAge, master.DefaultMaxGarbageAge), UploadPermitDuration: permitDuration,
			Backup: c.backup, PeerSite: peerSite,
		}
		return func(ctx context.Context) error { return master.Run(ctx, config) }
	}
	started.fs.SetHostName(cmp.Or(started.hostName, started.name))
	started.fs.SetHook(func(operation memfs.Operation, path string) error { return c.interceptCall(started, operation, path) })
	config := server.Config{
		Cluster: clusterID, FS: started.fs, Directories: started.listConfiguredDirectories(), LogDirectory: started.logDirectory,
		Listen: started.address, Rack: started.rack, Masters: listAddresses(c.masters),
		ReconstructionCacheSize: server.DefaultReconstructionCacheSize, Network: network, Logger: logger, ReclaimsID: started.reclaimsID,
		AcceptsMissingDirectories: started.acceptsMissingDirectories, Backup: c.backup, PeerSite: peerSite,
	}
	started.reclaimsID, started.acceptsMissingDirectories = false, false
	return func(ctx context.Context) error { return server.Run(ctx, config) }
}

// stopMode is the way in which a process ends.
type stopMode string

const (
	// shutDown lets the process drain its requests.
	shutDown stopMode = "shutdown"
	// kill keeps the page cache and closes the connections.
	kill stopMode = "kill"
	// cutPower drops all unsynced writes, and leaves the connections unresponsive.
	cutPower stopMode = "power-loss"
	// cutPowerTorn is cutPower, but keeps a random part of the unsynced sectors.
	cutPowerTorn stopMode = "torn-power-loss"
)

// stopNodes stops all of nodes at one instant. Only shutDown waits, so a disk hook may use the other modes.
// A master's files are real, and it keeps every write in each mode.
func (c *cluster) stopNodes(mode stopMode, nodes ...*node) {
	c.markFaults(unavailable, nodes...)
	if mode == shutDown {
		c.cancelAndWait(nodes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stopped := range nodes {
		c.logger.Info("simulation: stop", "node", stopped.name, "mode", mode)
		if stopped.machine.Pause(); mode == kill || mode == shutDown {
			stopped.machine.Reset()
		}
	}
	for _, stopped := range nodes {
		if stopped.fs != nil {
			stopped.fs.SetHook(nil)
			stopped.fs = c.copySurvivingState(stopped.fs, mode)
		}
	}
	for _, stopped := range nodes {
		if stopped.cancel != nil {
			stopped.cancel()
			stopped.cancel = nil
		}
	}
}

func (c *cluster) copySurvivingState(fs *memfs.FS, mode stopMode) *memfs.FS {
	switch mode {
	case cutPower:
		return fs.Crash()
	case cutPowerTorn:
		return fs.CrashTorn(c.random.Uint64())
	default:
		return fs.Clone()
	}
}

func (c *cluster) cancelAndWait(nodes []*node) {
	var channels []chan struct{}
	c.runLocked(func() {
		for _, stopped := range nodes {
			if stopped.cancel != nil {
				stopped.cancel()
			}
			channels = append(channels, stopped.stopped)
		}
	})
	for _, stopped := range channels {
		<-stopped
	}
}

func (c *cluster) restartNodes(mode stopMode, nodes ...*node) {
	c.stopNodes(mode, nodes...)
	c.startNodes(nodes...)
}
