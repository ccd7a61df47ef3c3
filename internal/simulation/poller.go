package simulation

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

var syncMethod = method{syncTraffic, readbarrier.PollTimeout}

// poller polls one peer. Polls are most of a run's events, so it uses callbacks instead of a task.
type poller struct {
	*server
	peer clustermap.ServerID
	// isBusy is set while a poll or a call of startPoll is pending.
	isBusy          bool
	isTimerCanceled *bool
}

func (p *poller) requestPoll() {
	if !p.isBusy {
		p.isBusy, *p.isTimerCanceled = true, true
		p.schedule(0, p.startPoll)
	}
}

func (p *poller) startPoll() {
	poll, dueTime := p.member.StartPoll(p.peer, p.readClock())
	if poll == nil {
		p.isBusy, p.isTimerCanceled = false, new(bool)
		p.scheduleUnless(p.isTimerCanceled, p.convertDuration(dueTime-p.readClock()), p.requestPoll)
		return
	}
	handle := func(target *server, reply replyFunc[*protocol.SyncResponse]) {
		reply(target.handleSync(poll.Request), nil)
	}
	startCall(p.process, p.peer, syncMethod, handle, func(response *protocol.SyncResponse, err error) {
		if err == nil {
			p.restoreFence(response)
		}
		if err == nil && p.persistDeltas(response.Deltas) {
			p.schedule(journalWriteDuration, func() { p.endPoll(poll, response) })
		} else {
			p.endPoll(poll, response)
		}
	})
}

// sendDigestPoll delivers each copy of the request and of the reply, and reports no loss.
func (s *server) sendDigestPoll(poll *readbarrier.AddressedPoll) {
	h := s.selectHost(poll.Peer)
	s.sendMessage(s.machine.address, h.address, syncTraffic, func() {
		target := h.server
		if target == nil || target.id != poll.Peer || target.isStopped {
			return
		}
		target.dispatch(func() {
			reply := poll.DigestPoll
			reply.Volumes = slices.Clone(reply.Volumes)
			target.member.AnswerDigestPoll(&reply)
			s.sendMessage(h.address, s.machine.address, syncTraffic, func() {
				s.dispatch(func() {
					if target.refusesDigestPolls {
						s.member.FailDigestPoll(poll.Peer, &poll.DigestPoll)
					} else {
						s.member.FinishDigestPoll(&reply, s.readClock())
					}
					s.performActions()
				})
			})
		})
	})
}

func (s *server) restoreFence(response *protocol.SyncResponse) {
	if s.member.NeedsFence(response, s.disk.fence) && s.member.SuspendCatchUp(response.Fence) {
		s.schedule(journalWriteDuration, func() {
			s.handleFence(response.Fence)
			s.member.ResumeCatchUp(response.Fence)
			s.performActions()
		})
	}
}

// endPoll takes a nil response for a poll that failed.
func (p *poller) endPoll(poll *readbarrier.Poll, response *protocol.SyncResponse) {
	if response != nil {
		p.member.FinishPoll(poll, response, p.readClock())
	} else {
		p.member.FailPoll(poll, p.readClock())
	}
	p.performActions()
	p.startPoll()
}

func (s *server) persistPolled(route *clustermap.Route, tombstones []tombstone.Tombstone) {
	if s.now < s.host.placementStallEnd {
		route = nil
	}
	s.persistReceived(route, tombstones)
}

func (s *server) persistDeltas(deltas []protocol.JournalDelta) (hasWritten bool) {
	for _, delta := range deltas {
		if delta.Route != nil || len(delta.Tombstones) > 0 {
			tombstones, _ := tombstone.DecodeList(delta.Tombstones) // The simulated network corrupts no message.
			s.persistPolled(delta.Route, tombstones)
			hasWritten = true
		}
	}
	return hasWritten
}

func (s *server) handleSync(request *protocol.SyncRequest) *protocol.SyncResponse {
	s.addressBook.MergeServers(request.Sender)
	for _, query := range request.Queries {
		if query.Volume == volumeID {
			s.persistPolled(query.Route, nil)
		}
	}
	isSenderUnstored := request.ClaimsBoot && s.now < s.host.addressStallEnd
	if request.ClaimsBoot && !isSenderUnstored {
		s.storeBoot(request.Sender)
	}
	defer s.performActions()
	response := s.member.AnswerPoll(request, s.readClock())
	response.Fence, response.IsSenderUnstored = s.disk.fence, isSenderUnstored
	s.checkGrants(request.Sender.ID, response.Deltas)
	return response
}
