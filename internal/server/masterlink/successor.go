package masterlink

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// successorTimeout is the time for which no witness must reach a successor. It exceeds a restart.
const successorTimeout = 15 * time.Second

// WaitUntilSuccessorStops returns true once the successor is unreachable and no volume depends on its disks, or
// false if ctx ends first. It relies on the probes of other servers, because two boots that cannot reach each
// other would otherwise supersede each other in turn.
func WaitUntilSuccessorStops(ctx context.Context, n *node.Node, masters *leaderclient.Client) bool {
	reachedTime, failedWitnesses := time.Now(), map[clustermap.ServerID]bool{}
	isUnreachable := func() bool {
		// With fewer peers, a new boot could not catch up anyway.
		return time.Since(reachedTime) > successorTimeout && len(failedWitnesses) >= clustermap.QuorumSize-1
	}
	var checkTime time.Time
	for wait.Sleep(ctx, protocol.HeartbeatInterval) {
		// The check takes seconds, so the probes follow it.
		isRedundant := false
		if isUnreachable() && time.Since(checkTime) > successorTimeout {
			err := checkRedundancy(ctx, n.ID, masters)
			if checkTime, isRedundant = time.Now(), err == nil; !isRedundant {
				n.Logger.Error("the later start of this server is unreachable, and its disks may be needed; bring it back, or restart this server with --reclaim-id if they are lost", "error", err)
			}
		}
		peers, probe := listPeers(n), &protocol.Probe{Target: n.GetPeer(n.ID)}
		for reply := range parallel.Stream(rand.Perm(len(peers))[:min(len(peers), clustermap.ShardCount)], func(index int) (*protocol.ProbeResult, error) {
			return protocol.RunProbe.CallWithTimeout(ctx, 2*probeTimeout, n.Client, peers[index], probe)
		}) {
			switch {
			case reply.Err != nil:
			// A successor may have advertised the address of this process.
			case reply.Value.Failure != "" || reply.Value.BootID == n.BootID:
				failedWitnesses[peers[reply.Item].ID] = true
			default:
				reachedTime = time.Now()
				clear(failedWitnesses)
			}
		}
		if isRedundant && isUnreachable() {
			return true
		}
	}
	return false
}

// checkRedundancy fails unless the leader proves that the servers other than id hold every acknowledged upload
// and delete. A paused successor cannot be told from a stopped one, and a new boot takes its disks out of service.
func checkRedundancy(ctx context.Context, id clustermap.ServerID, masters *leaderclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	status, err := leaderclient.Call(ctx, masters, protocol.GetStatus, &protocol.StatusRequest{})
	if err != nil {
		return err
	}
	// CheckStop knows only the files in the last report of the successor, which may have taken uploads since.
	hasNoNeededLog := slices.ContainsFunc(status.Servers, func(server protocol.ServerStatus) bool { return server.ID == id && server.HasNoNeededLog })
	if count := status.VolumeCounts.MayLackPhotos; count > 0 && !hasNoNeededLog {
		return errcode.Unavailable.Errorf("%d volumes may lack photos, and server %s may have a log of one", count, id)
	}
	// No read has verified the last copy of a photo, so it may be corrupt. The seal or the repair that follows reads it.
	// Without a further live server, only this boot can raise the tolerance.
	liveServers := slices.DeleteFunc(status.Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })
	if status.FailureTolerance == 0 && len(liveServers) > clustermap.QuorumSize {
		return errcode.Unavailable.Errorf("a volume has a failure tolerance of 0 without server %s", id)
	}
	response, err := leaderclient.Call(ctx, masters, protocol.CheckStop, &protocol.CheckStopRequest{Servers: []string{id.String()}})
	if err == nil && len(response.UnreadableVolumes) > 0 {
		return errcode.Unavailable.Errorf("%d volumes are unreadable without server %s", len(response.UnreadableVolumes), id)
	}
	return err
}
