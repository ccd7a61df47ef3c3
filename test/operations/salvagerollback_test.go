package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

func TestSalvageSavesNoDeletedPhotoFromMembersOnBackups(t *testing.T) {
	f := startSalvageFixture(t)
	f.SealAll()
	restored, absent := f.members[8:10], f.members[10:]
	f.KillNodes(restored...)
	for _, member := range restored {
		require.NoError(t, os.CopyFS(member.Directory+"-backup", os.DirFS(member.Directory)))
	}
	f.RestartNodes(restored...)
	f.KillNodes(absent...)
	f.DeletePhotos(f.deleted...)
	f.KillNodes(f.members[:10]...)
	for _, member := range restored {
		require.NoError(t, errors.Join(os.RemoveAll(member.Directory), os.Rename(member.Directory+"-backup", member.Directory)))
	}
	f.Apply(f.Restart, f.members[8:]...)
	f.waitForMemberCount(6)
	f.requireFailure("--trust-restarted-members", f.listSalvageArguments()...)
	require.NoDirExists(t, filepath.Join(f.outputDirectory, f.volume))

	// The operator's statement is false. A repeat with a member that has the tombstones removes those files.
	f.RunCommand(append(f.listSalvageArguments(), f.volume, "--trust-restarted-members")...)
	require.NoError(t, os.WriteFile(filepath.Join(f.outputDirectory, f.volume, f.deleted[0].ID.String()+".jpeg"), f.deleted[0].Content, 0o600))
	f.Apply(f.Restart, f.members[0])
	f.WaitUntil(func() error {
		for _, server := range getStatus(f.Cluster).Servers {
			if server.Address == f.members[0].Address && server.IsLive {
				return nil
			}
		}
		return errors.New("the restarted member is not live")
	})
	f.salvageVolume()
}

func TestSalvageCountsATrustedMemberThatMissedTheSeal(t *testing.T) {
	f := startSalvageFixture(t)
	f.DeletePhotos(f.deleted...)
	replicas := f.Locate(f.undeleted[0]).Replicas
	others := slices.DeleteFunc(slices.Clone(f.members), func(member *localcluster.Node) bool { return slices.Contains(replicas, member.Address) })
	f.KillNodes(others[0])
	f.waitForMemberCount(13)
	f.RunCommand("seal", f.volume)
	f.WaitUntil(func() error {
		if state := f.Locate(f.undeleted[0]).State; state != "sealed" {
			return fmt.Errorf("the volume is %s, expected sealed", state)
		}
		return nil
	})
	f.KillNodes(others[1:9]...)
	f.waitForMemberCount(5)
	f.Apply(f.Restart, others[0])
	f.waitForMemberCount(6)
	f.requireFailure("--trust-restarted-members", f.listSalvageArguments()...)
	require.Empty(t, f.salvageVolume("--trust-restarted-members").Lost)
}

func TestSalvageRemovesTheTemporaryFilesOfAKilledRun(t *testing.T) {
	f := startSalvageFixture(t)
	f.DeletePhotos(f.deleted...)
	f.SealAll()
	f.KillNodes(f.members[9:]...)
	f.waitForMemberCount(9)
	directory := filepath.Join(f.outputDirectory, f.volume)
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for _, extension := range []string{"", ".jpeg"} {
		file, err := renameio.NewPendingFile(filepath.Join(directory, f.undeleted[0].ID.String()+extension), renameio.WithTempDir(directory))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	f.salvageVolume() // It compares the number of files with that of the saved photos.
}
