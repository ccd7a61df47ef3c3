package mainjob

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var stopActions = map[string]func(*localcluster.Cluster, *localcluster.Node) error{
	"killed": (*localcluster.Cluster).Kill,
	"paused": (*localcluster.Cluster).Pause,
}

func TestFourLostMembersAndNoMaster(t *testing.T) {
	t.Parallel()
	for name, stopAction := range stopActions {
		t.Run(name, func(t *testing.T) {
			cluster, photos := startSealedCluster(t, localcluster.Config{})
			stopNode := func(node *localcluster.Node) error { return stopAction(cluster.Cluster, node) }
			members := cluster.ListMembers(photos[0])
			hasFiveLosses := map[*harness.Photo]bool{}
			for _, photo := range photos {
				placement, err := cluster.Client.Locate(t.Context(), photo.ID)
				require.NoError(t, err)
				remaining := slices.DeleteFunc(placement.Members, func(member client.Member) bool {
					return slices.Contains(members[:5], cluster.FindServer(member.Server))
				})
				hasFiveLosses[photo] = len(remaining) == 9
			}
			cluster.Apply(stopNode, cluster.Masters()...)
			cluster.Apply(stopNode, members[:4]...)
			survivors := cluster.ListServersExcept(members[:4]...)
			cluster.VerifyPhotos(survivors...)
			require.Positive(t, cluster.SumCounter("bellstore_reconstructions_total", survivors...))
			cluster.DeletePhotos(photos[100:]...)
			cluster.VerifyPhotos(survivors...)

			cluster.Apply(stopNode, members[4])
			var reads errgroup.Group
			for _, photo := range photos {
				ignoreAllowedError := func(err error) error {
					if errors.Is(err, client.ErrUnavailable) || hasFiveLosses[photo] && errors.Is(err, harness.ErrSlowRead) {
						return nil
					}
					return err
				}
				reads.Go(func() error { return ignoreAllowedError(cluster.CheckClientRead(cluster.Client, photo)) })
				reads.Go(func() error { return ignoreAllowedError(cluster.CheckHTTPRead(members[5], photo)) })
			}
			require.NoError(t, reads.Wait(), "with 5 members lost, a read is exact or unavailable")
		})
	}
}

func TestUploadsContinueWithARackLost(t *testing.T) {
	t.Parallel()
	for name, stopAction := range stopActions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, localcluster.Config{})
			cluster.UploadPhotos(100)
			var survivors []*localcluster.Node
			for _, server := range cluster.Servers() {
				if server.Rack == cluster.Servers()[0].Rack {
					require.NoError(t, stopAction(cluster.Cluster, server))
				} else {
					survivors = append(survivors, server)
				}
			}
			cluster.UploadPhotos(100)
			cluster.VerifyPhotos(survivors...)
		})
	}
}
