package master

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/consensus"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// nodeMonitor is the leader's view of the masters, and of the programs and keys of the servers. It decides nothing.
type nodeMonitor struct {
	consensus *consensus.Node

	mutex   sync.Mutex
	masters map[string]observedMaster
	servers map[clustermap.ServerID]protocol.NodeInfo
	// requiredIndex is the leader's last index of at least one interval ago. A master below it lags.
	requiredIndex uint64
}

type observedMaster struct {
	status    protocol.MasterStatus
	replyTime time.Time
}

func newNodeMonitor(node *consensus.Node) *nodeMonitor {
	return &nodeMonitor{consensus: node, masters: map[string]observedMaster{}, servers: map[clustermap.ServerID]protocol.NodeInfo{}}
}

// run records an event whenever a master goes down or returns, until ctx ends.
func (m *nodeMonitor) run(ctx context.Context, current *scheduler.Scheduler) {
	wasDown := map[string]bool{}
	for current.WaitUntilSettled(ctx) == nil {
		lastIndex := m.consensus.GetLastIndex()
		for _, status := range m.pollMasters(ctx) {
			if isDown := status.Role == protocol.RoleDown; isDown != wasDown[status.Address] && ctx.Err() == nil {
				wasDown[status.Address] = isDown
				if message, reason := describeMasterChange(status); current.RecordEvent("master", message, reason) != nil {
					return
				}
			}
		}
		if !wait.Sleep(ctx, protocol.HeartbeatInterval) {
			return
		}
		m.mutex.Lock()
		m.requiredIndex = lastIndex
		m.mutex.Unlock()
	}
}

func describeMasterChange(status protocol.MasterStatus) (message, reason string) {
	if status.Role == protocol.RoleDown {
		return fmt.Sprintf("master %s is down", status.Address), status.DownReason
	}
	return fmt.Sprintf("master %s has returned", status.Address), "it answers the leader"
}

// pollMasters returns the status of each master, the leader first.
func (m *nodeMonitor) pollMasters(ctx context.Context) []protocol.MasterStatus {
	return parallel.Map(m.consensus.ListMasters(), func(address string) protocol.MasterStatus {
		state, err := m.consensus.GetMasterState(ctx, address)
		return m.recordReply(address, state, err)
	})
}

// recordReply gives a master that has answered before the same timeout as a server.
func (m *nodeMonitor) recordReply(address string, state *protocol.MasterState, err error) protocol.MasterStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	observed := m.masters[address]
	if err != nil {
		if time.Since(observed.replyTime) > registry.HeartbeatTimeout {
			return protocol.MasterStatus{Address: address, Role: protocol.RoleDown, DownReason: err.Error(), NodeInfo: observed.status.NodeInfo}
		}
		return observed.status
	}
	status := protocol.MasterStatus{Address: address, Role: protocol.RoleCatchingUp, NodeInfo: state.Info}
	if state.IsLeader {
		status.Role = protocol.RoleLeader
	} else if state.IsCaughtUp && state.HasLeader && state.LastIndex >= m.requiredIndex {
		status.Role = protocol.RoleFollower
	}
	m.masters[address] = observedMaster{status: status, replyTime: time.Now()}
	return status
}

func (m *nodeMonitor) recordServer(id clustermap.ServerID, info protocol.NodeInfo) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.servers[id] = info
}

// completeStatus adds what the scheduler does not know.
func (m *nodeMonitor) completeStatus(ctx context.Context, status *protocol.ClusterStatus) {
	status.MasterStatuses = m.pollMasters(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range status.Servers {
		status.Servers[index].NodeInfo = m.servers[status.Servers[index].ID]
	}
}
