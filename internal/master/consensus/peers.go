package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const stateTimeout = 500 * time.Millisecond

// getMasterStates returns nil for each master that does not answer.
func (n *Node) getMasterStates(ctx context.Context, addresses []string) []*protocol.MasterState {
	return parallel.Map(addresses, func(address string) *protocol.MasterState {
		state, _ := n.GetMasterState(ctx, address)
		return state
	})
}

// GetRelay returns a voter that has a leader, if this master had no link to a leader at its last poll. Otherwise it returns "".
func (n *Node) GetRelay() string {
	relay, _ := n.relay.Load().(string)
	return relay
}

// updateRelay takes the states of the masters that have answered a poll.
func (n *Node) updateRelay(states []*protocol.MasterState) {
	leader, voters, relay := n.GetLiveLeader(), n.listVoters(), ""
	reachesLeader := slices.ContainsFunc(states, func(state *protocol.MasterState) bool { return state.Address == leader })
	for _, state := range states {
		isCandidate := state.HasLeader && state.IsCaughtUp && state.Address != n.config.Address && slices.Contains(voters, state.Address)
		if isCandidate && !reachesLeader && n.membership.isChecked.Load() && (relay == "" || state.IsLeader) {
			relay = state.Address
		}
	}
	n.relay.Store(relay)
}

// confirmTerm returns nil once a majority of the voters has reported term, so that no later term had a leader
// at the start of the call.
func (n *Node) confirmTerm(ctx context.Context, term uint64) error {
	voters := n.listVoters()
	results := make(chan bool, len(voters))
	for _, address := range voters {
		go func() {
			state, err := n.GetMasterState(ctx, address)
			results <- err == nil && state.Term == term
		}()
	}
	confirmationCount := 0
	for range voters {
		if <-results {
			confirmationCount++
		}
		if 2*confirmationCount > len(voters) {
			return nil
		}
	}
	return errcode.Unavailable.Errorf("only %d of %d masters have confirmed term %d", confirmationCount, len(voters), term)
}

// GetMasterState fails for a master of another cluster, with a failed disk, or that advertises another address.
func (n *Node) GetMasterState(ctx context.Context, address string) (*protocol.MasterState, error) {
	if address == n.config.Address {
		return n.handleGetMasterState(ctx, nil, nil)
	}
	state, err := protocol.GetMasterState.CallWithTimeout(ctx, stateTimeout, n.config.Client, transport.Peer{Address: address}, &protocol.Empty{})
	switch {
	case err != nil:
		return nil, err
	case state.Cluster != n.config.Cluster:
		return nil, errcode.Conflict.Errorf("the master on %s belongs to cluster %s, expected %s", address, state.Cluster, n.config.Cluster)
	case state.Address != address:
		n.config.Client.RefreshHost(address)
		err = errcode.Unavailable.Errorf("the master on %s advertises %s: its DNS record is outdated, or --peers does not list it by its advertised address", address, state.Address)
		if previous, _ := n.misdirectedAddresses.Swap(address, state.Address); previous != state.Address {
			n.config.Logger.Error(err.Error())
		}
		return nil, err
	}
	n.misdirectedAddresses.Delete(address)
	return state, nil
}

// handleExchangeMasterSet tells "master recover" of a leader also while no server runs.
func (n *Node) handleExchangeMasterSet(ctx context.Context, _ *transport.Call, _ *protocol.MasterSet) (*protocol.MasterSetReport, error) {
	state, err := n.handleGetMasterState(ctx, nil, nil)
	if err != nil {
		return nil, err
	}
	return &protocol.MasterSetReport{MasterSet: state.MasterSet, HasLeader: state.HasLeader}, nil
}

func (n *Node) handleGetMasterState(context.Context, *transport.Call, *protocol.Empty) (*protocol.MasterState, error) {
	if failure := n.storage.getFailure(); failure != nil {
		return nil, errcode.Unavailable.Errorf("%v", failure)
	}
	snapshot, _, err := n.storage.getSnapshot()
	if err != nil {
		return nil, err
	}
	isChecked, isLeader := n.membership.isChecked.Load(), n.raft.State() == raft.Leader && n.mayLead()
	leader := n.getLeader()
	return &protocol.MasterState{
		Address:       n.config.Address,
		Cluster:       n.config.Cluster,
		IsLeader:      isLeader,
		HasLeader:     isLeader || isChecked && leader != "" && leader != n.config.Address,
		IsCaughtUp:    n.IsCaughtUp() || !isLeader && n.gate.isCaughtUp.Load(),
		LastIndex:     n.raft.LastIndex(),
		Term:          n.raft.CurrentTerm(),
		Masters:       n.listVoters(),
		Info:          protocol.GetNodeInfo(n.config.Client),
		Peers:         n.config.Peers,
		MasterSet:     n.GetMasterSet(),
		IsExcluded:    !isChecked,
		SnapshotIndex: snapshot.Index,
		SnapshotTerm:  snapshot.Term,
	}, nil
}
