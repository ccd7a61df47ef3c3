package harness

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const (
	// Timeout bounds every wait that no promise bounds.
	Timeout = 2 * time.Minute
	// ReadBound is the promised duration of a read while 10 shards are reachable.
	ReadBound = 2 * time.Second

	pollInterval     = 50 * time.Millisecond
	logTailLineCount = 8
)

// Cluster is a running cluster with a record of its acknowledged uploads and deletes. Methods that
// return no error fail the test, so they must run on its goroutine.
type Cluster struct {
	*localcluster.Cluster
	T testing.TB
	// Client keeps its route cache for the whole test.
	Client *client.Client
	// Token is an admin token, or empty if the cluster has no key.
	Token string

	config     localcluster.Config
	httpClient *http.Client
	// externalEndpoints are those of nodes that the test runs itself.
	externalEndpoints []string
	mutex             sync.Mutex
	photos            []*Photo
}

// Start starts a cluster that runs until the test ends. It fills in the binary and the directory.
func Start(t testing.TB, config localcluster.Config) *Cluster {
	t.Helper()
	config.Binary, config.Directory = cmp.Or(config.Binary, Binary), cmp.Or(config.Directory, t.TempDir())
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	processes, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	return adoptCluster(ctx, t, processes, config)
}

func adoptCluster(ctx context.Context, t testing.TB, processes *localcluster.Cluster, config localcluster.Config) *Cluster {
	t.Helper()
	var err error
	cluster := &Cluster{Cluster: processes, T: t, config: config}
	t.Cleanup(cluster.stop)
	cluster.httpClient = &http.Client{Timeout: Timeout, Transport: &http.Transport{TLSClientConfig: config.TLS}}
	cluster.Token, err = processes.IssueToken(ctx, "admin")
	require.NoError(t, err)
	cluster.Client = cluster.NewClient(processes.Endpoints()...)
	return cluster
}

// StartSealed starts a cluster with photoCount sealed photos, and runs the test in parallel with others.
func StartSealed(t *testing.T, config localcluster.Config, photoCount int) (*Cluster, []*Photo) {
	t.Parallel()
	cluster := Start(t, config)
	photos := cluster.UploadPhotos(photoCount)
	cluster.SealAll()
	return cluster, photos
}

// Connect returns a Cluster for nodes that the test runs itself. It has no processes to control.
func Connect(t testing.TB, endpoints []string) *Cluster {
	t.Helper()
	cluster := &Cluster{
		Cluster: &localcluster.Cluster{}, T: t, config: localcluster.Config{Binary: Binary},
		httpClient: &http.Client{Timeout: Timeout, Transport: &http.Transport{}}, externalEndpoints: endpoints,
	}
	t.Cleanup(cluster.httpClient.CloseIdleConnections)
	cluster.Client = cluster.NewClient(endpoints...)
	return cluster
}

// Endpoints returns the current address of every node, masters first.
func (c *Cluster) Endpoints() []string { return append(c.Cluster.Endpoints(), c.externalEndpoints...) }

func (c *Cluster) stop() {
	if c.T.Failed() {
		for _, node := range append(c.Masters(), c.Servers()...) {
			contents, _ := os.ReadFile(c.LogPath(node))
			lines := strings.SplitAfter(string(contents), "\n")
			c.T.Logf("log of %s:\n%s", node.Name(), strings.Join(lines[max(0, len(lines)-logTailLineCount):], ""))
		}
	}
	c.httpClient.CloseIdleConnections()
	assert.NoError(c.T, c.Close())
}

// NewClient returns a client with an empty cache and no connections.
func (c *Cluster) NewClient(endpoints ...string) *client.Client {
	c.T.Helper()
	created, err := client.New(client.Config{Endpoints: endpoints, Token: c.Token, TLS: c.config.TLS})
	require.NoError(c.T, err)
	c.T.Cleanup(func() { assert.NoError(c.T, created.Close()) })
	return created
}

// TryCommand runs a client command against the cluster and returns its standard output.
func (c *Cluster) TryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.T.Context(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.config.Binary, arguments...)
	command.Env = append(os.Environ(), "BELLSTORE_ENDPOINTS="+strings.Join(c.Endpoints(), ","), "BELLSTORE_TOKEN="+c.Token)
	command.Env = append(command.Env, c.config.Environment...)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("bellstore %s: %w: %s", strings.Join(arguments, " "), err, &standardError)
	}
	return string(output), err
}

// RunCommand is TryCommand for a command that must succeed.
func (c *Cluster) RunCommand(arguments ...string) string {
	c.T.Helper()
	output, err := c.TryCommand(arguments...)
	require.NoError(c.T, err, output)
	return output
}

// Apply applies an action, such as c.Kill or c.Pause, to each node.
func (c *Cluster) Apply(action func(*localcluster.Node) error, nodes ...*localcluster.Node) {
	c.T.Helper()
	for _, node := range nodes {
		require.NoError(c.T, action(node), node.Name())
	}
}

// KillNodes kills the nodes together, so that no repair runs between two of the kills.
func (c *Cluster) KillNodes(nodes ...*localcluster.Node) {
	c.T.Helper()
	require.NoError(c.T, c.KillAll(nodes...))
}

// RestartNodes restarts the nodes together and waits until they are ready.
func (c *Cluster) RestartNodes(nodes ...*localcluster.Node) {
	c.T.Helper()
	c.Apply(c.Restart, nodes...)
	c.WaitForNodes(nodes...)
}

// WaitForNodes waits until the nodes are ready.
func (c *Cluster) WaitForNodes(nodes ...*localcluster.Node) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), Timeout)
	defer cancel()
	c.Apply(func(node *localcluster.Node) error { return c.WaitUntilReady(ctx, node) }, nodes...)
}

// WaitUntil polls check until it returns nil, and fails with its last error after Timeout.
func (c *Cluster) WaitUntil(check func() error) {
	c.T.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		require.True(c.T, time.Now().Before(deadline), "timeout after %s: %v", Timeout, err)
		time.Sleep(pollInterval)
	}
}

// SnapshotDisk copies the data directory of a stopped node. The returned function kills the node and
// restores the copy.
func (c *Cluster) SnapshotDisk(node *localcluster.Node) (restore func()) {
	c.T.Helper()
	snapshot := c.T.TempDir()
	require.NoError(c.T, os.CopyFS(snapshot, os.DirFS(node.Directory)))
	return func() {
		c.Apply(c.Kill, node)
		require.NoError(c.T, os.RemoveAll(node.Directory))
		require.NoError(c.T, os.CopyFS(node.Directory, os.DirFS(snapshot)))
	}
}
