package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func TestNewRouteWithTenMembersExtendsTheDeadline(t *testing.T) {
	// Together they exceed the 2.9 s after which a read without a new route ends.
	const addressChangeDelay, diskDelay = 1300 * time.Millisecond, 1700 * time.Millisecond
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.Servers, func(state *servicetest.State) { state.DiskDelay = diskDelay })
		for _, server := range f.Servers {
			server.Proxy.RejectConnections()
			time.AfterFunc(addressChangeDelay, func() { f.AnnounceAddress(server, server.DirectAddress) })
		}
		require.NoError(t, f.readFirstPhoto())
	})
}
