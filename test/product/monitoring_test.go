package product_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// seriesPattern matches a metric name, and its label selector if that is one equality.
var seriesPattern = regexp.MustCompile(`bellstore_\w+(\{\w+="\w+"\})?`)

// roleSeriesPattern has the parts of a disk's series without its path.
var roleSeriesPattern = regexp.MustCompile(`(bellstore_\w+\{)path="[^"]*",(role="\w+"\})`)

func TestMonitoringFilesNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, MasterArguments: []string{"--backup-url=file://" + t.TempDir()},
		GetServerArguments: func(server *localcluster.Node) []string { return []string{"--log-dir", server.Directory + "-log"} }})
	_, _ = cluster.TryCommand("status") // It waits for a settled leader, and fails for the uninitialized backup.
	exported := map[string]bool{}
	for _, node := range append(cluster.Masters(), cluster.Servers()[0]) {
		_, body, err := cluster.SendRequest(node, http.MethodGet, "/metrics", nil)
		require.NoError(t, err)
		for _, series := range seriesPattern.FindAllString(string(body), -1) {
			name, _, _ := strings.Cut(series, "{")
			exported[series], exported[name] = true, true
		}
		for _, match := range roleSeriesPattern.FindAllStringSubmatch(string(body), -1) {
			exported[match[1]+match[2]] = true
		}
	}
	for _, path := range []string{"deploy/prometheus/alerts.yml", "deploy/grafana/bellstore.json"} {
		usedSeries := seriesPattern.FindAllString(strings.ReplaceAll(readText(t, repositoryRoot, path), `\"`, `"`), -1)
		assert.NotEmpty(t, usedSeries, path)
		for _, series := range usedSeries {
			assert.True(t, exported[series], "%s names %s, which no node exports", path, series)
		}
	}
}

func TestAlertOnMissingPhotosCountsADegradedVolume(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: clustermap.ShardCount})
	photo := cluster.UploadPhotos(1)[0]
	placement := cluster.Locate(photo)
	servers := cluster.Servers()
	cluster.KillNodes(servers...)
	// Two replicas lose their logs, and the third stays down.
	for _, server := range servers {
		paths, err := filepath.Glob(filepath.Join(server.Directory, string(datadir.Replicas), placement.Volume+"*"))
		require.NoError(t, err)
		if len(paths) > 0 && server.Address != placement.Replicas[0] {
			require.NoError(t, os.Remove(paths[0]))
		}
	}
	cluster.RestartNodes(slices.DeleteFunc(slices.Clone(servers), func(server *localcluster.Node) bool { return server.Address == placement.Replicas[0] })...)

	_, rule, _ := strings.Cut(readText(t, repositoryRoot, "deploy/prometheus/alerts.yml"), "alert: BellstoreVolumesIncomplete")
	expected := regexp.MustCompile(`(?m)^` + seriesPattern.FindString(rule) + ` [1-9]`)
	cluster.WaitUntil(func() error {
		if _, body, err := cluster.SendRequest(cluster.Masters()[0], http.MethodGet, "/metrics", nil); !expected.Match(body) {
			return errors.Join(err, fmt.Errorf("no metric matches %s", expected))
		}
		return nil
	})
}
