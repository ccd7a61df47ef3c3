package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestStatusShowsOperationsRepairTimesAndDrainedServers(t *testing.T) {
	status := &protocol.ClusterStatus{
		Servers: []protocol.ServerStatus{
			{Server: clustermap.Server{ID: 1, Address: "a:1"}, IsLive: true, IsDraining: true, IsDrained: true},
			{Server: clustermap.Server{ID: 2, Address: "b:1"}, Fault: protocol.FaultDown, RepairTime: time.Now().Add(time.Hour + 30*time.Minute)},
		},
		Operations: []protocol.OperationProgress{
			{Kind: protocol.OperationDrain, Server: 2, DoneCount: 3, TotalCount: 9, RemainingSeconds: 90},
			{Kind: protocol.OperationRebalance, IsAutomatic: true, TotalCount: 40, IsTotalEstimated: true},
		},
	}
	assert.Regexp(t, `drain b:1 +3 of 9 +about 1m30s *\nrebalance \(automatic\) +0 of about 40 +unknown`, formatOperations(status))
	assert.Regexp(t, `a:1 +drained `, formatServers(status.Servers, 5))
	assert.Regexp(t, `b:1 .* starts within 1h`, formatFaults(status.ListUnusableServers(), 5))
}
