// Package operations tests the procedures of docs/operations.md on real processes.
package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startFilledCluster returns a cluster with sealed photos, of which the last 10 are deleted.
func startFilledCluster(t *testing.T, config localcluster.Config) (*harness.Cluster, []*harness.Photo) {
	cluster, photos := harness.StartSealed(t, config, 100)
	cluster.DeletePhotos(photos[90:]...)
	return cluster, photos
}

// getStatus ignores the exit status of the command, which repeats the health.
func getStatus(cluster *harness.Cluster) (status protocol.ClusterStatus) {
	cluster.T.Helper()
	cluster.WaitUntil(func() error {
		if output, err := cluster.TryCommand("status", "--json", "--limit", "1000"); json.Unmarshal([]byte(output), &status) != nil {
			return fmt.Errorf("status printed %q: %w", output, err)
		}
		return nil
	})
	return status
}

// waitForSuccess repeats a command until its exit status is 0.
func waitForSuccess(cluster *harness.Cluster, arguments ...string) {
	cluster.T.Helper()
	cluster.WaitUntil(func() error {
		if output, err := cluster.TryCommand(arguments...); err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return nil
	})
}

// waitForFullRedundancy waits until status reports no fault but the masters that the test has stopped.
func waitForFullRedundancy(cluster *harness.Cluster) {
	cluster.T.Helper()
	stoppedCount := len(slices.DeleteFunc(cluster.Masters(), cluster.IsRunning))
	if stoppedCount == 0 {
		waitForSuccess(cluster, "status")
		return
	}
	cluster.WaitUntil(func() error {
		output, _ := cluster.TryCommand("status") // The exit status is 3.
		if !strings.HasPrefix(output, fmt.Sprintf("DEGRADED: all data has full redundancy, but the leader cannot reach %d master", stoppedCount)) {
			return fmt.Errorf("status printed %q", output)
		}
		return nil
	})
}

// verifyFullService checks that the cluster is healthy, takes uploads, deletes and seals, and has every photo.
func verifyFullService(cluster *harness.Cluster) {
	cluster.T.Helper()
	waitForFullRedundancy(cluster)
	cluster.DeletePhotos(cluster.UploadPhotos(4)[0])
	cluster.SealAll()
	cluster.VerifyPhotos(cluster.Servers()...)
}

// listVolumeFiles returns the shard and log files of a volume on servers.
func listVolumeFiles(t *testing.T, volume string, servers ...*localcluster.Node) (paths []string) {
	for _, server := range servers {
		for _, directory := range []string{"shards", "replicas"} {
			matches, err := filepath.Glob(filepath.Join(server.Directory, directory, volume+"*"))
			require.NoError(t, err)
			paths = append(paths, slices.DeleteFunc(matches, func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") })...)
		}
	}
	return paths
}

// runUnderLoad calls procedure during reads, uploads and deletes through the Go client, none of which may fail.
func runUnderLoad(cluster *harness.Cluster, procedure func()) {
	cluster.T.Helper()
	choosePhoto := func() *harness.Photo {
		photos := cluster.ListPhotos()
		return photos[rand.N(len(photos))]
	}
	ctx, cancel := context.WithCancel(cluster.T.Context())
	var workers errgroup.Group
	startWorkers := func(count int, interval time.Duration, sendRequest func() error) {
		for range count {
			workers.Go(func() error {
				for {
					if err := sendRequest(); err != nil || !wait.Sleep(ctx, interval) {
						return err
					}
				}
			})
		}
	}
	startWorkers(4, 10*time.Millisecond, func() error { return cluster.CheckClientRead(cluster.Client, choosePhoto()) })
	startWorkers(2, 200*time.Millisecond, func() error { return cluster.TryDelete(choosePhoto()) })
	startWorkers(2, 20*time.Millisecond, func() error {
		_, err := cluster.TryUpload(20_000)
		return err
	})
	defer func() {
		cancel()
		require.NoError(cluster.T, workers.Wait())
	}()
	procedure()
}
