package masterlink

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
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
	protocol.ExchangeMasterSet.Handle(n.Server, func(_ context.Context, _ *transport.Call, offered *protocol.MasterSet) (*protocol.MasterSetReport, error) {
		r.masters.MergeMasterSet(*offered)
		return r.masters.BuildMasterSetReport(), nil
	})
	protocol.FindProxy.Handle(n.Server, func(context.Context, *transport.Call, *protocol.Empty) (*transport.Peer, error) {
		return new(cmp.Or(r.masters.GetProxy(), transport.NewPeer(n.Self()))), r.checkLeaderAnswers()
	})
	protocol.ForwardHeartbeat.Handle(n.Server, func(ctx context.Context, _ *transport.Call, request *protocol.ForwardedHeartbeat) (*protocol.HeartbeatResponse, error) {
		if err := r.checkLeaderAnswers(); err != nil {
			return nil, err
		}
		return r.masters.ForwardHeartbeat(ctx, n.Self().Address, request)
	})
	promauto.With(n.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bellstore_uses_heartbeat_proxy", Help: "1 while a peer forwards this server's heartbeats to the leader.",
	}, func() float64 {
		if r.masters.GetProxy().Address == "" {
			return 0
		}
		return 1
	})
	r.masters.UseProxies(func() []transport.Peer { return listPeers(n) })
}

func listPeers(n *node.Node) (peers []transport.Peer) {
	for _, server := range n.Map.ListServers() {
		if server.ID != n.ID {
			peers = append(peers, transport.NewPeer(server))
		}
	}
	return peers
}

func (r *Reporter) checkLeaderAnswers() error {
	if responseTime := r.responseTime.Load(); responseTime == nil || time.Since(*responseTime) > maxProxyResponseAge {
		return errcode.Unavailable.Errorf("the proxy has had no response of the leader for %s", maxProxyResponseAge)
	}
	return nil
}
