package ioscheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	modelDuration  = 100 * time.Second
	modelPhotoSize = 300_000
	modelShardSize = 3e9
)

// hardDisk serves one operation at a time in arrival order, in 4 to 12 ms plus 200 MB/s.
type hardDisk struct {
	*Scheduler
	actuator chan struct{}
	// seekRandom is guarded by actuator.
	seekRandom *rand.Rand
	jobBytes   atomic.Int64
}

func (d *hardDisk) runOperation(ctx context.Context, class Class, byteCount int64) {
	_ = d.Run(ctx, class, func() error { // A refused read shows as a slow one.
		d.actuator <- struct{}{}
		time.Sleep(time.Duration(4e6 + d.seekRandom.Int64N(8e6) + byteCount*5))
		<-d.actuator
		if class.IsJob() {
			d.jobBytes.Add(byteCount)
		}
		return nil
	})
}

// diskModel runs the real Pacer and Scheduler of one server with 12 hard disks in simulated time. The disks also stand
// for the other servers' disks, because in a whole cluster each server has as many streams as it reads and writes.
type diskModel struct {
	ctx     context.Context
	pacer   *Pacer
	disks   [12]*hardDisk
	workers sync.WaitGroup
}

// runDiskModel returns the mean MB/s of the jobs of a disk, and the p99 of Poisson reads at readRate per disk.
func runDiskModel(t *testing.T, readRate float64, sharePercent int, startJobs func(*diskModel)) (megabytesPerSecond float64, p99 time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(modelDuration, cancel)
		model := &diskModel{ctx: ctx, pacer: NewServerPacer()}
		model.pacer.SetSharePercent(sharePercent)
		model.pacer.SetDiskCount(len(model.disks))
		var mutex sync.Mutex
		var latencies []time.Duration
		for index := range model.disks {
			disk, random := &hardDisk{Scheduler: New(), actuator: make(chan struct{}, 1), seekRandom: rand.New(rand.NewPCG(1, uint64(index)))}, rand.New(rand.NewPCG(2, uint64(index)))
			disk.SetSharePercent(sharePercent)
			model.disks[index] = disk
			model.workers.Go(func() {
				for wait.Sleep(ctx, time.Duration(random.ExpFloat64()/readRate*1e9)) {
					model.pacer.RecordForeground(0)
					model.workers.Go(func() {
						startTime := time.Now()
						disk.runOperation(t.Context(), Read, modelPhotoSize)
						mutex.Lock()
						defer mutex.Unlock()
						latencies = append(latencies, time.Since(startTime))
					})
				}
			})
		}
		time.Sleep(time.Second)
		startJobs(model)
		model.workers.Wait()
		time.Sleep(time.Minute)
		for _, disk := range model.disks {
			megabytesPerSecond += float64(disk.jobBytes.Load()) / 1e6 / modelDuration.Seconds() / float64(len(model.disks))
		}
		slices.Sort(latencies)
		p99 = latencies[len(latencies)*99/100]
	})
	t.Logf("%.0f reads/s per disk, share of %d%%: %.1f MB/s per disk, read p99 of %s", readRate, sharePercent, megabytesPerSecond, p99.Round(time.Millisecond))
	return megabytesPerSecond, p99
}

// stream is the sequential use of one file, with the readahead of vfs or the writeback of shard.Writer.
type stream struct {
	disk      *hardDisk
	mutex     wait.Mutex
	endOffset int64
}

func (s *stream) advanceTo(ctx context.Context, class Class, offset int64) {
	defer func(startTime time.Time) { AddDiskWait(ctx, time.Since(startTime)) }(time.Now())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size := s.disk.GetJobOperationSize(); s.endOffset < offset {
		endOffset := (offset + size - 1) / size * size
		s.disk.runOperation(ctx, class, endOffset-s.endOffset)
		s.endOffset = endOffset
	}
}

