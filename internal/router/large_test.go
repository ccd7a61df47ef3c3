package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

const (
	largePhotoSize = 6 << 20
	// slowDiskRate, in bytes per second, makes one read of a large photo take 3 s.
	slowDiskRate = 2 << 20
)

func setDiskRate(servers []*servicetest.Server, rate int) {
	updateStates(servers, func(state *servicetest.State) { state.DiskRate = rate })
}

func TestLargePhotoIsReadAroundSlowDisks(t *testing.T) {
	for _, deadCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("%d of 4 faulty members are dead", deadCount), func(t *testing.T) {
			runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
				faulty := f.listInAttemptOrder()[:4]
				for _, server := range faulty[:deadCount] {
					server.Proxy.RejectConnections()
				}
				setDiskRate(faulty, slowDiskRate)
				f.reader.DrainHedgeBudget()
				f.requirePhotos(f.photos[0])
			})
		})
	}
}

func TestLargeUnsealedPhotoIsReadFromTheOnlyFastReplica(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		photo := f.uploadPhoto()
		setDiskRate(f.Servers[:2], slowDiskRate)
		f.requirePhotos(photo)
	})
}

func TestLargePhotoIsNotHedgedWhileItArrivesFast(t *testing.T) {
	runWithFixture(t, 14, 2*largePhotoSize, func(t *testing.T, f *fixture) {
		setDiskRate(f.Servers[:1], 14<<20)
		f.requirePhotos(f.photos[0])
		require.Zero(t, f.TakeReconstructionCount())
		require.LessOrEqual(t, f.reader.GetCounters().RequestCount, uint64(2), "one hedge is sent and refused")
	})
}

func TestLargePhotoHasFewHedgesIfNoSourceIsFaster(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.reader.DrainHedgeBudget()
		updateStates(f.Servers, func(state *servicetest.State) { state.DiskDelay = 4 * time.Second })
		require.NoError(t, f.readFirstPhoto())
		require.LessOrEqual(t, f.reader.GetCounters().RequestCount, uint64(1+planner.MaxFaultCount), "the owner, and a hedge for each member that may be faulty")
		require.LessOrEqual(t, f.TakeReconstructionCount(), planner.MaxFaultCount, "each hedge decodes one range")
		time.Sleep(10 * time.Second) // The disk reads of the hedges outlast the read.
		require.Less(t, f.SumCounter("bellstore_shard_read_bytes_total"), 2.0*largePhotoSize, "one whole reconstruction would read 10 times the photo")
	})
}

func TestHedgeThatLearnsTheSizeDoesNotDelayTheNext(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.reader.DrainHedgeBudget()
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.DiskDelay = time.Minute })
		startTime := time.Now()
		f.requirePhotos(f.photos[0])
		require.Less(t, time.Since(startTime), 2*planner.StallTimeout)
	})
}
