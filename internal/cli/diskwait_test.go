package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestDrainOfALogNamesTheDownMemberAndFailsUnlessAJobRuns(t *testing.T) {
	for _, tasks := range [][]protocol.TaskStatus{nil, {{Volume: 7}}} {
		synctest.Test(t, func(t *testing.T) {
			status := &protocol.ClusterStatus{
				Volumes: []protocol.VolumeStatus{{Volume: 7, Health: protocol.Degraded, Members: []clustermap.ServerID{1}}},
				Servers: []protocol.ServerStatus{{Server: clustermap.Server{ID: 1, Address: "server:1"}, Fault: protocol.FaultDown}},
				Tasks:   tasks,
			}
			var notices []string
			monitor := &diskMonitor{
				printNotice:     func(text string) { notices = append(notices, text) },
				findLogObstacle: func(context.Context, []clustermap.VolumeID) string { return describeLogObstacle(status) },
			}
			runFor := func(duration time.Duration) (err error) {
				for deadline := time.Now().Add(duration); err == nil && time.Now().Before(deadline); time.Sleep(time.Second) {
					err = monitor.checkProgress(t.Context(), &protocol.DiskStatus{State: protocol.DiskDraining, LogCount: 1, Reason: "a seal"}, nil)
				}
				return err
			}
			require.NoError(t, runFor(30*time.Second))
			require.Len(t, notices, 1)
			if tasks == nil {
				require.Contains(t, notices[0], "at server:1 is down")
				require.ErrorContains(t, runFor(time.Minute), "at server:1 is down")
			} else {
				require.NoError(t, runFor(time.Hour))
				require.Equal(t, []string{"still waiting: a seal"}, notices)
			}
		})
	}
}
