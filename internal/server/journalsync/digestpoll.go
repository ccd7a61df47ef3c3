package journalsync

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// sendDigestPolls does not block, and does not retain polls.
func (t *Table) sendDigestPolls(polls []readbarrier.AddressedPoll) {
	for _, poll := range polls {
		poll.Volumes = slices.Clone(poll.Volumes)
		go func() {
			reply, err := protocol.PollDigests.CallWithTimeout(t.lifetime, readbarrier.PollTimeout, t.node.Client, t.node.GetPeer(poll.Peer), &poll.DigestPoll)
			if err != nil {
				t.failDigestPoll(poll.Peer, &poll.DigestPoll)
				return
			}
			t.finishDigestPoll(reply)
		}()
	}
}

func (t *Table) handleDigestPoll(_ context.Context, _ *transport.Call, poll *protocol.DigestPoll) (*protocol.DigestPoll, error) {
	t.answerDigestPoll(poll)
	return poll, nil
}

// answerDigestPoll turns a request into its reply.
func (t *Table) answerDigestPoll(poll *protocol.DigestPoll) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.member.AnswerDigestPoll(poll)
}

func (t *Table) finishDigestPoll(reply *protocol.DigestPoll) {
	t.applyEvent(func() { t.member.FinishDigestPoll(reply, t.readClock()) })
}

// failDigestPoll queries the volumes of request with a Sync call.
func (t *Table) failDigestPoll(peer clustermap.ServerID, request *protocol.DigestPoll) {
	t.applyEvent(func() { t.member.FailDigestPoll(peer, request, t.readClock()) })
}
