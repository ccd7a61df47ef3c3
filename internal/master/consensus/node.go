// Package consensus runs the masters' Raft group. It adds what Raft assumes away: a master may return
// with an old or empty disk, so it catches up before it votes.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	electionTimeout = 750 * time.Millisecond
	// commitTimeout bounds how long a follower's map lags an idle leader's.
	commitTimeout   = 20 * time.Millisecond
	maxAppendCount  = 512
	enqueueTimeout  = 5 * time.Second
	snapshotEntries = 32768
)

var (
	// ErrRestart is returned by Open and Run if the caller must open a new node, with empty FSMs.
	ErrRestart = errors.New("the Raft node must restart")
	// ErrLogDiscarded is the ErrRestart after the directory was emptied. The new node catches up from the leader.
	ErrLogDiscarded = fmt.Errorf("%w: discarded the Raft log", ErrRestart)

	errIdentityDiscarded = fmt.Errorf("%w, which precedes a recovery", ErrLogDiscarded)
)

// Config configures one master's Raft node.
type Config struct {
	Directory string
	// Cluster must be the ID that Directory holds, if it holds one.
	Cluster clustermap.ClusterID
	// ReplayFSM is a second, empty FSM. Open applies the stored snapshot and log to it, committed or not.
	// If it panics, the files count as damaged.
	ReplayFSM raft.FSM
	// IsRestricted, if not nil, reports whether earlier releases cannot apply a command or snapshot of the FSM.
	// They refuse a database that holds one, instead of discarding it as damaged.
	IsRestricted func(data []byte) bool
	// GetReplayedCluster returns the cluster ID in ReplayFSM, or zero.
	GetReplayedCluster func() clustermap.ClusterID

	// Address is the master's advertised address, which is also its Raft ID.
	Address string
	// Peers lists the addresses of the masters. It may omit Address.
	Peers  []string
	FSM    raft.FSM
	Client *transport.Client
	Server *transport.Server
	// ListServers returns the servers that the master has heard of.
	ListServers func() []clustermap.Server
	// HasServerMajority reports whether the master leads, and most servers that hold slots send their heartbeats to it.
	HasServerMajority func() bool
	Logger            *slog.Logger
}

// Node is one master's member of the Raft group.
type Node struct {
	config     Config
	raft       *raft.Raft
	storage    *storage
	gate       *voteGate
	membership membership
	// relay is the string of GetRelay.
	relay atomic.Value
	// misdirectedAddresses maps an address on which another master answers to that master, which is logged once.
	misdirectedAddresses sync.Map
	// isLeading is set from the moment that an elected master passes mayLead until its leadership ends.
	isLeading atomic.Bool
	// isJoinRunning is set while the leader changes the configuration.
	isJoinRunning atomic.Bool
	// stopped is closed once Raft has shut down, after which it may never complete a future.
	stopped chan struct{}
	// isRecovering is set from winning a recovery election until the first command is committed.
	isRecovering atomic.Bool
	// checkedTerm is the last term in which gate.isCaughtUp is known to describe the leader's log. A follower
	// has then compared its snapshot with that log, and a leader has decided whether it must recover.
	checkedTerm atomic.Uint64
}

// Open restores the FSM from config.Directory and starts Raft. The caller must then call Run.
func Open(config Config) (*Node, error) {
	config.Peers = mergeAddresses(config.Peers, []string{config.Address})
	raftConfig := newRaftConfig(config)
	storage, err := openStorage(config)
	if err != nil {
		return nil, err
	}
	node := &Node{config: config, storage: storage, gate: newVoteGate(config, raftConfig.Logger), stopped: make(chan struct{})}
	node.gate.isNonMember, node.gate.mayLead = node.isNonMember, node.mayLead
	if err = node.prepareIdentity(); err == nil {
		node.raft, err = raft.NewRaft(raftConfig, config.FSM, storage, storage, storage, node.gate)
	}
	if err != nil {
		return nil, errors.Join(err, node.gate.Close(), storage.close())
	}
	protocol.GetMasterState.Handle(config.Server, node.handleGetMasterState)
	protocol.ExchangeMasterSet.Handle(config.Server, node.handleExchangeMasterSet)
	protocol.JoinMasters.Handle(config.Server, node.handleJoinMasters)
	return node, nil
}

func (n *Node) prepareIdentity() error {
	loaded, err := n.storage.loadIdentity(n.config)
	if err == nil && loaded.Declaration != nil {
		loaded, err = n.storage.applyDeclaration(loaded, n.config.Address)
	}
	if err != nil {
		return err
	}
	n.membership.current = loaded
	return n.storeIdentity()
}

func newRaftConfig(config Config) *raft.Config {
	raftConfig := raft.DefaultConfig()
	raftConfig.LocalID = raft.ServerID(config.Address)
	raftConfig.HeartbeatTimeout = electionTimeout
	raftConfig.ElectionTimeout = electionTimeout
	raftConfig.LeaderLeaseTimeout = electionTimeout
	raftConfig.CommitTimeout = commitTimeout
	raftConfig.MaxAppendEntries = maxAppendCount
	raftConfig.BatchApplyCh = true
	raftConfig.SnapshotThreshold = snapshotEntries
	raftConfig.ShutdownOnRemove = false
	raftConfig.Logger = newRaftLogger(config.Logger)
	return raftConfig
}

