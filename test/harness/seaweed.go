package harness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/seaweed"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// ReserveSeaweedPorts returns the first HTTP port. Its gRPC ports are reserved, and no reservation is as low as its HTTP ports.
func ReserveSeaweedPorts(t testing.TB) int {
	const maxPort = 19_900
	for {
		grpcPort, reservation, err := localcluster.ReservePortBlock()
		require.NoError(t, err)
		t.Cleanup(func() { reservation.Close() })
		if port := grpcPort - seaweed.GRPCPortOffset; port <= maxPort {
			return port
		}
	}
}
