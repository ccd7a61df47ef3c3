// Package backup_test checks the backup and the restore on real processes.
package backup_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const volumeSize = 2 << 20

func TestMain(m *testing.M) { harness.Main(m) }

// cluster has a backup URL.
type cluster struct{ *harness.Cluster }

// startCluster starts the smallest cluster, unless config has other counts.
func startCluster(t testing.TB, url string, config localcluster.Config) cluster {
	config.ServerCount, config.MasterCount, config.VolumeSize = max(config.ServerCount, 14), max(config.MasterCount, 1), max(config.VolumeSize, volumeSize)
	config.Environment = append(slices.Clone(config.Environment), "BELLSTORE_BACKUP_URL="+url)
	return cluster{harness.Start(t, config)}
}

func (c cluster) listNodes() []*localcluster.Node { return slices.Concat(c.Masters(), c.Servers()) }

func (c cluster) destroy() { c.KillNodes(c.listNodes()...) }

func (c cluster) getStatus() (status protocol.ClusterStatus) {
	c.T.Helper()
	output, _ := c.TryCommand("status", "--json") // The exit status tells the health.
	require.NoError(c.T, json.Unmarshal([]byte(output), &status), output)
	return status
}

// checkCommandFails requires that the error of a command contains message.
func (c cluster) checkCommandFails(message string, arguments ...string) {
	c.T.Helper()
	_, err := c.TryCommand(arguments...)
	require.ErrorContains(c.T, err, message)
}

var restoreArguments = []string{"restore", "--from", "backup", "--all", "--wait"}

// restoreAll returns the time that the backup covers.
func (c cluster) restoreAll() time.Time {
	c.T.Helper()
	var result struct {
		CoveredTime time.Time `json:"covered_time"`
	}
	require.NoError(c.T, json.Unmarshal([]byte(c.RunCommand(append(restoreArguments, "--json")...)), &result))
	return result.CoveredTime
}

// checkPhotos requires the right answer for each photo, whichever cluster has recorded it.
func (c cluster) checkPhotos(photos []*harness.Photo) {
	c.T.Helper()
	servers := c.listRunningServers()
	for index, photo := range photos {
		require.NoError(c.T, c.CheckClientRead(c.Client, photo))
		require.NoError(c.T, c.CheckHTTPRead(servers[index%len(servers)], photo))
	}
}

func (c cluster) listRunningServers() []*localcluster.Node {
	return slices.DeleteFunc(c.Servers(), func(server *localcluster.Node) bool { return !c.IsRunning(server) })
}

// getReadStatus may run on any goroutine.
func (c cluster) getReadStatus(photo *harness.Photo) int {
	c.T.Helper()
	status, body, err := c.SendRequest(c.listRunningServers()[0], http.MethodGet, photo.Path(), nil)
	assert.NoError(c.T, err)
	assert.True(c.T, status != http.StatusOK || bytes.Equal(body, photo.Content), "wrong bytes")
	return status
}

func getVolume(photo *harness.Photo) string { return photo.ID.Redacted()[:8] }

// findFiles returns the files under directory that hold the content of photo. It skips those that are removed meanwhile.
func findFiles(t testing.TB, directory string, photo *harness.Photo) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if contents, err := os.ReadFile(path); err == nil && bytes.Contains(contents, photo.Content) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// corruptPhoto flips a bit of photo in the backup in directory, and returns its segment as it was.
func corruptPhoto(t testing.TB, directory string, photo *harness.Photo) (path string, original []byte) {
	path = findFiles(t, directory, photo)[0]
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	corrupt := slices.Clone(original)
	corrupt[bytes.Index(corrupt, photo.Content)] ^= 1
	require.NoError(t, os.WriteFile(path, corrupt, 0o600))
	return path, original
}
