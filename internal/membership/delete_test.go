package membership

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestDeleteBoundsItsCallsToSilentMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 14, newMemoryFS)
	silent, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer silent.Close()
	stopServers(c.tables[9:]...)
	moved := c.tables[9].node.Self()
	moved.Address = silent.Addr().String()
	moved.Version++
	c.tables[0].node.Map.MergeServers(moved)
	require.ErrorIs(t, c.tables[0].Delete(t.Context(), testPhoto, 1), errcode.Unavailable)

	// The listener never replied, so each call left one connection in its backlog.
	require.NoError(t, silent.SetDeadline(time.Now().Add(time.Second)))
	callCount := 0
	for connection, err := silent.Accept(); err == nil; connection, err = silent.Accept() {
		t.Cleanup(func() { _ = connection.Close() })
		callCount++
	}
	const maxPollCount = 10
	require.Positive(t, callCount)
	require.LessOrEqual(t, callCount, maxCallsPerMember+maxPollCount)
}
