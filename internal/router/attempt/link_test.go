package attempt

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// linkScenario describes concurrent reads from distinct peers, whose bodies arrive at 100 KB/s.
type linkScenario struct {
	readCount int
	// fastPeerCount other peers complete bodies at 100 MB/s.
	fastPeerCount int
	// The bodies arrive between these times.
	firstByteTime, lastByteTime time.Duration
}

// countSurplusAttempts returns the attempts beyond one per read that are in flight after 2 s.
func (s linkScenario) countSurplusAttempts(t *testing.T) (surplusCount int) {
	const bodySize, interval = 1 << 20, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		shared := new(Planner)
		shared.Peers = peertable.New(ctx, func(_ context.Context, address string) error {
			shared.Peers.GetPeer(address).RecordReply()
			return nil
		})
		shared.Budget.Spend(2 * planner.MaxCost)
		var attemptCount atomic.Int64
		startTime := time.Now()
		receiveBody := func(ctx context.Context, started *Attempt[int]) (int, error) {
			defer attemptCount.Add(-1)
			attemptCount.Add(1)
			time.Sleep(s.firstByteTime - time.Since(startTime))
			for started.Transfer.RecordStart(make([]byte, bodySize)); ctx.Err() == nil; time.Sleep(interval) {
				if started.Key == 0 && time.Since(startTime) < s.lastByteTime {
					started.Transfer.RecordBytes(1000)
					shared.Peers.GetPeer(started.Address).RecordReply()
				}
			}
			return 0, ctx.Err()
		}
		var reads sync.WaitGroup
		for index := range s.readCount {
			options := []planner.Option[int]{{Key: 0, Address: "owner" + strconv.Itoa(index)}, {Key: 1, Address: "coordinator", Cost: planner.MaxCost}}
			reads.Go(func() {
				for race := NewRace(ctx, shared, planner.Policy{Kind: planner.Reading, Deadline: startTime.Add(planner.ReadTimeout)}, receiveBody); ctx.Err() == nil; race.Wait(nil) {
					race.StartDueAttempts(planner.Demand[int]{Count: 1, Options: slices.Values(options)})
				}
			})
		}
		for ; time.Since(startTime) < 2*time.Second; time.Sleep(interval) {
			for index := range s.fastPeerCount {
				shared.Peers.GetPeer("fast"+strconv.Itoa(index)).RecordBody(1000, 10*time.Microsecond)
			}
		}
		surplusCount = int(attemptCount.Load()) - s.readCount
		cancel()
		reads.Wait()
		time.Sleep(time.Second) // The last probe ends.
	})
	return surplusCount
}

func TestTransfersThatShareAFullLinkAreNotHedged(t *testing.T) {
	require.Zero(t, linkScenario{readCount: 5, lastByteTime: time.Hour}.countSurplusAttempts(t))
	require.Equal(t, 4, linkScenario{readCount: 4, lastByteTime: time.Hour}.countSurplusAttempts(t), "4 members may be slow")
	require.Equal(t, 6, linkScenario{readCount: 6, fastPeerCount: 3, lastByteTime: time.Hour}.countSurplusAttempts(t), "other peers are much faster")
	require.Equal(t, 5, linkScenario{readCount: 5, lastByteTime: time.Second}.countSurplusAttempts(t), "the transfers have stalled")
}

func TestHedgesBeforeTheFirstByteEndOnAFullLink(t *testing.T) {
	require.Zero(t, linkScenario{readCount: 8, firstByteTime: 2 * planner.StallTimeout, lastByteTime: time.Hour}.countSurplusAttempts(t))
}
