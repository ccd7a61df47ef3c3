package masterlink

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
)

// maxProxyResponseAge is the time without a response of the leader after which a server forwards no heartbeat.
// It is below the time in which a peer notices a paused leader, so that a proxy does not delay the failover.
const maxProxyResponseAge = protocol.HeartbeatInterval * 3 / 2

// ServePeers makes the server execute the leader's probes and embedded calls, answer the probes of its peers,
// and share its path to the leader with them. Call it before Run.
func (r *Reporter) ServePeers(n *node.Node) {
	r.executor = newExecutor(n, r.wakeUp.Notify)
	protocol.GetBootID.Handle(n.Server, func(context.Context, *transport.Call, *protocol.Empty) (*clustermap.BootID, error) {
		return new(n.BootID), nil
	})
	protocol.Heartbeat.Handle(n.Server, r.forwardHeartbeat)
	r.masters.UseProxies(func() (peers []transport.Peer) {
		for _, server := range n.Map.ListServers() {
			if server.ID != n.ID {
				peers = append(peers, transport.NewPeer(server))
			}
		}
		return peers
	})
}

func (r *Reporter) forwardHeartbeat(ctx context.Context, _ *transport.Call, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	if responseTime := r.responseTime.Load(); responseTime == nil || time.Since(*responseTime) > maxProxyResponseAge {
		return nil, errcode.Unavailable.Errorf("the proxy has had no response of the leader for %s", maxProxyResponseAge)
	}
	return leaderclient.Forward(ctx, r.masters, protocol.Heartbeat, request)
}
