package journalsync

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
)

const (
	// firstPollHedgeDelay is a quarter of TCP's shortest retransmission timeout. Each further delay doubles.
	firstPollHedgeDelay = 50 * time.Millisecond
	// maxPollHedgeDebt bounds the hedges that no prompt poll has paid for. So they stop when all polls are late, as in an overload.
	maxPollHedgeDebt = 8
)

// callPeer repeats a late poll on another connection if reads have no other member to turn to. One lost packet
// would stall them all. Any copy's reply is as good as the first's, because each is sent after the poll's start.
func (t *Table) callPeer(ctx context.Context, peer transport.Peer, poll *lease.Poll) (*protocol.SyncResponse, error) {
	if !poll.IsNeededForQuorum {
		return protocol.Sync.Call(ctx, t.node.Client, peer, poll.Request)
	}
	type result struct {
		response *protocol.SyncResponse
		err      error
	}
	results := make(chan result)
	deadline, _ := ctx.Deadline()
	sendCopy := func(isHedge bool) {
		// A call outlives the poll, because its cancellation would close its connection.
		response, err := protocol.Sync.CallWithTimeout(t.lifetime, time.Until(deadline), t.node.Client, peer, poll.Request)
		if err == nil || !isHedge {
			select {
			case results <- result{response, err}:
			case <-ctx.Done():
			}
		}
	}
	go sendCopy(false)
	for delay := firstPollHedgeDelay; ; delay *= 2 {
		select {
		case first := <-results:
			if delay == firstPollHedgeDelay && t.pollHedgeDebt.Load() > 0 {
				t.pollHedgeDebt.Add(-1)
			}
			return first.response, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(delay):
			if t.pollHedgeDebt.Load() < maxPollHedgeDebt {
				t.pollHedgeDebt.Add(1)
				go sendCopy(true)
			}
		}
	}
}
