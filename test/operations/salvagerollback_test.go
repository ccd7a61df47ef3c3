package operations

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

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
	f.requireFailure("--trust-restarted-members", "salvage", "--old-members-destroyed")

	// The operator's statement is false, but one member has the tombstones.
	f.Apply(f.Restart, f.members[0])
	f.waitForMemberCount(7)
	f.addServers(7)
	f.salvageVolume("--trust-restarted-members", "--old-members-destroyed")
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
	f.requireFailure("--trust-restarted-members", "salvage", "--old-members-destroyed")
	f.addServers(8)
	require.Empty(t, f.salvageVolume("--trust-restarted-members", "--old-members-destroyed"))
}
