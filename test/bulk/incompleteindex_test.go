package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// The bulk commands tell a lost photo from an outage of its volume by this reason.
func TestClientGetsTheReasonOfAnIncompleteIndex(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	photo := cluster.UploadPhotos(1)[0]
	fields, replicas := decodeID(photo), listReplicas(cluster, photo)
	// The delete of another photo takes long enough for the upload mark to spread.
	cluster.DeletePhotos(cluster.UploadPhotos(1)...)
	cluster.KillNodes(append(cluster.Masters(), replicas...)...)
	for _, replica := range replicas[1:] {
		paths, err := filepath.Glob(filepath.Join(replica.Directory, string(datadir.Replicas), fields.Volume.String()+"*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
	}
	cluster.RestartNodes(append(replicas, cluster.Masters()...)...)
	cluster.RunCommand("seal", fields.Volume.String(), "--wait")
	fields.Cookie++
	absentID, err := client.ParseID(fields.String())
	require.NoError(t, err)
	_, err = cluster.Client.GetMetadata(t.Context(), absentID)
	require.ErrorIs(t, err, errcode.IncompleteIndex)
	cluster.KillNodes(cluster.FindServer(cluster.Locate(photo).Members[fields.Key.ShardIndex()].Server))
	_, err = cluster.Client.Get(t.Context(), absentID)
	require.ErrorIs(t, err, errcode.IncompleteIndex)
}
