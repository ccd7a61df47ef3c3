package mainjob

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestDeletedPhotosStayDeletedOnMembersThatMissedTheDelete(t *testing.T) {
	cluster, sealedPhotos := startSealedCluster(t, localcluster.Config{})
	writablePhotos := cluster.UploadPhotos(100)
	members := cluster.ListMembers(sealedPhotos[0])
	// An unsealed photo tolerates the loss of 2 of its 3 replicas, so the third failed server must leave each photo one.
	third := 2 + slices.IndexFunc(members[2:], func(candidate *localcluster.Node) bool {
		return !cluster.HasAllReplicas(writablePhotos, members[0], members[1], candidate)
	})
	members[2], members[third] = members[third], members[2]
	paused, killed, rolledBack := members[:2], members[2], members[3]
	cluster.KillNodes(cluster.Masters()...)
	cluster.Apply(cluster.Kill, killed, rolledBack)
	restoreDisk := cluster.SnapshotDisk(rolledBack)
	cluster.RestartNodes(rolledBack)
	cluster.Apply(cluster.Pause, paused...)
	cluster.VerifyPhotos(members[3:]...) // This fills the reconstruction caches.

	cluster.DeletePhotos(slices.Concat(sealedPhotos[:150], writablePhotos[:75])...)
	cluster.VerifyPhotos(members[3:]...)
	restoreDisk()
	cluster.RestartNodes(killed, rolledBack)
	cluster.Apply(cluster.Resume, paused...)
	for _, server := range members[:4] {
		cluster.VerifyPhotos(server)
	}
}

func TestDeletesRaceWithSealsAndMoves(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{ServerCount: 18})
	photos := cluster.UploadPhotos(600)
	var tasks errgroup.Group
	for batch := range slices.Chunk(photos[:500], 5) {
		tasks.Go(func() (err error) {
			for _, photo := range batch {
				err = errors.Join(err, cluster.TryDelete(photo), cluster.CheckClientRead(cluster.Client, photo))
			}
			return err
		})
	}
	cluster.SealAll()
	cluster.RunCommand("rebalance", "--fraction", "0.5", "--wait")
	require.NoError(t, tasks.Wait())
	cluster.VerifyPhotos(cluster.Servers()...)
	cluster.KillNodes(cluster.Servers()[:4]...)
	cluster.VerifyPhotos(cluster.Servers()[4:]...)
}
