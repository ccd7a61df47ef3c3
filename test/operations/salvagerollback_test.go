package operations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
