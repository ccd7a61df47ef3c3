package router_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// recordServerDelays sets the reply delay that reader expects of each of servers.
func recordServerDelays(reader *router.Router, servers []*servicetest.Server, delay time.Duration) {
	for index := range 100 * len(servers) {
		reader.RecordDelay(servers[index%len(servers)].Proxy.Address, delay)
	}
}

// checkConcurrentReads calls read readCount times at once, and returns an error if any call fails or exceeds readDeadline.
func checkConcurrentReads(ctx context.Context, readCount int, read func(context.Context) error) error {
	var group sync.WaitGroup
	var missCount atomic.Int64
	var firstErr atomic.Pointer[error]
	for range readCount {
		group.Go(func() {
			readCtx, cancel := context.WithTimeout(ctx, readDeadline)
			defer cancel()
			if err := read(readCtx); err != nil {
				missCount.Add(1)
				firstErr.CompareAndSwap(nil, &err)
			}
		})
	}
	group.Wait()
	if missCount.Load() > 0 {
		return errors.Join(fmt.Errorf("%d of %d reads failed or exceeded %v", missCount.Load(), readCount, readDeadline), *firstErr.Load())
	}
	return nil
}

// compareWithDeadServers requires that check passes with the first 4 servers dead, and with slowFault on them.
func compareWithDeadServers(t *testing.T, slowFault func(*servicetest.State), check func(*fixture) error) {
	t.Run("dead servers", func(t *testing.T) {
		runWithFixture(t, 14, typicalPhotoSize, func(t *testing.T, f *fixture) {
			for _, server := range f.Servers[:clustermap.ParityShardCount] {
				server.Proxy.RejectConnections()
			}
			require.NoError(t, check(f))
		})
	})
	t.Run("slow disks", func(t *testing.T) {
		runWithFixture(t, 14, typicalPhotoSize, func(t *testing.T, f *fixture) {
			updateStates(f.Servers[:clustermap.ParityShardCount], slowFault)
			require.NoError(t, check(f))
		})
	})
}

func TestRefusedReadsAreReconstructedByBusyMembers(t *testing.T) {
	const memberDelay, readCount = 300 * time.Millisecond, 64
	refuseReads := func(state *servicetest.State) { state.BarrierErr, state.DiskDelay = errcode.Overloaded, time.Minute }
	compareWithDeadServers(t, refuseReads, func(f *fixture) error {
		updateStates(f.Servers[clustermap.ParityShardCount:], func(state *servicetest.State) { state.DiskDelay = memberDelay })
		recordServerDelays(f.reader, f.Servers, memberDelay)
		f.reader.DrainHedgeBudget()
		var startCount atomic.Int64
		return checkConcurrentReads(f.t.Context(), readCount, func(ctx context.Context) error {
			photo, err := f.reader.Read(ctx, f.photos[startCount.Add(1)%clustermap.ParityShardCount].ID)
			if err == nil {
				photo.Release()
			}
			return err
		})
	})
}

// The reads ask for headers, because a photo that is read this often would become popular and bypass its owner.
func TestReadsOfSlowDisksDoNotFillTheSlotsOfAServer(t *testing.T) {
	const slowDelay = time.Second
	readCount := 4 * max(128, 16*runtime.GOMAXPROCS(0))
	delayReads := func(state *servicetest.State) { state.IndexDelay, state.DiskDelay = slowDelay, slowDelay }
	compareWithDeadServers(t, delayReads, func(f *fixture) error {
		reader := f.Servers[13].Service.Reader()
		recordServerDelays(reader, f.Servers[clustermap.ParityShardCount:13], time.Millisecond)
		recordServerDelays(reader, f.Servers[:clustermap.ParityShardCount], slowDelay)
		return checkConcurrentReads(f.t.Context(), readCount, func(ctx context.Context) error {
			_, err := reader.ReadHeader(ctx, f.photos[0].ID)
			return err
		})
	})
}
