package consensus

import (
	"context"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func mergeAddresses(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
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

// readdressMasters replaces a stored configuration of which every address has changed. No master
// would otherwise find itself in it, so none could be elected.
func (n *Node) readdressMasters(raftConfig raft.Config) error {
	raftConfig.NoSnapshotRestoreOnStart = true
	_, unconnected := raft.NewInmemTransport("")
	stored, err := raft.GetConfiguration(&raftConfig, n.config.FSM, n.storage, n.storage, n.storage, unconnected)
	if err != nil {
		return err
	}
	addresses := listAddresses(stored)
	if len(addresses) != len(n.config.Peers) || !isDisjoint(addresses, n.config.Peers) {
		return nil
	}
	n.config.Logger.Info("every master has a new address", "previous", addresses, "current", n.config.Peers)
	return raft.RecoverCluster(&raftConfig, n.config.FSM, n.storage, n.storage, n.storage, unconnected, n.buildConfiguration())
}

func (n *Node) requestJoin(ctx context.Context, leader string) {
	request := &protocol.JoinMastersRequest{Address: n.config.Address, Peers: n.config.Peers}
	if _, err := protocol.JoinMasters.CallWithTimeout(ctx, enqueueTimeout, n.config.Client, transport.Peer{Address: leader}, request); err != nil {
		n.config.Logger.Warn("cannot join the masters", "leader", leader, "error", err)
	}
}

// handleJoinMasters removes before it adds, so that the quorum never grows to need an empty master.
func (n *Node) handleJoinMasters(ctx context.Context, _ *transport.Call, request *protocol.JoinMastersRequest) (*protocol.Empty, error) {
	if _, err := n.GetMasterState(ctx, request.Address); err != nil {
		return nil, errcode.Unavailable.Errorf("leader cannot reach the advertised address %s: %v", request.Address, err)
	}
	for _, address := range n.listVoters() {
		if slices.Contains(request.Peers, address) {
			continue
		}
		if _, err := n.GetMasterState(ctx, address); err == nil {
			continue
		}
		n.config.Logger.Info("removing a replaced master", "address", address, "replacement", request.Address)
		if err := n.raft.RemoveServer(raft.ServerID(address), 0, enqueueTimeout).Error(); err != nil {
			return nil, n.convertError(err)
		}
	}
	n.config.Logger.Info("adding a master", "address", request.Address)
	return nil, n.convertError(n.raft.AddVoter(raft.ServerID(request.Address), raft.ServerAddress(request.Address), 0, enqueueTimeout).Error())
}
