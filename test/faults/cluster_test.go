// Package faults tests that a cluster keeps its promises under faults, and heals without an operator.
package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	shortRepairDelay = 2 * time.Second
	// commandSampleCount is the number of photos that a check reads through the CLI, one process each.
	commandSampleCount    = 8
	requestInterval       = 10 * time.Millisecond
	reconstructionCounter = "bellstore_reconstructions_total"
)

func TestMain(m *testing.M) { harness.Main(m) }

// cluster is a harness.Cluster with access to the disks and the internal protocol of its servers.
type cluster struct {
	*harness.Cluster
	connections *transport.Client
	// listDisks returns the storage of each running server.
	listDisks func() []disk
	// filledVolumes lists the volumes that selectEmptyVolume has returned.
	filledVolumes []clustermap.VolumeID
}

func newCluster(base *harness.Cluster, listDisks func() []disk) *cluster {
	connections := transport.NewClient(transport.ClientConfig{})
	base.T.Cleanup(connections.Close)
	return &cluster{Cluster: base, connections: connections, listDisks: listDisks}
}

// startCluster starts real processes, with one master unless config has more. No reconstructed photo
// is cached, so each degraded read uses the shards.
func startCluster(t *testing.T, config localcluster.Config) *cluster {
	config.MasterCount = cmp.Or(config.MasterCount, 1)
	config.ServerArguments = append(config.ServerArguments, "--reconstruction-cache-size=0")
	return startDefaultCluster(t, config)
}

func listDirectoryArguments(server *localcluster.Node) (paths []string) {
	for index, argument := range server.Argv {
		if argument == "--dir" {
			paths = append(paths, server.Argv[index+1])
		}
	}
	return paths
}

// runCases runs a parallel subtest for each of cases.
func runCases[Case any](t *testing.T, cases map[string]Case, runCase func(*testing.T, Case)) {
	t.Parallel()
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCase(t, testCase)
		})
	}
}

func (c *cluster) listRunningServers() (servers []*localcluster.Node) {
	for _, running := range c.listDisks() {
		servers = append(servers, running.server)
	}
	return servers
}

// listRacks returns the running servers of each rack. A rack holds at most 4 members and 1 replica of a volume.
func (c *cluster) listRacks() map[string][]*localcluster.Node {
	racks := map[string][]*localcluster.Node{}
	for _, server := range c.listRunningServers() {
		racks[server.Rack] = append(racks[server.Rack], server)
	}
	return racks
}

func callLeader[Request, Response any](c *cluster, method transport.Method[Request, Response], request *Request) *Response {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), harness.Timeout)
	defer cancel()
	masters := c.Endpoints()[:max(1, len(c.Masters()))]
	response, err := leaderclient.Call(ctx, leaderclient.New(c.connections, masters), method, request)
	require.NoError(c.T, err)
	return response
}

func (c *cluster) getStatus() *protocol.ClusterStatus {
	return callLeader(c, protocol.GetStatus, &protocol.StatusRequest{MaxVolumeCount: 3})
}

func (c *cluster) listPlacements() []*clustermap.Placement {
	return c.fetchPlacements(protocol.WatchMap, c.getStatus().Leader)
}

func (c *cluster) fetchPlacements(method protocol.MapMethod, address string) []*clustermap.Placement {
	snapshot, _, err := maptransfer.FetchDelta(c.T.Context(), c.connections, method, transport.Peer{Address: address}, clustermap.Cursor{})
	require.NoError(c.T, err)
	return snapshot.Placements
}

func (c *cluster) findLeader() *localcluster.Node {
	address := c.getStatus().Leader
	return c.Masters()[slices.IndexFunc(c.Masters(), func(master *localcluster.Node) bool { return master.Address == address })]
}

// waitForCondition is WaitUntil for a condition with a fixed description.
func (c *cluster) waitForCondition(description string, isMet func() bool) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if isMet() {
			return nil
		}
		return fmt.Errorf("expected that %s", description)
	})
}

