package filedrop

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// maxListedNeedleCount bounds the needles that the verifications of a server hold in memory, except for a single larger file.
	maxListedNeedleCount = 2 << 20
	// admissionLifetime keeps a verification on a hung disk from blocking the others for good.
	admissionLifetime = time.Minute
)

// verificationLimiter bounds the memory of the verifications of a server. It is safe for concurrent use.
type verificationLimiter struct {
	needles *semaphore.Weighted
	// volumes has the ID of each volume with a running or waiting verification as a key.
	volumes sync.Map
}

func newVerificationLimiter() *verificationLimiter {
	return &verificationLimiter{needles: semaphore.NewWeighted(maxListedNeedleCount)}
}

// admitVerification waits until needleCount needles fit. It is errcode.Conflict if volume already has a verification,
// because the leader repeats an order until the files are gone.
func (l *verificationLimiter) admitVerification(ctx context.Context, volume clustermap.VolumeID, needleCount int64) (release func(), err error) {
	if _, isBusy := l.volumes.LoadOrStore(volume, nil); isBusy {
		return nil, errcode.Conflict.Errorf("another drop order for volume %s is being verified", volume)
	}
	weight := min(needleCount, maxListedNeedleCount)
	if err := l.needles.Acquire(ctx, weight); err != nil {
		l.volumes.Delete(volume)
		return nil, err
	}
	releaseOnce := sync.OnceFunc(func() {
		l.needles.Release(weight)
		l.volumes.Delete(volume)
	})
	expiry := time.AfterFunc(admissionLifetime, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}, nil
}

// countListedNeedles returns the needle count of the largest file of order, because they are verified in turn.
func countListedNeedles(order *protocol.DropOrder, report protocol.VolumeReport) (count int64) {
	for _, shard := range report.Shards {
		if slices.Contains(order.Shards, shard.ShardCopy) {
			count = max(count, shard.NeedleCount)
		}
	}
	if report.Replica != nil && (order.Replica || order.UnreadableLog) {
		count = max(count, report.Replica.NeedleCount)
	}
	return count
}
