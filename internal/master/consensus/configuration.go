package consensus

import (
	"context"
	"errors"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// mergeAddresses returns the sorted union of lists.
func mergeAddresses(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func listAddresses(configuration raft.Configuration) []string {
	var addresses []string
	for _, server := range configuration.Servers {
		addresses = append(addresses, string(server.Address))
	}
	return addresses
}

func (n *Node) listVoters() []string { return listAddresses(n.raft.GetConfiguration().Configuration()) }

func buildConfiguration(addresses []string) raft.Configuration {
	var configuration raft.Configuration
	for _, address := range addresses {
		configuration.Servers = append(configuration.Servers, raft.Server{ID: raft.ServerID(address), Address: raft.ServerAddress(address)})
	}
	return configuration
}

// bootstrap replaces a lost log by one with the masters of the newest set. Masters that do so at the same time write the same entry.
func (n *Node) bootstrap() {
	current := n.membership.getIdentity()
	if !current.Own.Contains(n.config.Address) || current.Newest.IsNewerThan(current.Own) {
		return
	}
	if err := n.raft.BootstrapCluster(buildConfiguration(current.Own.Addresses)).Error(); err != nil {
		n.config.Logger.Debug("log was not bootstrapped", "error", err)
	}
}

// requestJoin asks leader to add the master, unless it has removed or refused it. A repeated request would replace a
// running master at its next restart.
func (n *Node) requestJoin(ctx context.Context, leader *protocol.MasterState) error {
	current := n.membership.getIdentity()
	if slices.Equal(current.RefusedPeers, n.config.Peers) || current.wasRemovedBy(leader.MasterSet, n.config.Address) {
		return nil
	}
	// The quorum may need this master's vote as soon as the leader has added it.
	if err := n.recordAdmission(protocol.MasterSet{Version: leader.MasterSet.Version}); err != nil {
		return err
	}
	request := &protocol.JoinMastersRequest{Address: n.config.Address, Peers: n.config.Peers}
	_, err := protocol.JoinMasters.CallWithTimeout(ctx, enqueueTimeout, n.config.Client, transport.Peer{Address: leader.Address}, request)
	if err != nil {
		n.config.Logger.Warn("cannot join the masters", "leader", leader.Address, "error", err)
	}
	if errors.Is(err, errcode.Conflict) {
		n.membership.updateIdentity(func(updated *identity) { updated.RefusedPeers = n.config.Peers })
	}
	return nil
}

// recordAdmission durably makes set the own one, unless the master has been caught up in another.
func (n *Node) recordAdmission(set protocol.MasterSet) error {
	n.membership.updateIdentity(func(updated *identity) {
		if len(updated.Own.Addresses) == 0 && !updated.precedesRecovery() {
			updated.replaceOwnSet(set)
		}
	})
	return n.storeIdentity()
}

// checkRemovable fails unless each of voters is down or superseded. Any other excluded master has just started.
// That error is temporary, so the master on requester asks again.
func (n *Node) checkRemovable(ctx context.Context, voters []string, requester string) (err error) {
	newest := n.membership.getIdentity().Newest
	for index, state := range n.getMasterStates(ctx, voters) {
		switch address := voters[index]; {
		case state == nil:
		case !state.IsExcluded:
			return errcode.Conflict.Errorf("the --peers of %s omit the running master %s: to replace that one, stop it and restart the new one on an empty directory", requester, address)
		case !(identity{Own: state.MasterSet, Newest: newest}).isSuperseded(address):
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
