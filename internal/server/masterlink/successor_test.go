package masterlink

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestSupersededServerResumesAtToleranceZeroOnlyIfNoRepairCanRaiseIt(t *testing.T) {
	for _, testCase := range []struct {
		tolerance, liveCount int
		isResumed            bool
	}{{0, clustermap.QuorumSize, true}, {0, clustermap.QuorumSize + 1, false}, {1, clustermap.QuorumSize + 1, true}} {
		leader := nodetest.Start(t, memfs.New(), clustermap.NewMap())
		protocol.GetStatus.Handle(leader.Server, func(context.Context, *transport.Call, *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
			servers := append(slices.Repeat([]protocol.ServerStatus{{IsLive: true}}, testCase.liveCount), protocol.ServerStatus{})
			return &protocol.ClusterStatus{FailureTolerance: testCase.tolerance, Servers: servers}, nil
		})
		protocol.CheckStop.Handle(leader.Server, func(context.Context, *transport.Call, *protocol.CheckStopRequest) (*protocol.CheckStopResponse, error) {
			return &protocol.CheckStopResponse{}, nil
		})
		err := checkRedundancy(t.Context(), 1, leaderclient.New(leader.Client, []string{leader.Self().Address}))
		require.Equal(t, testCase.isResumed, err == nil, "%+v: %v", testCase, err)
	}
}
