package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

func TestReplicasOnDisksOlderThanTheVolumeCompleteItsIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	v := c.fillVolume()
	rolledBack := v.listReplicas()[:2]
	c.DeletePhotos(v.photos[0]) // It ends after the upload mark is stored.
	var paths []string
	for _, replica := range rolledBack {
		paths = slices.Concat(paths, v.listFiles(replica, datadir.Replicas), v.listFiles(replica, datadir.Journals))
		for _, directory := range listDirectoryArguments(replica) {
			paths = append(paths, filepath.Join(directory, "expected")) // An older disk does not expect the files.
		}
	}
	c.KillNodes(c.Servers()...)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.RestartNodes(excludeNodes(c.Servers(), rolledBack...)...)
	waitForSeal := c.startCommand(v.buildCommand("seal")...)
	c.waitForCondition("both replicas have lost their slots", func() bool {
		placement := v.getPlacement()
		return !slices.ContainsFunc(placement.Replicas[:len(rolledBack)], placement.HasMember)
	})
	c.RestartNodes(rolledBack...)
	waitForSeal()
	require.Zero(t, c.getStatus().VolumeCounts.Incomplete)
	c.verifyRecovery()
}

func TestRollingRestartBesideADeadReplicaLeavesItsVolumeComplete(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1})
	v := c.fillVolume()
	replicas := v.listReplicas()
	c.KillNodes(replicas[0])
	for _, replica := range replicas[1:] {
		if _, err := c.TryCommand("check-stop", replica.ID); err == nil {
			c.KillNodes(replica)
			c.RestartNodes(replica)
		}
	}
	v.runOperation("seal")
	c.RunCommand("list", v.id.String())
}

// The reports equal those of a first replica on an old disk, and a stopped one whose address an empty server has taken.
func TestTotalRestartWithTwoWipedReplicasServesEveryPhotoAndIsListedOnceAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1})
	v := c.fillVolume()
	replicas := v.listReplicas()
	c.KillNodes(replicas...)
	c.wipeServers(replicas[1:]...)
	c.RestartNodes(replicas[0])
	v.runOperation("seal")
	c.verifyReads()
	_, err := c.TryCommand("list", v.id.String())
	require.ErrorContains(t, err, "bellstore acknowledge")
	c.RunCommand("acknowledge", v.id.String(), "--wait")
	listing := c.RunCommand("list", v.id.String())
	for _, photo := range v.photos {
		require.Contains(t, listing, photo.ID.String())
	}
}

func TestVolumeWhoseReplicasAreAllLostIsSealedOnceAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1, ServerCount: 17, RepairDelay: shortRepairDelay})
	v := c.fillVolume()
	replicas := v.listReplicas()
	c.KillNodes(replicas...)
	c.WaitUntil(func() error {
		_, err := c.TryCommand("acknowledge", v.id.String())
		return err
	})
	c.waitForCondition("the volume is healthy", func() bool { return v.getVolumeStatus().Health == protocol.Healthy })
	require.Empty(t, c.RunCommand("list", v.id.String()))
	_, err := c.Client.Get(t.Context(), v.photos[0].ID)
	require.ErrorIs(t, err, client.ErrUnavailable)

	c.RestartNodes(replicas...)
	c.waitForCondition("the logs are encoded", func() bool { return v.getVolumeStatus().NeedleCount >= int64(len(v.photos)) })
	c.verifyReads()
}

func (v *volume) getVolumeStatus() protocol.VolumeStatus {
	request := &protocol.StatusRequest{MaxVolumeCount: 1, Volumes: protocol.VolumeQuery{IDPart: v.id.String()}}
	return callLeader(v.cluster, protocol.GetStatus, request).Volumes[0]
}

func (v *volume) waitForKeptLogs() {
	v.waitForCondition("the leader has kept or dropped the logs", func() bool {
		return strings.Contains(v.getVolumeStatus().WaitReason, "the log of replica") || len(v.getPlacement().Replicas) == 0
	})
	require.Equal(v.T, protocol.Incomplete, v.getVolumeStatus().Health)
}

func TestReplicaThatReturnsAfterTheRepairDelayCompletesTheIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1, RepairDelay: shortRepairDelay})
	v := c.fillVolume()
	replicas := v.listReplicas()
	c.KillNodes(replicas...)
	c.RestartNodes(replicas[1:]...)
	v.waitForKeptLogs()
	output, _ := c.TryCommand("check-stop", replicas[1].ID)
	require.NotContains(t, output, v.id.String())
	c.RestartNodes(replicas[0])
	c.waitForCondition("the index is complete", func() bool { return !v.getVolumeStatus().IsIncomplete })
	c.RunCommand("list", v.id.String())
}
