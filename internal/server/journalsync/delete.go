package journalsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	// maxPendingDeletes limits the deletes that one server coordinates at a time.
	maxPendingDeletes = 4096
	// maxCallsPerMember limits the unanswered calls of one delete to one member. Each holds a connection.
	maxCallsPerMember = 3
	// resendInterval is the time after which a call is repeated although it is unanswered or was confirmed.
	// One call per round would keep a slow cluster slow.
	resendInterval = 1500 * time.Millisecond
)

// pendingDelete is shared by a delete and its retries. err is set before done is closed.
type pendingDelete struct {
	done chan struct{}
	err  error
}

// memberCalls is the state of one delete's calls to one member.
type memberCalls struct {
	// unsentRounds have one placement, and so one request. A single call delivers it for all of them.
	// None may be skipped: a round needs a quorum by itself, and slow members would each skip different ones.
	unsentRounds    []*lease.Round
	unansweredCount int
	nextCallTime    time.Time
	// hasConfirmed is set if a confirmation has arrived since the last call.
	hasConfirmed bool
}

func (c *memberCalls) isCallDue() bool {
	isNew := func(round *lease.Round) bool { return !round.IsRepeat }
	return len(c.unsentRounds) > 0 && c.unansweredCount < maxCallsPerMember &&
		(time.Until(c.nextCallTime) <= 0 || c.hasConfirmed && slices.ContainsFunc(c.unsentRounds, isNew))
}

func (c *memberCalls) recordReply(reply roundReply) {
	c.unansweredCount--
	if c.hasConfirmed = reply.err == nil && reply.response.Epoch == reply.rounds[0].Placement.Epoch; !c.hasConfirmed {
		c.nextCallTime = time.Time{}
	}
}

type roundReply struct {
	rounds   []*lease.Round
	server   clustermap.ServerID
	response *protocol.TombstoneResponse
	err      error
}

// Delete returns nil once no read can return the photo. The caller has checked that the photo
// exists or has a local tombstone, in which case recordSize is ignored. The delete continues after
// ctx ends, so that a retry can join it.
func (t *Table) Delete(ctx context.Context, id photoid.ID, recordSize uint32) error {
	if existing, found := t.findTombstone(id); found {
		recordSize = existing.RecordSize
	}
	pending, err := t.startOrJoinDelete(id, recordSize)
	if err != nil {
		return err
	}
	select {
	case <-pending.done:
		return pending.err
	case <-ctx.Done():
		return errcode.Unavailable.Errorf("delete of photo %s is still in progress: %v", id.Redacted(), ctx.Err())
	case <-t.lifetime.Done():
		return errClosed
	}
}

// StartDelete makes one attempt, in the background, to delete a needle whose ID no caller has received.
func (t *Table) StartDelete(id photoid.ID, recordSize uint32) {
	_, _ = t.startOrJoinDelete(id, recordSize) // No acknowledgement depends on the result.
}

var errClosed = errcode.Unavailable.Errorf("server is shutting down")

func (t *Table) startOrJoinDelete(id photoid.ID, recordSize uint32) (*pendingDelete, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pending := t.deletes[id]; pending != nil {
		return pending, nil
	}
	placement := t.member.GetStatus(id.Volume).Placement
	if placement == nil || !placement.HasMember(t.node.ID) {
		return nil, t.newNotMemberError(id.Volume)
	}
	if len(t.deletes) >= maxPendingDeletes {
		return nil, errcode.Overloaded.Errorf("server %s has %d deletes in progress", t.node.ID, maxPendingDeletes)
	}
	pending := &pendingDelete{done: make(chan struct{})}
	t.deletes[id] = pending
	t.startTask(func() {
		pending.err = t.coordinateDelete(placement, protocol.TombstoneRequest{ID: id, RecordSize: recordSize})
		t.mutex.Lock()
		delete(t.deletes, id)
		t.mutex.Unlock()
		close(pending.done)
	})
	return pending, nil
}

func (t *Table) coordinateDelete(placement *clustermap.Placement, request protocol.TombstoneRequest) error {
	ctx, cancel := context.WithCancel(t.lifetime)
	defer cancel()
	deletion := lease.NewDeletion(placement, t.readClock())
	replies := make(chan roundReply)
	members := map[clustermap.ServerID]*memberCalls{}
	lastFailure := "members are silent or catching up"
	for {
		step := deletion.Advance(t.readClock())
		if step.Outcome != lease.InProgress {
			t.metrics.deletes[step.Outcome].Inc()
			if step.Outcome != lease.TimedOut {
				return nil
			}
			return errcode.Unavailable.Errorf("fewer than %d slots confirmed the delete of photo %s: %s",
				clustermap.QuorumSize, request.ID.Redacted(), lastFailure)
		}
		if step.Round != nil {
			queueRound(step.Round, members)
		}
		t.sendRounds(ctx, request, members, replies)
		select {
		case reply := <-replies:
			members[reply.server].recordReply(reply)
			if reply.err != nil {
				lastFailure = fmt.Sprintf("server %s: %v", reply.server, reply.err)
				continue
			}
			for _, round := range reply.rounds {
				deletion.HandleReply(round, reply.server, reply.response)
			}
		case <-time.After(step.WakeTime - t.readClock()):
		case <-ctx.Done():
			return errClosed
		}
	}
}

func queueRound(round *lease.Round, members map[clustermap.ServerID]*memberCalls) {
	isObsolete := func(unsent *lease.Round) bool { return unsent.Placement != round.Placement }
	for _, server := range round.Placement.Holders() {
		if members[server] == nil {
			members[server] = &memberCalls{}
		}
		members[server].unsentRounds = append(slices.DeleteFunc(members[server].unsentRounds, isObsolete), round)
	}
}

// sendRounds starts the calls that are due. It runs in a task, so it may add tasks while Close waits.
func (t *Table) sendRounds(ctx context.Context, template protocol.TombstoneRequest, members map[clustermap.ServerID]*memberCalls, replies chan<- roundReply) {
	for server, calls := range members {
		if !calls.isCallDue() {
			continue
		}
		rounds, request := calls.unsentRounds, template
		*calls = memberCalls{unansweredCount: calls.unansweredCount + 1, nextCallTime: time.Now().Add(resendInterval)}
		t.tasks.Go(func() {
			request.Route = t.node.Map.BuildRoute(rounds[0].Placement)
			response, err := t.sendTombstone(ctx, server, &request)
			select {
			case replies <- roundReply{rounds, server, response, err}:
			case <-ctx.Done():
			}
		})
	}
}

func (t *Table) sendTombstone(ctx context.Context, server clustermap.ServerID, request *protocol.TombstoneRequest) (*protocol.TombstoneResponse, error) {
	if server == t.node.ID {
		return t.handleStoreTombstone(ctx, nil, request)
	}
	response, err := protocol.StoreTombstone.Call(ctx, t.node.Client, t.node.GetPeer(server), request)
	if err == nil && response.Route != nil {
		err = t.persistReceived(request.ID.Volume, response.Route, nil)
	}
	return response, err
}

func (t *Table) handleStoreTombstone(_ context.Context, _ *transport.Call, request *protocol.TombstoneRequest) (*protocol.TombstoneResponse, error) {
	if err := validateRoute(request.Route); err != nil {
		return nil, err
	}
	tombstones := []tombstone.Tombstone{tombstone.New(request.ID, request.RecordSize)}
	if err := t.persistReceived(request.ID.Volume, request.Route, tombstones); err != nil {
		return nil, err
	}
	t.recordJournal(request.ID.Volume)
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.member.ConfirmTombstone(request, t.readClock()), nil
}
