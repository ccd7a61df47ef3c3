package journalsync

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// firstPollHedgeDelay is a quarter of TCP's shortest retransmission timeout. Each further delay doubles.
	firstPollHedgeDelay = 50 * time.Millisecond
	// maxPollHedgeDebt bounds the hedges that no prompt poll has paid for. So they stop when all polls are late, as in an overload.
	maxPollHedgeDebt = 8
)

// callPeer repeats a late poll on another connection if reads have no other member to turn to. One lost packet
// would stall them all. Any copy's reply is as good as the first's, because each is sent after the poll's start.
func (t *Table) callPeer(ctx context.Context, peer transport.Peer, poll *readbarrier.Poll) (*protocol.SyncResponse, error) {
	if !poll.IsNeededForQuorum {
		return protocol.Sync.Call(ctx, t.node.Client, peer, poll.Request)
	}
	delay := firstPollHedgeDelay
	response, err := wait.RepeatedCall[*protocol.SyncResponse]{
		FirstDelay: delay,
		Call: func(ctx context.Context) (*protocol.SyncResponse, error) {
			return protocol.Sync.Call(ctx, t.node.Client, peer, poll.Request)
		},
		Check: func() (shouldRepeat bool, nextDelay time.Duration) {
			if shouldRepeat = t.pollHedgeDebt.Load() < maxPollHedgeDebt; shouldRepeat {
				t.pollHedgeDebt.Add(1)
			}
			delay *= 2
			return shouldRepeat, delay
		},
	}.Run(ctx)
	if delay == firstPollHedgeDelay && t.pollHedgeDebt.Load() > 0 {
		t.pollHedgeDebt.Add(-1)
	}
	return response, err
}
