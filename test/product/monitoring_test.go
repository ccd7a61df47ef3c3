package product_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// seriesPattern matches a metric name, and its label selector if that is one equality.
var seriesPattern = regexp.MustCompile(`bellstore_\w+(\{\w+="\w+"\})?`)

func TestMonitoringFilesNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	cluster.RunCommand("status")
	exported := map[string]bool{}
	for _, node := range append(cluster.Masters(), cluster.Servers()[0]) {
		_, body, err := cluster.SendRequest(node, http.MethodGet, "/metrics", nil)
		require.NoError(t, err)
		for _, series := range seriesPattern.FindAllString(string(body), -1) {
			name, _, _ := strings.Cut(series, "{")
			exported[series], exported[name] = true, true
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
