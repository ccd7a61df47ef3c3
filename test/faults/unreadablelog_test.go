package faults

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// restartWithUnreadableLogs zeroes everything before the first photo, and the salt of every frame, in the logs of replicas.
func (v *volume) restartWithUnreadableLogs(replicas ...*localcluster.Node) {
	for _, replica := range replicas {
		path := v.listFiles(replica, datadir.Replicas)[0]
		v.Apply(v.Kill, replica)
		contents, err := os.ReadFile(path)
		require.NoError(v.T, err)
		const firstFrameOffset, saltSize = 4096, 8
		contents = bytes.ReplaceAll(contents, contents[firstFrameOffset:][:saltSize], make([]byte, saltSize))
		clear(contents[:bytes.Index(contents, v.photos[0].Content)])
		require.NoError(v.T, os.WriteFile(path, contents, 0o600))
	}
	v.RestartNodes(replicas...)
}

func TestUnreadableLogIsDroppedOnceTheIndexIsComplete(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).fillVolume()
	v.DeletePhotos(v.photos[:deletedCount]...)
	// The replacement of the log cannot catch up while another replica is down.
	replicas := v.listReplicas()
	v.Apply(v.Kill, replicas[2])
	v.restartWithUnreadableLogs(replicas[1])
	v.runOperation("seal")
	v.RestartNodes(replicas[2])
	v.verifyErasure(v.photos[:deletedCount])
}

func TestUnreadableLogsOfAnIncompleteVolumeAreKeptUntilAcknowledged(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).fillVolume()
	v.DeletePhotos(v.photos[:deletedCount]...)
	v.restartWithUnreadableLogs(v.listReplicas()...)
	v.runOperation("seal")
	v.waitForCondition("the volume is incomplete", func() bool { return v.getStatus().Health == protocol.Incomplete })
	require.Equal(t, photoCount, v.countStoredPhotos(v.photos))
	v.RunCommand(append(v.buildCommand("acknowledge"), "--drop-files")...)
	require.Zero(t, v.countStoredPhotos(v.photos))
	v.requireUnavailable(v.photos[deletedCount])
}
