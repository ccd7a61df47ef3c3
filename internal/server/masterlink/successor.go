package masterlink

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// successorTimeout is the time for which no witness must reach a successor. It exceeds a restart.
const successorTimeout = 15 * time.Second

// WaitUntilSuccessorStops returns false if ctx ends first. It relies on the probes of other servers, because
// two boots that cannot reach each other would otherwise supersede each other in turn.
func WaitUntilSuccessorStops(ctx context.Context, n *node.Node) bool {
	reachedTime, failedWitnesses := time.Now(), map[clustermap.ServerID]bool{}
	for wait.Sleep(ctx, protocol.HeartbeatInterval) {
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
		// With fewer peers, a new boot could not catch up anyway.
		if time.Since(reachedTime) > successorTimeout && len(failedWitnesses) >= clustermap.QuorumSize-1 {
			return true
		}
	}
	return false
}
