package shardjob

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// renewalInterval leaves time for one request of requestTimeout before a transfer expires.
const renewalInterval = 5 * time.Second

// targetFailures lists the targets of a job whose transfers have failed. It is safe for concurrent use.
type targetFailures struct {
	mutex   sync.Mutex
	servers []clustermap.ServerID
}

// addServer returns the number of failed targets.
func (f *targetFailures) addServer(server clustermap.ServerID) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.servers, server) {
		f.servers = append(f.servers, server)
	}
	return len(f.servers)
}

func (f *targetFailures) listServers() []clustermap.ServerID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.servers)
}

// callTargets calls method at once on each transfer that is not skipped, and waits for all. It returns an error if ctx
// has ended, or if more than the job's SkippableTargetCount have failed.
func (e *execution) callTargets(ctx context.Context, transfers []*shardstore.Transfer, timeout time.Duration, method func(*shardstore.Transfer, context.Context) error) error {
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	skipped := e.failedTargets.listServers()
	skipped = skipped[:min(len(skipped), max(e.job.SkippableTargetCount, 0))]
	return parallel.RunAll(transfers, len(transfers), func(transfer *shardstore.Transfer) error {
		if slices.Contains(skipped, transfer.Server) {
			return nil
		}
		err := method(transfer, callCtx)
		if err == nil || ctx.Err() != nil || e.failedTargets.addServer(transfer.Server) > e.job.SkippableTargetCount {
			return err
		}
		e.node.Logger.Warn("job skips a target", "volume", e.placement.Volume, "error", err)
		return nil
	})
}

// renewTransfers keeps transfers from expiring while the sources are slow, until ctx ends.
func renewTransfers(ctx context.Context, transfers []*shardstore.Transfer) {
	for wait.Sleep(ctx, renewalInterval) {
		// The next write detects a target that has failed.
		callBestEffort(ctx, transfers, requestTimeout, func(transfer *shardstore.Transfer, ctx context.Context) error {
			return transfer.WriteBlocks(ctx, 0, nil)
		})
	}
}

// abortTransfers aborts every transfer of a job that has failed, and otherwise the skipped ones. One that cannot be aborted expires.
func (e *execution) abortTransfers(ctx context.Context, transfers []*shardstore.Transfer, hasJobFailed bool) {
	skipped := e.failedTargets.listServers()
	aborted := slices.DeleteFunc(slices.Clone(transfers), func(transfer *shardstore.Transfer) bool {
		return !hasJobFailed && !slices.Contains(skipped, transfer.Server)
	})
	callBestEffort(context.WithoutCancel(ctx), aborted, abortTimeout, (*shardstore.Transfer).Abort)
}

// callBestEffort calls method on all transfers at once, waits for all, and ignores their errors.
func callBestEffort(ctx context.Context, transfers []*shardstore.Transfer, timeout time.Duration, method func(*shardstore.Transfer, context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	parallel.Map(transfers, func(transfer *shardstore.Transfer) error { return method(transfer, ctx) })
}
