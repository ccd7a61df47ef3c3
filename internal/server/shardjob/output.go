package shardjob

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// maxStripesInFlight bounds the memory of a job: a stripe has at most 14 chunks.
	maxStripesInFlight = 3

	// requestTimeout bounds a request that no other server can answer instead.
	requestTimeout = 20 * time.Second
	commitTimeout  = 5 * time.Minute
	abortTimeout   = time.Second
)

// shardSlices holds the same range of several shards, by shard index. Unused elements are nil.
type shardSlices = [clustermap.ShardCount][]byte

// stripe is the chunks of several shards at one offset.
type stripe struct {
	offset  int64
	length  int64
	chunks  shardSlices
	buffers [clustermap.ShardCount]*buffer.Buffer
}

// allocateChunk returns the chunk of a shard, which initially has arbitrary contents.
func (s *stripe) allocateChunk(shardIndex int) []byte {
	if s.buffers[shardIndex] == nil {
		s.buffers[shardIndex] = buffer.Get(int(s.length))
		s.chunks[shardIndex] = s.buffers[shardIndex].Bytes
	}
	return s.chunks[shardIndex]
}

func releaseBuffers(buffers []*buffer.Buffer) {
	for _, pooled := range buffers {
		pooled.Release()
	}
}

// output describes the shards that a job writes.
type output struct {
	manifest   *shard.Manifest
	indexPages []byte
	// startStripe, if set, is called for one stripe at a time, in offset order.
	startStripe func(context.Context, *stripe) error
	// finishStripe fills the chunk of every target. Its calls overlap.
	finishStripe func(context.Context, *stripe) error
}

// installShards streams out to the targets of the job. No target commits before each has every block or is skipped.
func (e *execution) installShards(ctx context.Context, out *output) (err error) {
	if len(e.job.Targets) == 0 {
		return errcode.InvalidArgument.Errorf("job %d has no targets", e.job.ID)
	}
	e.progress.DoneBytes.Store(0)
	e.progress.TotalBytes.Store(0)
	var transfers []*shardstore.Transfer
	for _, target := range e.job.Targets {
		transfers = append(transfers, e.shards.NewTransfer(target.Server.ID, out.manifest.GetHeader(target.ShardIndex)))
	}
	defer func() { e.abortTransfers(ctx, transfers, err != nil) }()
	if err := e.callTargets(ctx, transfers, requestTimeout, (*shardstore.Transfer).Begin); err != nil {
		return err
	}
	for _, transfer := range transfers {
		e.progress.TotalBytes.Add(out.manifest.GetBodySize(transfer.Header.ShardIndex))
	}
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	defer stopRenewal()
	go renewTransfers(renewalCtx, transfers)
	if err := e.sendIndex(ctx, transfers, out); err != nil {
		return err
	}
	if err := e.sendStripes(ctx, transfers, out); err != nil {
		return err
	}
	return e.callTargets(ctx, transfers, commitTimeout, (*shardstore.Transfer).Commit)
}

// reserveMemory repeats a wait that has timed out, until ctx ends.
func (e *execution) reserveMemory(ctx context.Context, size int64) (release func(), err error) {
	reservation := e.node.Admission.NewReservation(admission.JobPool)
	for reservation.GrowTo(ctx, size) != nil {
		if !wait.Sleep(ctx, admission.TargetDelay) {
			reservation.Release()
			return nil, fmt.Errorf("wait for the memory of other jobs: %w", ctx.Err())
		}
	}
	return reservation.Release, nil
}

func (e *execution) sendIndex(ctx context.Context, transfers []*shardstore.Transfer, out *output) error {
	for offset, size := int64(0), int64(len(out.indexPages)); offset < size; {
		length, finishStep, err := e.startStep(ctx, size-offset)
		if err != nil {
			return err
		}
		err = e.sendChunks(ctx, transfers, func(shardIndex int) (int64, []byte) {
			return out.manifest.GetDataSize(shardIndex) + offset, out.indexPages[offset:][:length]
		})
		if finishStep(); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

func (e *execution) sendStripes(ctx context.Context, transfers []*shardstore.Transfer, out *output) error {
	pipeline, ctx := errgroup.WithContext(ctx)
	pipeline.SetLimit(maxStripesInFlight)
	var size int64
	for _, target := range e.job.Targets {
		size = max(size, out.manifest.GetDataSize(target.ShardIndex))
	}
	for offset := int64(0); offset < size; {
		length, finishStep, err := e.startStep(ctx, size-offset)
		current := &stripe{offset: offset, length: length}
		if err == nil && out.startStripe != nil {
			if err = out.startStripe(ctx, current); err != nil {
				finishStep()
			}
		}
		if err != nil {
			return cmp.Or(pipeline.Wait(), err)
		}
		offset += length
		pipeline.Go(func() error {
			defer finishStep()
			defer releaseBuffers(current.buffers[:])
			if err := out.finishStripe(ctx, current); err != nil {
				return err
			}
			// A data shard that has ended gets empty writes.
			return e.sendChunks(ctx, transfers, func(shardIndex int) (int64, []byte) {
				storedLength := getStoredLength(out.manifest, shardIndex, current.offset, current.length)
				return min(current.offset, out.manifest.GetDataSize(shardIndex)), current.chunks[shardIndex][:storedLength]
			})
		})
	}
	return pipeline.Wait()
}

// startStep waits for the next step of the job and for the memory of its stripe, and returns how many of the remaining
// bytes of a shard it covers. Paced stripes are small, so many jobs fit into the memory of a few unpaced ones.
func (e *execution) startStep(ctx context.Context, remainingSize int64) (length int64, finish func(), err error) {
	finishStep, err := e.node.Pacer.StartStep(ctx, ioscheduler.GetJobClass(ctx))
	if err != nil {
		return 0, nil, err
	}
	length = min(e.node.Pacer.GetStepSize(shard.ChunkSize), remainingSize)
	release, err := e.reserveMemory(ctx, clustermap.ShardCount*length)
	if err != nil {
		finishStep()
		return 0, nil, err
	}
	return length, func() { release(); finishStep() }, nil
}

// sendChunks writes one chunk to each transfer.
func (e *execution) sendChunks(ctx context.Context, transfers []*shardstore.Transfer, getChunk func(shardIndex int) (offset int64, blocks []byte)) error {
	byteCount := 0
	for _, transfer := range transfers {
		_, blocks := getChunk(transfer.Header.ShardIndex)
		byteCount += len(blocks)
	}
	defer e.progress.DoneBytes.Add(int64(byteCount))
	return e.callTargets(ctx, transfers, requestTimeout, func(transfer *shardstore.Transfer, ctx context.Context) error {
		offset, blocks := getChunk(transfer.Header.ShardIndex)
		return transfer.WriteBlocks(ctx, offset, blocks)
	})
}

// getStoredLength returns how many of the length bytes at offset precede the zero padding of a shard.
func getStoredLength(manifest *shard.Manifest, shardIndex int, offset, length int64) int64 {
	return min(max(manifest.GetDataSize(shardIndex)-offset, 0), length)
}