// Run takes part in the consensus until ctx ends, then closes the node. Each time the master becomes
// the leader, Run calls lead with an FSM that has applied the whole log, and cancels its context when
// the leadership ends. If isRecovery is set, the log may have lost committed commands, and the first
// command that lead applies must start a higher incarnation.
//
// If the disk fails, Run stops Raft, and returns ErrRestart once the disk takes writes again.
func (n *Node) Run(ctx context.Context, lead func(ctx context.Context, isRecovery bool)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.runCatchUp(groupCtx) })
	group.Go(func() error { return n.runSetChecks(groupCtx) })
	group.Go(func() error { return n.storage.runProbes(groupCtx) })
	group.Go(func() error {
		n.runLeadership(groupCtx, lead)
		return nil
	})
	err := group.Wait()
	shutdownErr := n.raft.Shutdown().Error()
	close(n.stopped)
	switch failure := n.storage.getFailure(); {
	case failure != nil:
		n.config.Logger.Error("this master neither votes nor leads until its directory takes writes again", "error", failure)
		n.storage.waitUntilWritable(ctx)
		err = fmt.Errorf("%w: %w", ErrRestart, failure)
	case errors.Is(err, errIdentityDiscarded):
		// A crash between the two leaves the identity, so the next start discards it.
		err = cmp.Or(removeDurably(n.storage.database.path), removeDurably(n.storage.getIdentityPath()), err)
	case errors.Is(err, ErrLogDiscarded):
		err = cmp.Or(removeDurably(n.storage.database.path), err)
	}
	return errors.Join(err, shutdownErr, n.storage.close())
}

// Apply commits a command and returns the FSM's response. After an error the command may still commit.
func (n *Node) Apply(command []byte) (any, error) {
	future := n.raft.Apply(command, enqueueTimeout)
	if err := future.Error(); err != nil {
		return nil, n.convertError(err)
	}
	if n.isRecovering.CompareAndSwap(true, false) {
		n.gate.isCaughtUp.Store(true)
	}
	return future.Response(), nil
}

// VerifyLeader confirms that the master was the leader after the call started, by committing an empty entry.
// The library's VerifyLeader also counts the replies to requests that were sent before the call.
func (n *Node) VerifyLeader(ctx context.Context) error {
	return n.waitForFuture(ctx, func() raft.Future { return n.raft.Barrier(enqueueTimeout) })
}

// PollFollowers is VerifyLeader without a write to the log, for requests that any reader can cause.
func (n *Node) PollFollowers(ctx context.Context) error {
	// A leader without the replies of a quorum in that time has lost its lease, or waits for its disk.
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	term := n.raft.CurrentTerm()
	if err := n.waitForFuture(ctx, n.raft.VerifyLeader); err != nil {
		return err
	}
	return n.confirmTerm(ctx, term)
}

// waitForFuture returns the result of the future of start, or fails when ctx ends or Raft stops.
func (n *Node) waitForFuture(ctx context.Context, start func() raft.Future) error {
	result := make(chan error, 1)
	go func() { result <- start().Error() }()
	select {
	case err := <-result:
		return n.convertError(err)
	case <-n.stopped:
		return n.convertError(raft.ErrRaftShutdown)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsCaughtUp reports whether the master has caught up since it started, and follows a leader or is one.
func (n *Node) IsCaughtUp() bool {
	return n.checkedTerm.Load() == n.raft.CurrentTerm() && n.gate.isCaughtUp.Load() && n.getLeader() != "" && n.storage.getFailure() == nil
}

// GetLastIndex returns the index of the last entry in the log.
func (n *Node) GetLastIndex() uint64 { return n.raft.LastIndex() }

// ListMasters returns the addresses of the masters, the leader first if it is known.
func (n *Node) ListMasters() []string {
	addresses := n.listVoters()
	if len(addresses) == 0 {
		return slices.Clone(n.config.Peers)
	}
	if index := slices.Index(addresses, n.getLeader()); index > 0 {
		addresses[0], addresses[index] = addresses[index], addresses[0]
	}
	return addresses
}

// GetLiveLeader returns the address of the leader, or "" unless it has sent a request within an election timeout.
func (n *Node) GetLiveLeader() string {
	if n.raft.State() != raft.Leader && time.Since(n.raft.LastContact()) > electionTimeout || !n.membership.isChecked.Load() {
		return ""
	}
	return n.getLeader()
}

func (n *Node) getLeader() string {
	address, _ := n.raft.LeaderWithID()
	return string(address)
}

func (n *Node) convertError(err error) error {
	if err == nil {
		return nil
	}
	return &errcode.Error{Code: errcode.NotLeader, Message: "master " + n.config.Address + ": " + err.Error(), Masters: n.ListMasters()}
}
