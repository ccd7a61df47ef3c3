package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	catchUpInterval = 100 * time.Millisecond
	// leaderlessDelay gives the masters that have caught up time to elect a leader among themselves.
	leaderlessDelay = 4 * electionTimeout
)

// catchUp is the state of the loop that decides when the master may vote.
type catchUp struct {
	*Node
	lastLeaderTime time.Time
	// checkedLeader is the leader of checkedTerm until it is lost. Masters that forgot that term may repeat it.
	checkedLeader string
	// minTerm is the Unix time of the start in seconds. It exceeds every term that the disk may have
	// forgotten, because on average terms rise more slowly than the clock.
	minTerm uint64
	// targetIndex is the last index that a leader reported.
	targetIndex uint64
	// conflictTerm is the last term whose leader lacked the stored snapshot, and conflictTime is when that was first seen.
	conflictTerm uint64
	conflictTime time.Time
}

func (n *Node) runCatchUp(ctx context.Context) error {
	loop := catchUp{Node: n, lastLeaderTime: time.Now(), minTerm: uint64(time.Now().Unix())}
	for ticks := time.Tick(catchUpInterval); ; {
		if err := loop.checkSnapshot(ctx); err != nil {
			return err
		}
		if n.IsCaughtUp() {
			loop.lastLeaderTime, loop.targetIndex = time.Now(), 0
		} else if err := loop.pollMasters(ctx); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkSnapshot returns ErrLogDiscarded if the stored snapshot descends from another recovery than the leader's
// log, and is not older. Raft takes a snapshot as committed, so it would neither
// apply the leader's entries at lower indexes nor keep the leader's snapshot of a lower term.
func (c *catchUp) checkSnapshot(ctx context.Context) error {
	address, term := c.getLeader(), c.raft.CurrentTerm()
	if address != c.checkedLeader {
		c.checkedLeader = ""
	}
	if address == "" || address == c.config.Address || term == c.checkedTerm.Load() && address == c.checkedLeader {
		return nil
	}
	// The snapshot is listed first, so that one from this leader is not newer than the leader's reply.
	snapshot, _, err := c.storage.getSnapshot()
	leader, leaderErr := c.GetMasterState(ctx, address)
	if isKnown := err == nil && leaderErr == nil; !isKnown || !leader.IsLeader || leader.Term != term {
		return nil
	}
	if !hasConflict(snapshot, leader) {
		c.checkedLeader = address
		c.checkedTerm.Store(term)
		return nil
	}
	if c.conflictTerm != term {
		c.conflictTerm, c.conflictTime = term, time.Now()
	}
	// A recovering leader is about to replace the snapshot, unless it needs this master to commit its log first.
	if !leader.IsCaughtUp && time.Since(c.conflictTime) < leaderlessDelay {
		return nil
	}
	return fmt.Errorf("%w: leader %s recovered in term %d, and lacks the snapshot with index %d and term %d",
		ErrLogDiscarded, address, leader.LastIndex>>termIndexBits, snapshot.Index, snapshot.Term)
}

// hasConflict reports whether snapshot is neither part of the log of leader, nor older than its snapshot.
func hasConflict(snapshot snapshotMetadata, leader *protocol.MasterState) bool {
	recoveryTerm := leader.LastIndex >> termIndexBits
	return snapshot.Term > recoveryTerm && snapshot.Index>>termIndexBits != recoveryTerm ||
		snapshot.Index > leader.LastIndex || snapshot.Term > leader.SnapshotTerm && snapshot.Index < leader.SnapshotIndex
}

func (c *catchUp) pollMasters(ctx context.Context) error {
	states := c.getMasterStates(ctx, c.listRelatedMasters())
	isColdStart, hasAnyLog, term := true, false, uint64(0)
	for _, state := range states {
		isColdStart = isColdStart && state != nil && !state.IsCaughtUp
		switch {
		case state == nil:
		case state.MasterSet.Version != 0 && c.membership.getIdentity().Newest.StartsAfter(state.MasterSet):
			// That master precedes a recovery.
		case state.IsLeader:
			return c.followLeader(ctx, state)
		case state.LastIndex > 0:
			// Raft's leader steps down for a follower's higher term, but does not adopt it, and nor would its successors.
			hasAnyLog, term = true, max(term, state.Term)
		}
	}
	mayVote := c.membership.isChecked.Load() && c.membership.getIdentity().isAdmitted()
	isLeaderless := mayVote && (isColdStart || time.Since(c.lastLeaderTime) > leaderlessDelay)
	if isLeaderless && !hasAnyLog {
		c.bootstrap()
	}
	if isLeaderless {
		term = max(term, c.minTerm)
	}
	// Only a master with a log can be a candidate. One with a term alone could not bootstrap.
	if c.raft.LastIndex() > 0 && c.raft.CurrentTerm() < term {
		if err := c.gate.raiseTerm(term); err != nil {
			return fmt.Errorf("raise the Raft term to %d: %w", term, err)
		}
	}
	c.gate.isLeaderless.Store(isLeaderless)
	return nil
}

// learnMinLeaderTerm needs the term of a caught-up master of every majority of voters. It repeats while
// leader is refused, because the masters that held a higher term may have lost their disks.
func (c *catchUp) learnMinLeaderTerm(ctx context.Context, leader *protocol.MasterState) {
	minTerm := c.gate.minLeaderTerm.Load()
	if minTerm != unknownTerm && leader.Term >= minTerm {
		return
	}
	voters, caughtUpCount, term := leader.Masters, 0, uint64(firstTerm)
	for _, state := range c.getMasterStates(ctx, voters) {
		if state != nil && state.IsCaughtUp {
			caughtUpCount, term = caughtUpCount+1, max(term, state.Term)
		}
	}
	if caughtUpCount >= len(voters)-len(voters)/2 {
		c.gate.minLeaderTerm.CompareAndSwap(minTerm, term)
	}
}

func (c *catchUp) followLeader(ctx context.Context, leader *protocol.MasterState) error {
	c.lastLeaderTime = time.Now()
	c.gate.isLeaderless.Store(false)
	c.mergeReportedSet(leader.MasterSet)
	if c.membership.getIdentity().precedesRecovery() {
		// The operator of the recovery has named this master, which may then join like an empty one.
		if leader.IsCaughtUp && slices.Contains(slices.Concat(leader.Peers, leader.Masters), c.config.Address) {
			return fmt.Errorf("%w, whose leader is %s", errIdentityDiscarded, leader.Address)
		}
		return nil
	}
	c.learnMinLeaderTerm(ctx, leader)
	switch {
	case !leader.IsCaughtUp:
		// The leader has not committed its recovery yet.
	case !slices.Contains(leader.Masters, c.config.Address):
		return c.requestJoin(ctx, leader)
	default:
		// The target trails the leader by one poll, so that a busy log can be caught.
		isFollowing := c.membership.isChecked.Load() && c.getLeader() == leader.Address && c.checkedTerm.Load() == leader.Term
		if isFollowing && c.targetIndex != 0 && c.raft.AppliedIndex() >= c.targetIndex {
			if err := c.recordAdmission(leader.MasterSet); err != nil {
				return err
			}
			c.gate.isCaughtUp.Store(true)
		}
		c.targetIndex = leader.LastIndex
	}
	return nil
}
