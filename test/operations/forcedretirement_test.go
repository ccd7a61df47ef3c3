package operations

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMembersThatReturnAfterAForcedRetirementTakeNoUploadAndKeepTheirLogs(t *testing.T) {
	f := startSalvageFixture(t)
	f.DeletePhotos(f.deleted...)
	replicas := f.Locate(f.undeleted[0]).Replicas
	isReplica := func(member *localcluster.Node) bool { return slices.Contains(replicas, member.Address) }
	survivors := slices.DeleteFunc(slices.Clone(f.members), isReplica)[:clustermap.ParityShardCount]
	lost := slices.DeleteFunc(slices.Clone(f.members), func(member *localcluster.Node) bool { return slices.Contains(survivors, member) })
	fifthIndex := slices.IndexFunc(lost, func(member *localcluster.Node) bool { return !isReplica(member) })
	// A leader that notices the failures one at a time could still freeze the volume.
	f.KillNodes(f.Masters()...)
	f.KillNodes(slices.Delete(slices.Clone(lost), fifthIndex, fifthIndex+1)...)
	f.RestartNodes(f.Masters()...)
	f.waitForMemberCount(len(survivors) + 1)
	arguments := []string{"retire", "--discard-unsalvaged", "--wait"}
	for _, volume := range getStatus(f.Cluster).Volumes {
		arguments = append(arguments, volume.Volume.String())
	}
	// The first attempts precede the leader's notice of this failure, and must commit no fence.
	f.KillNodes(lost[fifthIndex])
	waitForSuccess(f.Cluster, arguments...)

	f.KillNodes(f.Masters()...)
	f.RestartNodes(f.Masters()...)
	require.Empty(t, getStatus(f.Cluster).Volumes)
	require.Empty(t, f.RunCommand("list", f.volume))
	f.RunCommand("check-stop", survivors[0].ID)

	f.KillNodes(slices.Concat(survivors, f.Masters())...)
	f.RestartNodes(lost...)
	f.WaitUntil(func() error {
		_, err := f.NewClient(f.Endpoints()...).Put(t.Context(), harness.GenerateContent(1000), "image/jpeg")
		require.Error(t, err)
		if !strings.Contains(err.Error(), "has no upload permit") {
			return err
		}
		return nil
	})
	f.RestartNodes(slices.Concat(survivors, f.Masters())...)
	f.WaitUntil(func() error {
		if !slices.ContainsFunc(getStatus(f.Cluster).Volumes, func(volume protocol.VolumeStatus) bool { return volume.Volume.String() == f.volume }) {
			return errors.New("status omits the volume")
		}
		return nil
	})
	require.Len(t, listVolumeFiles(t, f.volume, lost...), clustermap.ReplicaCount)
}
