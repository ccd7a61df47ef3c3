package datadir

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestRenewedIdentityGoldenBytes(t *testing.T) {
	renewed := identity{Server: 1, Cluster: 2, Fence: 3, RenewalCount: 2}
	encoded, err := identityFile.Format.Encode(renewed)
	require.NoError(t, err)
	require.Equal(t, "42454c4c49444e54"+"00000001"+"00000009"+"a4010102020303"+"0a02", hex.EncodeToString(encoded[:len(encoded)-checksum.Size]))
	require.Equal(t, clustermap.ServerID(0x3c6ef372fe94f82b), renewed.getCurrentID())
}

func TestDirectoryThatMissedARenewalTakesTheNewID(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a", "/b")
	removedID := set.GetCurrentID()
	require.NoError(t, set.Close())

	set = openSet(t, fs, "/b")
	require.NoError(t, set.RenewID(removedID))
	renewedID := set.GetCurrentID()
	require.NotEqual(t, removedID, renewedID)
	require.NoError(t, set.RenewID(removedID))
	require.NoError(t, set.Close())

	require.Equal(t, renewedID, openSet(t, fs, "/a", "/b").GetCurrentID())
}
