package upgrade

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The archive has compacted, sealed and writable volumes that the salvage of f728bdf has fenced while 6 servers were down. Those return here.
func TestVolumesThatReleaseF728bdfHasFencedAreSalvaged(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "testdata/f728bdf-salvaged.tar.gz")
	photos := readJSON[[]storedPhoto](t, filepath.Join(directory, "photos.json"))
	cluster := startWithoutCompactions(t, directory)

	var volumes, emptyVolumes []string
	for _, volume := range readJSON[protocol.ClusterStatus](t, filepath.Join(directory, "status.json")).Volumes {
		if name := volume.Volume.String(); slices.ContainsFunc(photos, func(stored storedPhoto) bool { return strings.HasPrefix(stored.ID.Redacted(), name) }) {
			volumes = append(volumes, name)
		} else {
			emptyVolumes = append(emptyVolumes, name)
		}
	}
	cluster.WaitUntil(func() error {
		var status protocol.ClusterStatus
		output, _ := cluster.TryCommand("status", "--json") // The exit status tells the health.
		if err := json.Unmarshal([]byte(output), &status); err != nil {
			return err
		}
		if liveCount := len(slices.DeleteFunc(status.Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })); liveCount < len(cluster.Servers()) {
			return fmt.Errorf("%d servers are live, expected %d", liveCount, len(cluster.Servers()))
		}
		return nil
	})
	// The client now has the fenced placement in its cache.
	_, err := cluster.Client.Get(t.Context(), photos[0].ID)
	require.ErrorIs(t, err, client.ErrUnavailable)
	arguments := append([]string{"salvage", "--wait", "--trust-restarted-members"}, volumes...)
	_, err = cluster.TryCommand(arguments...)
	require.ErrorContains(t, err, "--replaced-ids")

	var replacedLines string
	for index := 1; index < len(photos); index += 4 {
		photos[index].IsDeleted = true
		replacedLines += photos[index].ID.String() + "\tNEW_ID\n"
	}
	replacedPath := filepath.Join(t.TempDir(), "old-to-new.tsv")
	require.NoError(t, os.WriteFile(replacedPath, []byte(replacedLines), 0o600))
	cluster.RunCommand(append(arguments, "--replaced-ids", replacedPath)...)

	for _, stored := range photos {
		result, err := cluster.Client.Get(t.Context(), stored.ID)
		if stored.IsDeleted {
			require.ErrorIs(t, err, client.ErrNotFound, "deleted photo of a %s volume", stored.Group)
			continue
		}
		require.NoError(t, err, "photo of a %s volume", stored.Group)
		require.Equal(t, stored.SHA256, fmt.Sprintf("%x", sha256.Sum256(result.Content)))
	}
	cluster.RunCommand(append([]string{"retire", "--discard-unsalvaged", "--wait"}, emptyVolumes...)...)
	cluster.WaitUntil(func() error {
		_, err := cluster.TryCommand("status")
		return err
	})
}
