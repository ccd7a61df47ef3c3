package consensus

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// termIndexBits sets the log index at which a recovery continues: term << termIndexBits. That is above
// every index of an earlier term, including those that only a returning master has.
const termIndexBits = 32

// maxRecoveryOffset bounds a random addition to that index. Masters with empty disks and a slow clock can repeat
// a term, and Raft takes two entries with equal terms and indexes for the same one.
const maxRecoveryOffset = 1 << (termIndexBits - 1)

func (n *Node) runLeadership(ctx context.Context, lead func(ctx context.Context, isRecovery bool)) {
	for isLeader := false; ctx.Err() == nil; {
		termCtx, cancel := context.WithCancel(ctx)
		var term sync.WaitGroup
		if isLeader {
			term.Go(func() { n.leadTerm(termCtx, lead) })
		}
		// The channel keeps only its latest value, so true can follow true. Each is a new term.
		select {
		case isLeader = <-n.raft.LeaderCh():
		case <-ctx.Done():
		}
		cancel()
		term.Wait()
	}
	n.transferLeadership()
}

func (n *Node) leadTerm(ctx context.Context, lead func(ctx context.Context, isRecovery bool)) {
	n.gate.isLeadRunning.Store(true)
	defer n.gate.isLeadRunning.Store(false)
	for !n.mayLead() {
		if !wait.Sleep(ctx, catchUpInterval) {
			return
		}
		if n.isBehindNewestSet() {
			n.transferLeadership()
		}
	}
	n.isLeading.Store(true)
	defer n.isLeading.Store(false)
	term := n.raft.CurrentTerm()
	if n.gate.recoveryTerm.Load() == term {
		n.gate.isCaughtUp.Store(false)
	}
	n.checkedTerm.Store(term)
	isRecovery := !n.gate.isCaughtUp.Load()
	for err := n.prepareLog(term, isRecovery); err != nil; err = n.prepareLog(term, isRecovery) {
		n.config.Logger.Warn("new leader cannot prepare its log", "term", term, "error", err)
		n.transferLeadership()
		if !wait.Sleep(ctx, electionTimeout) {
			return
		}
	}
	n.config.Logger.Info("became the leader", "term", term, "recovery", isRecovery)
	n.isRecovering.Store(isRecovery)
	defer n.isRecovering.Store(false)
	lead(ctx, isRecovery)
}

// prepareLog waits until the FSM has applied the log. In a recovery, another master may have applied
// commands that this log lacks, which Raft never undoes. Restoring the leader's own snapshot at a
// higher index leaves a gap in the log, and so makes every follower replace its FSM.
func (n *Node) prepareLog(term uint64, isRecovery bool) error {
	if err := n.raft.Barrier(enqueueTimeout).Error(); err != nil || !isRecovery {
		return err
	}
	future := n.raft.Snapshot()
	if err := future.Error(); err != nil {
		return err
	}
	metadata, contents, err := future.Open()
	if err != nil {
		return err
	}
	defer contents.Close()
	metadata.Index = term<<termIndexBits + rand.Uint64N(maxRecoveryOffset)
	return n.raft.Restore(metadata, contents, enqueueTimeout)
}

// transferLeadership spares the other masters an election timeout.
func (n *Node) transferLeadership() {
	if n.raft.State() != raft.Leader || len(n.listVoters()) == 1 {
		return
	}
	if err := n.raft.LeadershipTransfer().Error(); err != nil {
		n.config.Logger.Info("leadership was not transferred", "error", err)
	}
}

// TransferLeadership asks the master on address to take over. The caller must be the lead function of Run.
func (n *Node) TransferLeadership(address string) {
	if err := n.raft.LeadershipTransferToServer(raft.ServerID(address), raft.ServerAddress(address)).Error(); err != nil {
		n.config.Logger.Info("leadership was not transferred", "master", address, "error", err)
	}
}
