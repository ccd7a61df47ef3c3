package faults

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// No running node knows the new address, so the server can only learn of the cluster from an address in its flags.
func TestWipedServerOnANewAddressRoutesReadsWithoutAMaster(t *testing.T) {
	t.Parallel()
	var seedArguments atomic.Pointer[[]string]
	seedArguments.Store(new([]string))
	c := startCluster(t, localcluster.Config{GetServerArguments: func(*localcluster.Node) []string { return *seedArguments.Load() }})
	photos, wiped, seed := c.UploadPhotos(1), c.Servers()[0], c.Servers()[1]
	c.KillNodes(append(c.Masters(), wiped)...)
	c.Apply(removeDirectory, wiped)
	restartOnNewAddress := func() {
		require.NoError(t, c.restartOnNewAddress(wiped))
		c.waitUntilListening(wiped)
	}
	restartOnNewAddress()
	require.Equal(t, map[int]int{http.StatusServiceUnavailable: len(photos)}, c.countStatuses(wiped, photos))

	seedArguments.Store(&[]string{"--masters", seed.Address})
	restartOnNewAddress()
	c.waitForCondition("the server routes reads", func() bool { return c.countStatuses(wiped, photos)[http.StatusOK] == len(photos) })

	c.RestartNodes(c.Masters()...)
	c.waitForCondition("the leader lists the server", func() bool {
		return slices.ContainsFunc(c.getStatus().Servers, func(server protocol.ServerStatus) bool { return server.Address == wiped.Address && server.IsLive })
	})
}