// startRebuild runs the steps of shardjob's sendStripes on 10 sources and a target. They take random disks, so
// some disks get several streams of a rebuild, as they get those of several in a cluster.
func (m *diskModel) startRebuild(random *rand.Rand) {
	var streams [11]stream
	for index := range streams {
		streams[index].disk = m.disks[random.IntN(len(m.disks))]
	}
	ctx, stripeSlots := WithJobClass(m.ctx, Repair), make(chan struct{}, 3)
	m.workers.Go(func() {
		for offset := int64(0); offset < modelShardSize && m.ctx.Err() == nil; {
			finishStep, err := m.pacer.StartStep(ctx, Repair)
			if err != nil {
				return
			}
			offset += pacedStepSize
			endOffset := offset
			stripeSlots <- struct{}{}
			m.workers.Go(func() {
				var fetches sync.WaitGroup
				for index := range 10 {
					fetches.Go(func() { streams[index].advanceTo(ctx, Repair, endOffset) })
				}
				fetches.Wait()
				// A round trip, 10 inputs at 25 Gbit/s, and the decode.
				time.Sleep(2 * time.Millisecond)
				streams[10].advanceTo(ctx, Repair, endOffset)
				finishStep()
				<-stripeSlots
			})
		}
	})
}

func startRebuilds(m *diskModel) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 4 {
		m.startRebuild(random)
	}
}

// startMoves runs the 8 copies that the leader allows a dense server. The model has only their targets: a server that is
// drained has as many streams on its disks, and no steps to pace.
func startMoves(m *diskModel) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 8 {
		m.workers.Go(func() {
			for ctx := WithJobClass(m.ctx, Move); ctx.Err() == nil; {
				// Short shards average over many choices of disks.
				target := stream{disk: m.disks[random.IntN(len(m.disks))]}
				for offset := int64(pacedStepSize); offset < modelShardSize/30 && ctx.Err() == nil; offset += pacedStepSize {
					finishStep, _ := m.pacer.StartStep(ctx, Move) // The loop ends after an error.
					time.Sleep(700 * time.Microsecond)
					target.advanceTo(ctx, Move, offset)
					finishStep()
				}
			}
		})
	}
}

// startScrubs runs the steps of shardstore's verifyBody, each of which also seeks to its checksums.
func (m *diskModel) startScrubs(class Class) {
	for _, disk := range m.disks {
		m.workers.Go(func() {
			const seekBytes = 1_600_000
			for ctx := WithJobClass(m.ctx, class); ctx.Err() == nil; {
				finishStep, _ := m.pacer.StartStep(ctx, class) // The loop ends after an error.
				size, startTime := disk.GetJobOperationSize(), time.Now()
				disk.runOperation(ctx, class, size+seekBytes)
				disk.jobBytes.Add(-seekBytes)
				AddDiskWait(ctx, time.Since(startTime)-time.Duration(size))
				finishStep()
			}
		})
	}
}

func TestRebuildsReachTheirRateOnBusyHardDisks(t *testing.T) {
	runDiskModel(t, 67, 100, func(*diskModel) {})
	runDiskModel(t, 33, 100, startRebuilds)
	rate, p99 := runDiskModel(t, 67, 100, startRebuilds)
	lowRate, _ := runDiskModel(t, 67, 25, startRebuilds)
	highRate, _ := runDiskModel(t, 67, 200, startRebuilds)
	require.Greater(t, rate, 10.0)
	require.Less(t, p99, 100*time.Millisecond)
	require.Less(t, lowRate, rate/2)
	require.Greater(t, highRate, rate*1.3)
}

func TestScrubOfABusyDenseServerTakesUnder60Days(t *testing.T) {
	rate, p99 := runDiskModel(t, 67, 100, func(m *diskModel) { m.startScrubs(Scrub) })
	runDiskModel(t, 67, 100, func(m *diskModel) { m.startScrubs(Overdue) })
	require.Greater(t, rate, 18.7e6/(60*24*3600))
	require.Less(t, p99, 100*time.Millisecond)
}

func TestMovesFillABusyDenseServerInUnder50Days(t *testing.T) {
	rate, p99 := runDiskModel(t, 67, 100, startMoves)
	runDiskModel(t, 67, 400, startMoves)
	require.Greater(t, rate, 18.7e6/(50*24*3600))
	require.Less(t, p99, 100*time.Millisecond)
}
