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
func checkRetention(t *testing.T, cluster *harness.Cluster, stopCoverage, resumeCoverage func(), arguments ...string) {
	g := startGateway(t, cluster, indextest.NewSQLiteURL(t), arguments...)
	bucket, nameIndex := g.createBucket(t), g.openIndex(t)
	putPhoto := func(key string) client.ID {
		g.putRandom(t, bucket, key, 10)
		content, err := nameIndex.GetObject(t.Context(), index.Name{Bucket: *bucket, Key: key})
		require.NoError(t, err)
		return content.Photos[0].ID
	}
	isDeleted := func(id client.ID) bool {
		_, err := cluster.Client.GetMetadata(context.Background(), id)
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

func TestOverwrittenPhotoWaitsForThePeerSite(t *testing.T) {
	t.Parallel()
	site, peer := harness.StartSites(t, localcluster.Config{MasterCount: 1, ServerCount: 14, VolumeSize: 64 * mebibyte})
	site.RunCommand("site", "attach", "--wait")
	// The peer's servers still confirm deletes, but only its leader reports what they have.
	checkRetention(t, site, func() { peer.Apply(peer.Pause, peer.Masters()...) }, func() { peer.Apply(peer.Resume, peer.Masters()...) }, "--token", site.Token)
}
