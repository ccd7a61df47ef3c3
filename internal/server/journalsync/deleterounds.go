package journalsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// resendInterval is the time after which a member that has confirmed gets the repeated rounds.
	// One call per round would keep a slow cluster slow.
	resendInterval = 1500 * time.Millisecond
	// stallReplyDelay is the wait of a request with ReportsStall. The reply must arrive before the call's timeout.
	stallReplyDelay = readbarrier.RoundTimeout * 3 / 4
	// maxConcurrentAppendCount bounds the journal syncs of one call.
	maxConcurrentAppendCount = 16
)

var errWriteStalled = errcode.Unavailable.Errorf("the journal write has not finished within %v", stallReplyDelay)

// memberCalls is the state of one batch's calls to one member, of which at most one is in flight.
type memberCalls struct {
	// unsentRounds have one placement, and so one request. A single call delivers it for all of them,
	// because a round needs a quorum by itself, and slow members would each skip different ones.
	unsentRounds []readbarrier.BatchRound
	isInFlight   bool
	// resendTime is zero unless the member has confirmed the last call, or has yet to answer it.
	resendTime time.Time
	// hasTimedOut gives the batch calls of its own, because another volume of the call may be on a hung disk.
	// It is set from the start if the member has reported that of this volume.
	hasTimedOut bool
	// isAnswering is set if the last finished call has succeeded, and hasReplied if it has had any reply.
	isAnswering, hasReplied bool
	hasFinishedCall         bool
}

func (c *memberCalls) isCallDue() bool {
	isNew := func(round readbarrier.BatchRound) bool { return !round.IsRepeat }
	return len(c.unsentRounds) > 0 && !c.isInFlight && (time.Until(c.resendTime) <= 0 || slices.ContainsFunc(c.unsentRounds, isNew))
}

func (c *memberCalls) recordReply(reply roundReply) {
	c.isInFlight, c.isAnswering, c.hasReplied = false, reply.err == nil, reply.response != nil
	if errors.Is(reply.err, context.DeadlineExceeded) {
		// A batch that has its quorum is about to end, and any other one repeats its round.
		*c = memberCalls{hasTimedOut: true}
	} else if reply.err != nil || reply.response.Epoch != reply.rounds[0].Placement.Epoch {
		c.resendTime = time.Time{}
	}
	c.hasFinishedCall = true
}

// roundRequest is the part of a call that belongs to one batch.
type roundRequest struct {
	rounds            []readbarrier.BatchRound
	encodedTombstones []byte
	unanswered        []clustermap.ServerID
	reportsStall      bool
}

type roundReply struct {
	rounds   []readbarrier.BatchRound
	server   clustermap.ServerID
	response *protocol.TombstoneResponse
	err      error
	// hasWorkingDirectory and stalledVolumes are those of protocol.TombstoneResult.
	hasWorkingDirectory bool
	stalledVolumes      []clustermap.VolumeID
	// unanswered is that of the request.
	unanswered []clustermap.ServerID
}

func (p *pendingBatch) queueRound(round readbarrier.BatchRound) {
	isObsolete := func(unsent readbarrier.BatchRound) bool { return unsent.Placement != round.Placement }
	for _, server := range round.Placement.Holders() {
		if p.members[server] == nil {
			p.members[server] = &memberCalls{hasTimedOut: round.HasStalledDirectory(server)}
		}
		p.members[server].unsentRounds = append(slices.DeleteFunc(p.members[server].unsentRounds, isObsolete), round)
	}
}

func (p *pendingBatch) recordReply(reply roundReply) {
	p.members[reply.server].recordReply(reply)
	if reply.err != nil {
		p.lastFailure = fmt.Sprintf("server %s: %v", reply.server, reply.err)
	}
}

// sendRounds starts one call to each server for the rounds of batches that are due. It runs in a task, so it may
// add tasks while Close waits.
func (t *Table) sendRounds(batches map[*pendingBatch]bool) {
	shared := map[clustermap.ServerID][]roundRequest{}
	for pending := range batches {
		unanswered := pending.listUnansweredMembers()
		for server, calls := range pending.members {
			if !calls.isCallDue() {
				continue
			}
			request := roundRequest{rounds: calls.unsentRounds, encodedTombstones: pending.encodedTombstones, reportsStall: calls.hasTimedOut}
			if calls.isAnswering && request.rounds[0].IsRepeat {
				request.unanswered = unanswered
			}
			calls.unsentRounds, calls.isInFlight, calls.resendTime = nil, true, time.Now().Add(resendInterval)
			if calls.hasTimedOut {
				t.tasks.Go(func() { t.callMember(server, request) })
			} else {
				shared[server] = append(shared[server], request)
			}
		}
	}
	for server, requests := range shared {
		t.tasks.Go(func() { t.callMember(server, requests...) })
	}
}

