package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestStartFailureCountsAsAFailedDirectory(t *testing.T) {
	entry := clustermap.Server{ID: 1, Address: "server:1", Version: 1}
	failure := &protocol.StartFailure{Address: entry.Address, Directory: "/disk"}
	now := time.Unix(1e9, 0)
	createRegistry := func(state masterstate.Server) *Registry {
		return New([]masterstate.Server{state}, now, func(clustermap.VolumeID) {})
	}
	r := createRegistry(masterstate.Server{Entry: entry, DownTime: now})
	advanceTime := func(duration time.Duration) {
		for endTime := now.Add(duration); now.Before(endTime); r.ExpireServers(now) {
			now = now.Add(testTickInterval)
		}
	}
	r.RecordStartFailure(&protocol.StartFailure{Address: "other:1", Directory: "/disk"}, now)
	require.Contains(t, r.FindFailedDirectory(), "other:1", "on a new address")
	advanceTime(StartFailureTimeout + time.Second)
	require.Empty(t, r.FindFailedDirectory())

	r.RecordStartFailure(failure, now)
	require.True(t, r.TakeChanges().Servers[entry.ID], "the failure needs a commit")
	advanceTime(StartFailureTimeout)
	require.Contains(t, r.FindFailedDirectory(), entry.ID.String())
	require.Equal(t, entry, r.GetServer(entry.ID).Entry)

	r = createRegistry(r.GetServer(entry.ID).Server)
	advanceTime(StartFailureTimeout)
	require.Contains(t, r.FindFailedDirectory(), entry.ID.String(), "after a change of leader")
	now = now.Add(time.Hour)
	r.ExpireServers(now)
	require.Contains(t, r.FindFailedDirectory(), entry.ID.String(), "after a pause of the leader")
	advanceTime(time.Second)
	require.Empty(t, r.FindFailedDirectory(), "after the server has stopped")

	r.RecordStartFailure(failure, now)
	advanceTime(time.Second)
	r.ApplyHeartbeat(&protocol.HeartbeatRequest{Server: entry, Cluster: 1, BootID: 1, Sequence: 1}, now)
	require.Empty(t, r.FindFailedDirectory(), "after a successful start")
}

func TestReasonOfADownServerIsTheErrorOfItsStart(t *testing.T) {
	entry, now := clustermap.Server{ID: 1, Address: "server:1", Version: 1}, time.Unix(1e9, 0)
	r := New([]masterstate.Server{{Entry: entry, DownTime: now}}, now, func(clustermap.VolumeID) {})
	r.RecordStartFailure(&protocol.StartFailure{Address: entry.Address, Directory: "/intact", Reason: "/log is missing"}, now)
	fault, reason := r.GetServer(entry.ID).GetFault()
	require.Equal(t, protocol.FaultDown, fault)
	require.Equal(t, "it cannot start: /log is missing", reason)

	for endTime := now.Add(StartFailureTimeout + time.Second); now.Before(endTime); r.ExpireServers(now) {
		now = now.Add(testTickInterval)
	}
	_, reason = r.GetServer(entry.ID).GetFault()
	require.Equal(t, "no heartbeat", reason, "after the server has stopped")
}
