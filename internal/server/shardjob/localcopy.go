package shardjob

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// CopyLocalShard installs a second copy of a local shard of placement, with the pacing of a move. The leader then drops the first.
func (r *Runner) CopyLocalShard(ctx context.Context, placement *clustermap.Placement, name shard.Name) error {
	job := &protocol.Job{Kind: protocol.JobCopy, Generation: name.Generation, Targets: []protocol.ShardHolder{{Server: r.node.Self(), ShardIndex: name.ShardIndex}}}
	local := &execution{Runner: r, job: job, placement: placement}
	_, err := wait.CallBlocking(ctx, cancellationTimeout, func() (struct{}, error) {
		return struct{}{}, local.restoreShards(ioscheduler.WithJobClass(ctx, ioscheduler.Move))
	})
	return err
}
