package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func generateKeyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, auth.GenerateKeyFile(path))
	return path
}

func TestRepairedBackupRestoresEveryPhoto(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Both clusters use TLS, each with its own key.
	config := noRepairConfig
	config.KeyFile = generateKeyFile(t)
	source, photos := startBackedUp(t, "file://"+directory, config)
	unsealed := source.UploadPhotos(5)
	source.RunCommand("backup", "--wait")
	findOtherVolume := func(excluded ...*harness.Photo) *harness.Photo {
		return photos[1+slices.IndexFunc(photos[1:], func(photo *harness.Photo) bool { return !slices.Contains(listVolumes(excluded), getVolume(photo)) })]
	}
	corrupt := photos[1]
	missing := findOtherVolume(corrupt)
	corruptPhoto(t, directory, corrupt)
	corruptPhoto(t, directory, unsealed[0])
	require.NoError(t, os.Remove(findFiles(t, directory, missing)[0]))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "volumes", getVolume(findOtherVolume(corrupt, missing)))))
	require.NoError(t, os.Truncate(filepath.Join(directory, "bellstore-backup"), 3))
	// The leader still counts this server as live.
	source.KillNodes(source.Servers()[0])

	output, err := source.TryCommand("backup", "verify")
	require.ErrorContains(t, err, "is corrupt")
	assert.Contains(t, output, "5 damaged objects")
	assert.Contains(t, source.RunCommand("backup", "verify", "--repair"), "0 damaged objects found after the repair of 5")
	source.destroy()
	target := startCluster(t, "file://"+directory, localcluster.Config{KeyFile: generateKeyFile(t)})
	target.restoreAll()
	target.checkPhotos(append(photos, unsealed...))
}

func TestRetiredVolumeLeavesTheBackup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c, photos := startBackedUp(t, "file://"+directory, localcluster.Config{MasterArguments: []string{"--repair-delay=1h", "--max-garbage-age=4s"}})
	c.KillNodes(c.Servers()[:5]...)
	c.waitForLiveServers(9)
	retired := getVolume(photos[1])
	c.RunCommand("retire", retired, "--discard-unsalvaged", "--wait")
	c.WaitUntil(func() error {
		if len(findFiles(t, directory, photos[1])) > 0 {
			return errors.New("the backup has a photo of the retired volume")
		}
		return nil
	})
	c.RunCommand("backup", "verify")
	c.destroy()
	target := startCluster(t, "file://"+directory, localcluster.Config{})
	target.restoreAll()
	target.checkPhotos(slices.DeleteFunc(photos, func(photo *harness.Photo) bool { return getVolume(photo) == retired }))
}
