package master

import (
	"context"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// pathCheckInterval is the time for which a server must have no direct path to count against the leader.
const pathCheckInterval = 5 * protocol.HeartbeatInterval

// heartbeatPaths records which nodes the servers reach. It is safe for concurrent use.
type heartbeatPaths struct {
	mutex sync.Mutex
	paths map[heartbeatPath]struct{}
}

type heartbeatPath struct {
	server clustermap.ServerID
	// firstHop is the address of the leader or of a proxy.
	firstHop string
}

func (p *heartbeatPaths) recordPath(path heartbeatPath) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.paths == nil {
		p.paths = map[heartbeatPath]struct{}{}
	}
	p.paths[path] = struct{}{}
}

// takeServerCounts returns the number of servers that have used each first hop since the last call.
func (p *heartbeatPaths) takeServerCounts() map[string]int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := map[string]int{}
	for path := range p.paths {
		counts[path.firstHop]++
	}
	clear(p.paths)
	return counts
}

// watchHeartbeatPaths transfers the leadership to a master that more servers reach, until ctx ends. Servers that
// are down count for no master, and each transfer raises the leader's count, so the leadership does not oscillate.
func (m *master) watchHeartbeatPaths(ctx context.Context) {
	for m.paths.takeServerCounts(); wait.Sleep(ctx, pathCheckInterval); {
		counts, best := m.paths.takeServerCounts(), m.address
		for _, address := range m.consensus.ListMasters() {
			if counts[address] > counts[best] {
				best = address
			}
		}
		if best != m.address {
			m.config.Logger.Warn("transferring the leadership to a master that more servers reach",
				"master", best, "server_count", counts[best], "own_server_count", counts[m.address])
			m.consensus.TransferLeadership(best)
		}
	}
}

func (m *master) handleFindProxy(context.Context, *transport.Call, *protocol.Empty) (*transport.Peer, error) {
	if leader := m.consensus.GetLiveLeader(); (leader == "" || m.client.Peers.IsUnresponsive(leader)) && m.consensus.GetRelay() == "" {
		return nil, errcode.Unavailable.Errorf("master %s reaches no leader", m.address)
	}
	return &transport.Peer{Address: m.address}, nil
}

func (m *master) handleForwardHeartbeat(ctx context.Context, _ *transport.Call, request *protocol.ForwardedHeartbeat) (*protocol.HeartbeatResponse, error) {
	if request.Proxy != "" {
		return m.receiveHeartbeat(ctx, request.Proxy, &request.Heartbeat)
	}
	leader := m.consensus.GetLiveLeader()
	if leader == m.address {
		return m.receiveHeartbeat(ctx, m.address, &request.Heartbeat)
	}
	if relay := m.consensus.GetRelay(); relay != "" && !request.IsRelayed {
		return leaderclient.New(m.client, nil).RelayHeartbeat(ctx, relay, request)
	}
	return leaderclient.New(m.client, []string{leader}).ForwardHeartbeat(ctx, m.address, request)
}