// callMember passes a reply for each of requests to runDeletes.
func (t *Table) callMember(server clustermap.ServerID, requests ...roundRequest) {
	message := make([]protocol.TombstoneRequest, len(requests))
	for index, request := range requests {
		message[index] = protocol.TombstoneRequest{
			Route: t.node.Map.BuildRoute(request.rounds[0].Placement), Tombstones: request.encodedTombstones,
			Unanswered: request.unanswered, ReportsStall: request.reportsStall,
		}
	}
	results, err := t.sendTombstones(server, &message)
	replies := make([]roundReply, len(requests))
	var routeWrites []journalWrite
	for index, request := range requests {
		reply := roundReply{rounds: request.rounds, server: server, err: err, unanswered: request.unanswered}
		if err == nil {
			result := &(*results)[index]
			if reply.response = &result.Response; result.Error != nil {
				reply.err, reply.hasWorkingDirectory, reply.stalledVolumes = result.Error, result.HasWorkingDirectory, result.StalledVolumes
			} else if route := result.Response.Route; route != nil {
				volume := request.rounds[0].Placement.Volume
				if reply.err = t.mergeRoute(volume, route); reply.err == nil {
					routeWrites = append(routeWrites, journalWrite{volume, func() error { return t.persistReceived(volume, route, nil) }})
				}
			}
		}
		replies[index] = reply
	}
	select {
	case t.deletes.replies <- replies:
	case <-t.lifetime.Done():
	}
	// A newer route is committed, so the delete restarts under it whether or not this server's disk works.
	t.runWrites(routeWrites)
}

func (t *Table) sendTombstones(server clustermap.ServerID, requests *[]protocol.TombstoneRequest) (*[]protocol.TombstoneResult, error) {
	if server == t.node.ID {
		return t.handleStoreTombstones(t.lifetime, nil, requests)
	}
	results, err := protocol.StoreTombstones.CallWithTimeout(t.lifetime, readbarrier.RoundTimeout, t.node.Client, t.node.GetPeer(server), requests)
	if err == nil && len(*results) != len(*requests) {
		err = errcode.Internal.Errorf("reply has %d results, expected %d", len(*results), len(*requests))
	}
	return results, err
}

func (t *Table) handleStoreTombstones(_ context.Context, _ *transport.Call, requests *[]protocol.TombstoneRequest) (*[]protocol.TombstoneResult, error) {
	results := make([]protocol.TombstoneResult, len(*requests))
	var appends errgroup.Group
	appends.SetLimit(maxConcurrentAppendCount)
	for index, request := range *requests {
		appends.Go(func() error {
			if response, err := t.storeOrReportStall(&request); err != nil {
				results[index].Error = errcode.Convert(err)
				results[index].HasWorkingDirectory = t.node.Directories.HasOtherJournalDirectory()
				if results[index].HasWorkingDirectory && errors.Is(err, errWriteStalled) {
					results[index].StalledVolumes = t.journals.ListVolumesInSameDirectory(request.Route.Placement.Volume)
				}
			} else {
				results[index].Response = *response
			}
			return nil
		})
	}
	return &results, appends.Wait()
}

func (t *Table) storeOrReportStall(request *protocol.TombstoneRequest) (*protocol.TombstoneResponse, error) {
	if !request.ReportsStall {
		return t.storeTombstones(request)
	}
	ctx, cancel := context.WithTimeout(context.Background(), stallReplyDelay)
	defer cancel()
	response, err := wait.CallBlocking(ctx, 0, func() (*protocol.TombstoneResponse, error) { return t.storeTombstones(request) })
	if errors.Is(err, context.DeadlineExceeded) {
		err = errWriteStalled
	}
	return response, err
}

func (t *Table) storeTombstones(request *protocol.TombstoneRequest) (*protocol.TombstoneResponse, error) {
	tombstones, err := tombstone.DecodeList(request.Tombstones)
	if err = errors.Join(err, validateRoute(request.Route)); err != nil {
		return nil, err
	}
	volume := request.Route.Placement.Volume
	if err := t.persistReceived(volume, request.Route, tombstones); err != nil {
		return nil, err
	}
	t.recordJournal(volume)
	t.mutex.RLock()
	response := t.member.ConfirmTombstone(request)
	t.mutex.RUnlock()
	response.Unresponsive = t.probeMembers(request.Unanswered)
	return response, nil
}
