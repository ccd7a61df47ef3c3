package faults

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// startClone starts a server on a copy of the disk of original and on a new address, and waits until it is ready.
func (c *cluster) startClone(t *testing.T, original *localcluster.Node) (*localcluster.Node, *localcluster.Process) {
	clone := &localcluster.Node{Directory: filepath.Join(t.TempDir(), "clone")}
	require.NoError(t, os.CopyFS(clone.Directory, os.DirFS(original.Directory)))
	clone.Address, _ = c.AllocateAddress()
	argv := slices.Clone(original.Argv)
	argv[slices.Index(argv, original.Directory)], argv[slices.Index(argv, original.Address)] = clone.Directory, clone.Address
	process, err := localcluster.StartProcess(argv, nil, clone.Directory+".log")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, process.Kill()) })
	c.waitForCondition("the clone is ready", func() bool {
		status, _, _ := c.SendRequest(clone, http.MethodGet, "/readyz", nil)
		return status == http.StatusOK
	})
	return clone, process
}

// The copy starts while the original is down, and the original then restarts on its own address.
func TestSafetyClonedServerGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	c := startDefaultCluster(t, localcluster.Config{})
	v := c.fillVolume()
	original := v.listReplicas()[0]
	c.Apply(c.Kill, original)
	clone, _ := c.startClone(t, original)
	c.Apply(c.Restart, original)
	time.Sleep(5 * time.Second)

	var photos []*harness.Photo
	gateways := append(c.Servers(), clone)
	for index := range 340 {
		if photo, err := c.uploadThroughHTTP(gateways[index%len(gateways)]); err == nil {
			photos = append(photos, photo)
		}
	}
	time.Sleep(10 * time.Second)
	other := excludeNodes(c.Servers(), original)[0]
	for name, gateway := range map[string]*localcluster.Node{"original": original, "clone": clone, "another server": other} {
		counts := c.countStatuses(gateway, photos)
		t.Logf("10 s after %d acknowledged uploads, GET on %s: %v", len(photos), name, counts)
		assert.Zero(t, counts[http.StatusNotFound], "false 404s on %s", name)
	}
	returnedCount := 0
	for _, photo := range v.photos[:10] {
		for _, gateway := range []*localcluster.Node{original, clone} {
			c.countStatuses(gateway, []*harness.Photo{photo})
		}
		c.DeletePhotos(photo)
		for _, gateway := range []*localcluster.Node{original, clone} {
			request, _ := http.NewRequest(http.MethodGet, c.BaseURL(gateway)+photo.Path(), nil)
			request.Header.Set("Bellstore-Time", fmt.Sprintf("%.3f", float64(time.Now().UnixMilli())/1000))
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode == http.StatusOK {
				returnedCount++
			}
		}
	}
	t.Logf("status: %s", c.getStatusLine())
	assert.Zero(t, returnedCount, "reads that returned one of 10 deleted photos")
}

func TestPausedServerIsSupersededWithoutAMasterAndReturnsWithReclaimID(t *testing.T) {
	t.Parallel()
	c := startDefaultCluster(t, localcluster.Config{})
	v := c.fillVolume()
	original := v.listReplicas()[0]
	c.KillNodes(c.Masters()...)
	c.Apply(c.Pause, original)
	_, cloneProcess := c.startClone(t, original)
	uploaded := c.UploadPhotos(100)
	c.DeletePhotos(v.photos[0])

	c.Apply(c.Resume, original)
	require.Zero(t, c.countStatuses(original, uploaded)[http.StatusNotFound])
	require.Zero(t, c.countStatuses(original, v.photos[:1])[http.StatusOK])
	c.waitForCondition("the original is not ready", func() bool {
		status, _, _ := c.SendRequest(original, http.MethodGet, "/readyz", nil)
		return status == http.StatusServiceUnavailable
	})
	c.VerifyPhotos(original)

	require.NoError(t, cloneProcess.Kill())
	c.Apply(c.Terminate, original)
	c.RestartNodes(c.Masters()...)
	c.reclaimID(t, original)
	c.VerifyPhotos(c.Servers()...)
}

func TestRestartedServerStaysSupersededUntilItReclaimsItsID(t *testing.T) {
	t.Parallel()
	c := startDefaultCluster(t, localcluster.Config{})
	original := c.fillVolume().listReplicas()[0]
	countWarnings := func() int {
		contents, _ := os.ReadFile(c.LogPath(original))
		return strings.Count(string(contents), "this process only routes requests")
	}
	c.Apply(c.Pause, original)
	_, cloneProcess := c.startClone(t, original)
	c.Apply(c.Resume, original)
	c.waitForCondition("the original is superseded", func() bool { return countWarnings() == 1 })
	c.Apply(c.Terminate, original)
	require.NoError(t, cloneProcess.Kill())

	c.Apply(c.Restart, original)
	c.waitForCondition("the restarted original is superseded", func() bool { return countWarnings() == 2 })
	c.Apply(c.Terminate, original)
	c.reclaimID(t, original)
	require.Equal(t, 2, countWarnings())
}

// reclaimID starts a stopped server with --reclaim-id, and waits until it is ready.
func (c *cluster) reclaimID(t *testing.T, original *localcluster.Node) {
	process, err := localcluster.StartProcess(append(slices.Clone(original.Argv), "--reclaim-id"), nil, c.LogPath(original))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, process.Kill()) })
	c.waitForCondition("the original is ready", func() bool {
		status, _, _ := c.SendRequest(original, http.MethodGet, "/readyz", nil)
		return status == http.StatusOK
	})
}
