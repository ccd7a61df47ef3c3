package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// startTwin starts a copy of a server's disk, and returns the earlier process, which keeps running.
func (c *testCluster) startTwin(index int) *testServer {
	earlier := c.getServer(index)
	c.startServer(index, c.snapshotDisk(index))
	c.waitUntilCaughtUp()
	return earlier
}

func TestSupersededLogProvesNoAbsence(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	earlier := c.startTwin(1)
	id, err := c.uploadPhoto("photo")
	require.NoError(t, err)
	_, err = earlier.Find(id)
	require.ErrorIs(t, err, errcode.Unavailable)
	_, isComplete, _ := earlier.ListIDsFrom(id, 1)
	require.False(t, isComplete)
	_, isComplete, _ = c.getServer(1).ListIDsFrom(id, 1)
	require.True(t, isComplete)
}

func TestSecondaryRefusesASupersededPrimary(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	earlier := c.startTwin(0)
	content := []byte("photo")
	id, err := c.uploadPhoto(string(content))
	require.NoError(t, err)
	id.Cookie++
	header, err := buildHeader(id, "image/jpeg", content)
	require.NoError(t, err)
	require.ErrorContains(t, earlier.replicateNeedle(t.Context(), c.getPeer(1), header, content, func() {}), "superseded")
}
