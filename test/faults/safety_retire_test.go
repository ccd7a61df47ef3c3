package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// The 5 stopped servers return with intact shards between salvage and retire.
func TestSafetyRetireKeepsFilesThatSalvageDidNotRead(t *testing.T) {
	t.Parallel()
	v := startDefaultCluster(t, localcluster.Config{ServerCount: 14}).createSealedVolume()
	stopped := v.listMembers()[:5]
	v.KillNodes(stopped...)
	var output string
	outputDirectory := t.TempDir()
	v.WaitUntil(func() (err error) {
		output, err = v.TryCommand("salvage", v.id.String(), "--output", outputDirectory)
		return err
	})
	t.Log(output[strings.LastIndex(output, "Volume "):])
	v.RestartNodes(stopped...)
	time.Sleep(3 * time.Second)
	undeleted := v.photos[deletedCount:]
	storedCount := v.countStoredPhotos(undeleted)
	output, err := v.TryCommand(v.buildCommand("retire")...)
	savedFiles, _ := os.ReadDir(filepath.Join(outputDirectory, v.id.String()))
	t.Logf("retire: %q; undeleted photos on disk: %d before, %d after; saved files: %d", output, storedCount, v.countStoredPhotos(undeleted), len(savedFiles))
	assert.Error(t, err, "retire of a volume with 14 live, intact shards and unsaved photos")
}

// The 5 stopped servers return after the retirement, and a second salvage saves the photos of their shards.
func TestFilesThatReturnAfterRetirementAreKeptAndSalvaged(t *testing.T) {
	t.Parallel()
	v := startDefaultCluster(t, localcluster.Config{ServerCount: 14}).createSealedVolume()
	members, undeleted, outputDirectory := v.listMembers(), v.photos[deletedCount:], t.TempDir()
	salvageVolume := func() error {
		_, err := v.TryCommand("salvage", v.id.String(), "--output", outputDirectory)
		return err
	}
	countShards := func() (shardCount int) {
		for _, member := range members {
			shardCount += len(v.listFiles(member, datadir.Shards))
		}
		return shardCount
	}
	v.KillNodes(members[:5]...)
	v.WaitUntil(salvageVolume)
	v.runOperation("retire")
	v.KillNodes(members[5:]...)
	v.RestartNodes(members...)
	time.Sleep(3 * time.Second)
	require.Equal(t, 5, countShards())
	v.waitForCondition("status shows the volume", func() bool {
		return slices.ContainsFunc(v.getStatus().Volumes, func(status protocol.VolumeStatus) bool { return status.Volume == v.id && status.MemberCount == 0 })
	})

	// Without its file, only the salvage records show that a photo was saved.
	earlierPaths, err := filepath.Glob(filepath.Join(outputDirectory, v.id.String(), "*"))
	require.NoError(t, err)
	movedPath := filepath.Join(outputDirectory, "moved")
	require.NoError(t, os.Rename(earlierPaths[0], movedPath))
	var output string
	v.WaitUntil(func() (err error) {
		output, err = v.TryCommand("salvage", v.id.String(), "--output", outputDirectory)
		return err
	})
	assert.Contains(t, output, fmt.Sprintf("saved %d photos, lost 0", len(undeleted)-1))
	assert.Contains(t, output, "An earlier run saved 1 more")
	require.NoError(t, os.Rename(movedPath, earlierPaths[0]))
	savedFiles, err := os.ReadDir(filepath.Join(outputDirectory, v.id.String()))
	require.NoError(t, err)
	assert.Len(t, savedFiles, len(undeleted))
	v.runOperation("retire")
	assert.Zero(t, countShards())
}
