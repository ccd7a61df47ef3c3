package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestMissingLogsMatterOnlyAfterAnUpload(t *testing.T) {
	placement := &clustermap.Placement{Volume: 1, Replicas: []clustermap.ServerID{1, 2, 3}}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	getLiveServer := func(clustermap.ServerID) ServerState { return ServerState{IsLive: true} }
	require.Equal(t, protocol.Healthy, AssessVolume(placement, nil, getLiveServer).Health)

	report := Report{Server: 4}
	report.HasUploadMark = true
	require.Equal(t, protocol.Unreadable, AssessVolume(placement, []Report{report}, getLiveServer).Health)
}

func TestMarkedLogDegradesItsVolume(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	require.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
	f.editReport(f.record.Placement.Replicas[0]).Replica.IsMarked = true
	require.Equal(t, protocol.Degraded, f.planAfter(0).Status.Health)
}
