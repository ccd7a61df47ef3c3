package sites

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var smallSite = localcluster.Config{ServerCount: 14, MasterCount: 1, VolumeSize: 64 << 20}

// startLocalSites runs "cluster up" until stop is called.
func startLocalSites(t *testing.T, directory string, arguments ...string) (sites [2]*harness.Cluster, stop func()) {
	command := exec.Command(harness.Binary, append([]string{"cluster", "up", "--dir", directory}, arguments...)...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	for index := range sites {
		var description struct{ Nodes []localcluster.Node }
		require.Eventually(t, func() bool {
			contents, _ := os.ReadFile(filepath.Join(directory, "site-"+strconv.Itoa(index), "cluster.json"))
			return json.Unmarshal(contents, &description) == nil
		}, harness.Timeout, 50*time.Millisecond)
		sites[index] = harness.Connect(t, []string{description.Nodes[0].Address})
	}
	return sites, func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	}
}

func TestClusterUpStartsAndReopensTwoSites(t *testing.T) {
	t.Parallel()
	basePort := reservePortBlocks(t)
	directory := t.TempDir()
	sites, stop := startLocalSites(t, directory, "--sites", "2", "--servers", "14", "--masters", "1", "--base-port", strconv.Itoa(basePort))
	photos := append(sites[0].UploadPhotos(2), sites[1].UploadPhotos(2)...)
	waitForLocalCopies(sites[0], photos...)
	waitForLocalCopies(sites[1], photos...)
	sites[1].DeletePhotos(photos[0])
	assert.Regexp(t, `Peer site +\w+: attached\nInbound lag`, sites[0].RunCommand("status"))
	stop()

	sites, stop = startLocalSites(t, directory)
	defer stop()
	requireLocalReads(sites[0], photos...)
	requireLocalReads(sites[1], photos...)
}

// reservePortBlocks returns a base port that is reserved for both sites.
func reservePortBlocks(t *testing.T) int {
	const sitePortOffset = 100
	for {
		basePort, reservation, err := localcluster.ReservePortBlock()
		require.NoError(t, err)
		t.Cleanup(func() { _ = reservation.Close() })
		if second, err := localcluster.ReservePortBlockOf(basePort + sitePortOffset); err == nil {
			t.Cleanup(func() { _ = second.Close() })
			return basePort
		}
	}
}

func requireExportedMetrics(t *testing.T, site *harness.Cluster) {
	_, exported, err := site.SendRequest(site.Masters()[0], http.MethodGet, "/metrics", nil)
	require.NoError(t, err)
	for _, name := range []string{"prometheus/site-alerts.yml", "grafana/sites.json"} {
		contents, err := os.ReadFile(filepath.Join("../../deploy", name))
		require.NoError(t, err)
		metrics := regexp.MustCompile(`bellstore_\w+`).FindAllString(string(contents), -1)
		require.NotEmpty(t, metrics)
		for _, metric := range metrics {
			assert.Contains(t, string(exported), "\n"+metric+" ", name)
		}
	}
}
