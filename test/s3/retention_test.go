package s3_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// checkRetention overwrites two keys between stopCoverage and resumeCoverage, and deletes one of them.
func checkRetention(t *testing.T, g *gateway, stopCoverage, resumeCoverage func()) {
	bucket, nameIndex := g.createBucket(t), g.openIndex(t)
	putPhoto := func(key string) client.ID {
		g.putRandom(t, bucket, key, 10)
		content, err := nameIndex.GetObject(t.Context(), index.Name{Bucket: *bucket, Key: key})
		require.NoError(t, err)
		return content.Photos[0].ID
	}
	isDeleted := func(id client.ID) bool {
		_, err := g.cluster.Client.GetMetadata(context.Background(), id)
		return errors.Is(err, client.ErrNotFound)
	}
	retainedID, deletedID := putPhoto("overwritten"), putPhoto("deleted")
	stopCoverage()
	putPhoto("overwritten")
	lastID := putPhoto("deleted")
	require.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket+"/deleted", nil).status)
	require.Eventually(t, func() bool { return isDeleted(deletedID) && isDeleted(lastID) }, harness.Timeout/4, 50*time.Millisecond)
	require.Never(t, func() bool { return isDeleted(retainedID) }, 2*time.Second, 100*time.Millisecond)
	resumeCoverage()
	require.Eventually(t, func() bool { return isDeleted(retainedID) }, harness.Timeout, 50*time.Millisecond)
}

func startArchivingPostgres(t *testing.T) *indextest.Postgres {
	return indextest.StartPostgres(t, "-c", "archive_mode=on", "-c", "archive_command=mkdir -p ../archive && cp %p ../archive/%f")
}

// archiveSegment ends the current segment of the log, as archive_timeout does, and waits until the archive has it.
func (g *gateway) archiveSegment() {
	const query = "SELECT archived_count FROM pg_stat_archiver"
	previousCount := indextest.QueryNumber(g.t, g.indexURL, query)
	require.NoError(g.t, indextest.Execute(g.indexURL, "SELECT pg_switch_wal()"))
	require.Eventually(g.t, func() bool { return indextest.QueryNumber(g.t, g.indexURL, query) > previousCount }, harness.Timeout, 20*time.Millisecond)
}

func testRetentionForTheArchive(t *testing.T, cluster *harness.Cluster) {
	g := startGateway(t, cluster, startArchivingPostgres(t).CreateDatabase(t))
	checkRetention(t, g, func() {}, func() {
		require.NoError(t, indextest.Execute(g.indexURL, "ALTER SYSTEM SET archive_timeout = 1"))
		require.NoError(t, indextest.Execute(g.indexURL, "SELECT pg_reload_conf()"))
	})
}

func TestOverwrittenPhotoWaitsForThePeerSite(t *testing.T) {
	t.Parallel()
	site, peer := harness.StartSites(t, localcluster.Config{MasterCount: 1, ServerCount: 14, VolumeSize: 64 * mebibyte})
	site.RunCommand("site", "attach", "--wait")
	// The peer's servers still confirm deletes, but only its leader reports what they have.
	g := startGateway(t, site, indextest.NewSQLiteURL(t), "--token", site.Token)
	checkRetention(t, g, func() { peer.Apply(peer.Pause, peer.Masters()...) }, func() { peer.Apply(peer.Resume, peer.Masters()...) })
}
