package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestAdoptionAsksEveryReporterAfterAnUnresponsiveOne(t *testing.T) {
	environment := &Environment{Now: time.Unix(1e9, 0), Incarnation: 2, GetServer: func(clustermap.ServerID) ServerState { return ServerState{IsLive: true} }}
	var reports []Report
	for server := range clustermap.ServerID(clustermap.ShardCount) {
		reports = append(reports, Report{Server: server + 1, VolumeReport: protocol.VolumeReport{Volume: 1, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}})
	}
	var planner Planner
	require.Len(t, planner.Plan(environment, &Record{Volume: 1}, reports).Orders, 1)
	require.Empty(t, planner.Plan(environment, &Record{Volume: 1}, reports).Orders)
	environment.Now = environment.Now.Add(orderRetryInterval)
	require.Len(t, planner.Plan(environment, &Record{Volume: 1}, reports).Orders, clustermap.ShardCount)
}
