package router_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// fillWindow keeps the congestion window of server full until ctx ends. Its delay must be at least 10 ms.
func (f *fixture) fillWindow(ctx context.Context, calls *sync.WaitGroup, server *servicetest.Server) {
	peer := f.reader.Planner().Peers.GetPeer(server.Proxy.Address)
	for range 128 {
		calls.Go(func() {
			if peer.AcquireSlot(ctx, time.Now().Add(time.Minute)) == nil {
				<-ctx.Done()
				peer.ReleaseSlot()
			}
		})
	}
}

func TestLateReadsOfAClientKeepTheirSlotsOnlyInABacklog(t *testing.T) {
	const replyDelay, observationTime = 50 * time.Millisecond, 200 * time.Millisecond
	slotCount := max(128, 16*runtime.GOMAXPROCS(0))
	for name, test := range map[string]struct {
		congestedCount, silentCount int
		isBacklog                   bool
	}{
		"4 congested members":          {4, 0, false},
		"7 congested members":          {7, 0, false},
		"8 congested members":          {8, 0, true},
		"3 congested and 4 silent":     {3, 4, false},
		"4 congested and 4 silent":     {4, 4, true},
		"4 congested without a quorum": {4, 5, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				peers := f.reader.Planner().Peers
				// All replies are late, as they are in a client that waits for its CPU.
				for range 16 {
					for _, server := range f.Servers {
						peer := peers.GetPeer(server.Proxy.Address)
						peer.RecordDelay(peer.RecordRequest() - replyDelay)
					}
				}
				for _, server := range f.Servers[len(f.Servers)-test.silentCount:] {
					server.Proxy.RejectConnections()
					peers.MarkFailed(server.Proxy.Address)
				}
				var calls sync.WaitGroup
				defer calls.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				othersCtx, releaseOthers := context.WithCancel(ctx)
				defer releaseOthers()
				f.fillWindow(ctx, &calls, f.Servers[0])
				for _, server := range f.Servers[1:test.congestedCount] {
					f.fillWindow(othersCtx, &calls, server)
				}
				time.Sleep(time.Millisecond)
				f.reader.DrainHedgeBudget()
				for range slotCount + 1 {
					calls.Go(func() { _, _ = f.reader.Read(ctx, f.photos[0].ID) })
				}
				time.Sleep(observationTime)
				if test.isBacklog {
					require.EqualValues(t, slotCount, f.reader.GetCounters().RequestCount, "the last read must wait for a slot")
					releaseOthers()
					time.Sleep(observationTime)
				}
				require.EqualValues(t, slotCount+1, f.reader.GetCounters().RequestCount, "late reads must yield their slots")
			})
		})
	}
}
