package faults

import (
	"bytes"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// One replica cannot open its intact log (EACCES), and the other two are on older disks.
func TestSafetyLogThatCannotBeOpenedIsKept(t *testing.T) {
	t.Parallel()
	var config localcluster.Config
	if os.Geteuid() == 0 {
		config.CommandPrefix = []string{"setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"}
	}
	v := startDefaultCluster(t, config).fillVolume()
	replicas := v.listReplicas()
	v.KillNodes(replicas[1:]...)
	restoreSecond, restoreThird := v.SnapshotDisk(replicas[1]), v.SnapshotDisk(replicas[2])
	v.RestartNodes(replicas[1:]...)
	v.uploadPhotos(10, photoSize)
	newPhotos, path := v.photos[photoCount:], v.listFiles(replicas[0], datadir.Replicas)[0]

	v.KillNodes(replicas...)
	restoreSecond()
	restoreThird()
	require.NoError(t, os.Chmod(path, 0o400))
	v.RestartNodes(replicas...)
	time.Sleep(5 * time.Second)
	counts := v.countStatuses(v.Servers()[0], newPhotos)
	t.Logf("GET: %v; photos on any disk: %d of %d; status: %s", counts, v.countStoredPhotos(newPhotos), len(newPhotos), v.getStatusLine())
	assert.Zero(t, counts[http.StatusNotFound], "false 404s")
	assert.FileExists(t, path, "the only intact log")
}

func TestSafetyDamagedFrameIsNeverNotFound(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		photoIndex, corruptLogCount int
		contentOffset               int64
	}{
		"last content in 3 logs":                   {photoCount - 1, 3, 100},
		"last content in 1 log and 2 logs erased":  {photoCount - 1, 1, 100},
		"middle header in 1 log and 2 logs erased": {photoCount / 2, 1, -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := startDefaultCluster(t, localcluster.Config{}).fillVolume()
			replicas, damaged := v.listReplicas(), v.photos[testCase.photoIndex:][:1]
			time.Sleep(3 * time.Second)
			for index, replica := range replicas {
				path := v.listFiles(replica, datadir.Replicas)[0]
				contents, err := os.ReadFile(path)
				require.NoError(t, err)
				if index < testCase.corruptLogCount {
					v.corruptFile(replica, datadir.Replicas, int64(bytes.Index(contents, damaged[0].Content))+testCase.contentOffset)
				} else {
					require.NoError(t, os.Remove(path))
				}
			}
			if testCase.corruptLogCount == len(replicas) {
				t.Logf("GET before the restart: %v", v.countStatuses(v.Servers()[0], damaged))
			}
			v.KillNodes(replicas...)
			v.RestartNodes(replicas...)
			time.Sleep(4 * time.Second)
			counts := v.countStatuses(v.Servers()[0], damaged)
			v.runOperation("seal")
			t.Logf("GET after the restart: %v; after the seal: %v; status: %s", counts, v.countStatuses(v.Servers()[0], damaged), v.getStatusLine())
			assert.Zero(t, counts[http.StatusNotFound], "false 404s")
		})
	}
}
