package reconstruct

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// minRepeatDelay is half of TCP's shortest retransmission timeout.
	minRepeatDelay = 100 * time.Millisecond
	// maxRepeatCount bounds the further copies of one range.
	maxRepeatCount = 3
)

// fetchRangeRepeatedly is fetchRange, which asks the same source again whenever the latest copy is idle and no other source
// is untried. The budget pays for each copy, and the delay grows with that of the typical peer, so an overload causes few.
func (r *Reconstructor) fetchRangeRepeatedly(
	ctx context.Context, started *attempt.Attempt[source], request *protocol.ReadRangeRequest, hasUntriedSource func() bool,
) (rangeReply, error) {
	if started.Address == "" {
		return r.fetchRange(ctx, started.Key.peer, &started.Transfer, request)
	}
	planner, repeatCount := r.config.Planner, 0
	var latest atomic.Pointer[peertable.Transfer]
	latest.Store(&started.Transfer)
	return wait.RepeatedCall[rangeReply]{
		FirstDelay: minRepeatDelay,
		Call: func(ctx context.Context, isRepeat bool) (reply rangeReply, err error) {
			if !isRepeat {
				return r.fetchRange(ctx, started.Key.peer, &started.Transfer, request)
			}
			method := protocol.ReadRange
			method.IsRepeat = true
			reply.response, reply.contents, err = method.CallWithBody(ctx, r.config.Transport, started.Key.peer, request, transport.Body{ReplyTransfer: latest.Load()})
			return reply, checkSize(reply.contents, request.Location, err)
		},
		Check: func() (shouldRepeat bool, nextDelay time.Duration) {
			now, delay := time.Now(), max(minRepeatDelay, attempt.GetLateTime(planner.Peers.EstimateCompletion("", 0)))
			if idleTime, _ := latest.Load().GetProgress(now); idleTime < delay {
				return false, delay - idleTime
			}
			if shouldRepeat = repeatCount < maxRepeatCount && !hasUntriedSource() && planner.Budget.CanSpend(now, started.Cost); shouldRepeat {
				repeatCount++
				planner.Budget.Spend(started.Cost)
				latest.Store(&peertable.Transfer{StartTime: now})
			}
			return shouldRepeat, delay
		},
		Discard: func(unused rangeReply) { unused.contents.Release() },
	}.Run(ctx)
}
