package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func TestUnresponsiveServersDoNotShortenTheWaitOfAListingForTheLeader(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		expected, readyTime := []clustermap.VolumeID{servicetest.SealedVolume}, time.Now().Add(9900*time.Millisecond)
		protocol.ListVolumes.Handle(f.Master.Server, func(context.Context, *transport.Call, *protocol.Empty) (*protocol.ListVolumesResponse, error) {
			return &protocol.ListVolumesResponse{Volumes: expected, IsComplete: time.Now().After(readyTime)}, nil
		})
		for _, server := range f.Servers {
			server.Proxy.DiscardRequests()
		}
		volumes, err := f.reader.ListVolumes(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, volumes)
	})
}
