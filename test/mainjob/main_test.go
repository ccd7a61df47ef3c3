// Package mainjob tests uploads, reads and deletes on real processes, through wrong maps and lost shards.
package mainjob

import (
	"testing"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startSealedCluster returns a cluster with sealed photos, which its client has all read once.
func startSealedCluster(t *testing.T, config localcluster.Config) (*harness.Cluster, []*harness.Photo) {
	cluster, photos := harness.StartSealed(t, config, 200)
	cluster.VerifyPhotos(cluster.Servers()...)
	return cluster, photos
}
