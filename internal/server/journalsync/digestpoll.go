package journalsync

import (
	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// sendDigestPolls does not block, and does not retain polls. A peer that answers no datagrams gets a Sync call instead.
func (t *Table) sendDigestPolls(polls []readbarrier.AddressedPoll) {
	var undeliverable []*readbarrier.AddressedPoll
	var scratch [datagram.MaxPayloadSize]byte
	batch := t.node.Datagrams.NewBatch()
	for index := range polls {
		if poll := &polls[index]; !batch.AddRequest(poll.Peer, poll.AppendTo(scratch[:0])) {
			undeliverable = append(undeliverable, poll)
		}
	}
	batch.Send()
	if t.metrics.polls.Add(float64(len(polls) - len(undeliverable))); len(undeliverable) == 0 {
		return
	}
	t.applyEvent(func() {
		for _, poll := range undeliverable {
			t.member.FailDigestPoll(poll.Peer, &poll.DigestPoll)
		}
	})
}

// recordSyncAddress lets digest polls use the IP address on which peer has answered a Sync call.
func (t *Table) recordSyncAddress(peer transport.Peer) {
	t.node.Datagrams.RecordAddress(peer.ID, t.node.Client.GetIPAddress(peer.Address))
}

// digestPollHandler belongs to the goroutine that receives the datagrams.
type digestPollHandler struct {
	*Table
	poll protocol.DigestPoll
}

func (h *digestPollHandler) AnswerRequest(destination []byte, request *datagram.Message) []byte {
	if h.lifetime.Err() != nil || !h.poll.ParseMessage(request) {
		return nil
	}
	h.mutex.RLock()
	h.member.AnswerDigestPoll(&h.poll)
	h.mutex.RUnlock()
	return h.poll.AppendTo(destination)
}

func (h *digestPollHandler) HandleReplies(replies []datagram.Message) {
	h.applyEvent(func() {
		now := h.readClock()
		for index := range replies {
			if h.poll.ParseMessage(&replies[index]) {
				h.member.FinishDigestPoll(&h.poll, now)
				h.recordRoundTrip(&h.poll, now)
			}
		}
	})
}

// recordRoundTrip feeds the estimates by which reconstructions rank their sources.
func (t *Table) recordRoundTrip(reply *protocol.DigestPoll, now readbarrier.Instant) {
	if server, _ := t.node.Map.GetServer(reply.Sender); server.Version == reply.SenderVersion {
		t.node.Client.Peers.GetPeer(server.Address).RecordDatagram(now - reply.SendTime)
	}
}
