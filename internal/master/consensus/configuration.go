package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

var errOutdatedConfiguration = fmt.Errorf("%w: the stored masters elect no leader, and --peers replaces them", ErrRestart)

// mergeAddresses returns the sorted union of lists.
func mergeAddresses(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// isDisjoint reports whether two configurations have masters, but none in common.
func isDisjoint(first, second []string) bool {
	return len(first) > 0 && len(second) > 0 && len(mergeAddresses(first, second)) == len(first)+len(second)
}

func listAddresses(configuration raft.Configuration) []string {
	var addresses []string
	for _, server := range configuration.Servers {
		addresses = append(addresses, string(server.Address))
	}
	return addresses
}

func (n *Node) listVoters() []string { return listAddresses(n.raft.GetConfiguration().Configuration()) }

func (n *Node) buildConfiguration() raft.Configuration {
	var configuration raft.Configuration
	for _, address := range n.config.Peers {
		configuration.Servers = append(configuration.Servers, raft.Server{ID: raft.ServerID(address), Address: raft.ServerAddress(address)})
	}
	return configuration
}

// bootstrap writes the first log entry. Masters that do so at the same time write the same one.
func (n *Node) bootstrap() {
	if err := n.raft.BootstrapCluster(n.buildConfiguration()).Error(); err != nil {
		n.config.Logger.Debug("log was not bootstrapped", "error", err)
	}
}

// loadConfiguration replaces a stored configuration of which every address has changed. No master
// would otherwise find itself in it, so none could be elected.
func (n *Node) loadConfiguration(raftConfig raft.Config) error {
	raftConfig.NoSnapshotRestoreOnStart = true
	_, unconnected := raft.NewInmemTransport("")
	stored, err := raft.GetConfiguration(&raftConfig, n.config.FSM, n.storage, n.storage, n.storage, unconnected)
	if err != nil {
		return err
	}
	addresses := listAddresses(stored)
	if err := n.loadSets(addresses); err != nil || len(addresses) != len(n.config.Peers) || !isDisjoint(addresses, n.config.Peers) {
		return err
	}
	n.config.Logger.Info("every master has a new address", "previous", addresses, "current", n.config.Peers)
	return n.readdressMasters()
}

// readdressMasters makes Config.Peers the stored configuration. Raft must not be running.
func (n *Node) readdressMasters() error {
	n.sets.replaceOwnSet(protocol.MasterSet{})
	if err := n.storeSets(); err != nil {
		return err
	}
	_, unconnected := raft.NewInmemTransport("")
	return raft.RecoverCluster(newRaftConfig(n.config), n.config.FSM, n.storage, n.storage, n.storage, unconnected, n.buildConfiguration())
}

// isConfigurationOutdated reports whether a master without a leader may replace its configuration by Config.Peers.
// Every peer must agree, and no other voter may run. Too few have caught up to elect a leader without a recovery, which
// replaces the snapshot of readdressMasters. A shorter list may be a forgotten flag, and would allow two quorums.
func (n *Node) isConfigurationOutdated(states []*protocol.MasterState) bool {
	peers, voters := n.config.Peers, mergeAddresses(n.listVoters())
	if len(voters) == 0 || len(peers) < len(voters) || slices.Equal(peers, voters) || n.gate.isCaughtUp.Load() {
		return false
	}
	agreeingCount, caughtUpCount := 0, 0
	for _, state := range states {
		switch {
		case state == nil || state.IsExcluded:
			continue
		case state.HasLeader || !slices.Equal(state.Peers, peers):
			return false
		case state.IsCaughtUp:
			caughtUpCount++
		}
		agreeingCount++
	}
	return agreeingCount == len(peers) && caughtUpCount <= len(peers)/2
}

// requestJoin reports whether the request must not be repeated. It would replace a running master at its next restart.
func (n *Node) requestJoin(ctx context.Context, leader string) (isRefused bool) {
	request := &protocol.JoinMastersRequest{Address: n.config.Address, Peers: n.config.Peers}
	_, err := protocol.JoinMasters.CallWithTimeout(ctx, enqueueTimeout, n.config.Client, transport.Peer{Address: leader}, request)
	if err != nil {
		n.config.Logger.Warn("cannot join the masters", "leader", leader, "error", err)
	}
	return errors.Is(err, errcode.Conflict)
}

// checkRemovable fails unless each of voters is down or replaced. A replaced master is a voter in a log from a backup.
// Any other excluded master has just started or joined. That error is temporary, so the master on requester asks again.
func (n *Node) checkRemovable(ctx context.Context, voters []string, requester string) (err error) {
	sets := n.sets.getSets()
	for index, state := range n.getMasterStates(ctx, voters) {
		switch address := voters[index]; {
		case state == nil:
		case !state.IsExcluded:
			return errcode.Conflict.Errorf("the --peers of %s omit the running master %s: to replace that one, stop it and restart the new one on an empty directory", requester, address)
		case !sets.isReplaced(address) && !(storedSets{Own: state.MasterSet, Newest: sets.Newest}).isReplaced(address):
			err = errcode.Unavailable.Errorf("the --peers of %s omit the starting master %s: to replace that one, stop it", requester, address)
		}
	}
	return err
}

// handleJoinMasters leaves only voters that request.Peers lists, or changes nothing. It removes before it adds,
// so that the quorum never grows to need an empty master.
func (n *Node) handleJoinMasters(ctx context.Context, _ *transport.Call, request *protocol.JoinMastersRequest) (*protocol.Empty, error) {
	if !n.isJoinRunning.CompareAndSwap(false, true) {
		return nil, errcode.Unavailable.Errorf("the leader is adding another master")
	}
	defer n.isJoinRunning.Store(false)
	if _, err := n.GetMasterState(ctx, request.Address); err != nil {
		return nil, errcode.Unavailable.Errorf("leader cannot reach the advertised address %s: %v", request.Address, err)
	}
	omitted := slices.DeleteFunc(n.listVoters(), func(address string) bool { return slices.Contains(request.Peers, address) })
	if err := n.checkRemovable(ctx, omitted, request.Address); err != nil {
		return nil, err
	}
	// A call that ctx has ended shows nothing about its master.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for _, address := range omitted {
		n.config.Logger.Info("removing a replaced master", "address", address, "replacement", request.Address)
		if err := n.waitForFuture(ctx, func() raft.Future { return n.raft.RemoveServer(raft.ServerID(address), 0, enqueueTimeout) }); err != nil {
			return nil, err
		}
	}
	n.config.Logger.Info("adding a master", "address", request.Address)
	return nil, n.waitForFuture(ctx, func() raft.Future {
		return n.raft.AddVoter(raft.ServerID(request.Address), raft.ServerAddress(request.Address), 0, enqueueTimeout)
	})
}