// startCommand runs a command in the background. The result waits for it and requires its success.
func (c *cluster) startCommand(arguments ...string) (waitForSuccess func()) {
	var command errgroup.Group
	command.Go(func() error {
		_, err := c.TryCommand(arguments...)
		return err
	})
	return func() {
		c.T.Helper()
		require.NoError(c.T, command.Wait())
	}
}

// startLoad sends requests at a fixed rate. The result stops them and requires that all succeeded.
func (c *cluster) startLoad(interval time.Duration, sendRequest func(index int) error) (stopLoad func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var requests errgroup.Group
	requests.Go(func() error {
		for index := 0; index == 0 || wait.Sleep(ctx, interval); index++ {
			requests.Go(func() error { return sendRequest(index) })
		}
		return nil
	})
	return func() {
		c.T.Helper()
		cancel()
		require.NoError(c.T, requests.Wait())
	}
}

// startReads reads the recorded photos in turn, through a new client and through HTTP on gateway.
func (c *cluster) startReads(gateway *localcluster.Node) (stopReads func()) {
	reader, photos := c.NewClient(c.Endpoints()...), c.ListPhotos()
	return c.startLoad(requestInterval, func(index int) error {
		photo := photos[index%len(photos)]
		return errors.Join(c.CheckClientRead(reader, photo), c.CheckHTTPRead(gateway, photo))
	})
}

func (c *cluster) countReconstructions() float64 {
	return c.SumCounter(reconstructionCounter, c.listRunningServers()...)
}

// wipeServers restarts servers on empty directories.
func (c *cluster) wipeServers(servers ...*localcluster.Node) {
	c.KillNodes(servers...)
	c.Apply(func(server *localcluster.Node) error { return os.RemoveAll(server.Directory) }, servers...)
	c.RestartNodes(servers...)
}

// verifyReads reads every photo through a warm client, a cold client and HTTP.
func (c *cluster) verifyReads() {
	c.T.Helper()
	c.VerifyPhotos(c.listRunningServers()...)
}

// verifyReadsWithout is verifyReads while nodes are stopped.
func (c *cluster) verifyReadsWithout(nodes ...*localcluster.Node) {
	c.T.Helper()
	c.KillNodes(nodes...)
	c.verifyReads()
	c.RestartNodes(nodes...)
}

// verifyReconstruction stops each rack in turn, with no master to repair it, so every sealed photo is reconstructed.
func (c *cluster) verifyReconstruction() {
	c.T.Helper()
	c.KillNodes(c.Masters()...)
	for _, rack := range c.listRacks() {
		c.verifyReadsWithout(rack...)
	}
	c.RestartNodes(c.Masters()...)
}

// verifyRecovery ends every test. The cluster must return to full redundancy and remove its obsolete
// files by itself, and every entry point must give the right answers.
func (c *cluster) verifyRecovery() {
	c.T.Helper()
	c.WaitUntil(c.checkRedundancy)
	c.verifyReads()
	photos := c.ListPhotos()
	var reads errgroup.Group
	for index := range commandSampleCount {
		reads.Go(func() error { return c.checkCommandRead(photos[index*len(photos)/commandSampleCount]) })
	}
	require.NoError(c.T, reads.Wait())
}

// checkCommandRead does not count the start of the process against the read bound.
func (c *cluster) checkCommandRead(photo *harness.Photo) error {
	var result struct {
		Content []byte `json:"content_base64"`
	}
	output, err := c.TryCommand("get", "--json", photo.ID.String())
	if err == nil {
		err = json.Unmarshal([]byte(output), &result)
	} else if strings.Contains(err.Error(), fmt.Sprintf(`"code":%q`, string(errcode.NotFound))) {
		err = client.ErrNotFound
	}
	return photo.CheckRead(func() ([]byte, error) { return result.Content, err })
}
