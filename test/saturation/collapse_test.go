package saturation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// startRepairs makes each server that injectFault spares run the paced steps of a rebuild until ctx ends. It returns their count.
func (c *cluster) startRepairs(ctx context.Context) *atomic.Int64 {
	stepCount := new(atomic.Int64)
	for index, s := range c.servers {
		if index%faultyServerInterval == 0 {
			continue
		}
		// A rebuild overlaps its steps.
		for range 2 {
			go func() {
				ctx := ioscheduler.WithJobClass(ctx, ioscheduler.Repair)
				for wait.Sleep(ctx, time.Millisecond) {
					if finishStep, err := s.node.Pacer.StartStep(ctx, ioscheduler.Repair); err == nil {
						c.readStepRanges(ctx, s)
						finishStep()
						stepCount.Add(1)
					}
				}
			}()
		}
	}
	return stepCount
}

// readStepRanges transfers 256 KiB from each of 10 members of a random volume to s.
func (c *cluster) readStepRanges(ctx context.Context, s *server) {
	v := c.volumes[clustermap.VolumeID(1+rand.IntN(len(c.volumes)))]
	var transfers sync.WaitGroup
	for _, shardIndex := range rand.Perm(clustermap.ShardCount)[:clustermap.DataShardCount] {
		transfers.Go(func() {
			finishTransfer, err := s.node.Pacer.StartTransfer(ctx)
			if err != nil {
				return
			}
			defer finishTransfer()
			request := &protocol.ReadRangeRequest{ID: v.photos[0], ShardIndex: shardIndex, Location: protocol.NeedleLocation{Generation: 1, RecordSize: 256 << 10}}
			_, contents, _ := protocol.ReadRange.CallWithBody(ctx, s.node.Client, s.node.GetPeer(v.placement.Members[shardIndex]), request, transport.Body{})
			contents.Release()
		})
	}
	transfers.Wait()
}

// Each reader sends so few reads to a server that its windows never fill, and one reconstruction occupies a machine for 0.1 s.
func TestBadDayBeyondTheCapacityKeepsItsGoodput(t *testing.T) {
	const serverCount, readerCount, bytesPerSecond, rate = 2 * faultyServerInterval, 40, 30_000_000, 30
	skipUnderRaceDetector(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithRates(t, serverCount, readerCount, 1, photoservice.Config{}, func(int) int { return bytesPerSecond })
		c.runOpenLoop(rate/2, time.Second).waitForResult()
		c.injectFault(killServer)
		ctx, stopRepairs := context.WithCancel(t.Context())
		stepCount := c.startRepairs(ctx)
		c.runOpenLoop(rate, 3*time.Second)
		stepCount.Store(0)
		settled := c.runOpenLoop(rate, 4*time.Second)
		stopRepairs()
		require.Positive(t, stepCount.Load(), "the repair must continue")
		measured := settled.waitForResult()
		t.Log(measured)
		require.Greater(t, measured.goodput, 0.9*rate)
	})
}
