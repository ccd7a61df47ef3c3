package shardjob

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func (e *execution) copyShard(ctx context.Context) error {
	targets := e.job.Targets
	if len(targets) != 1 || targets[0].Server.ID != e.node.ID {
		return errcode.InvalidArgument.Errorf("copy job %d must have server %s as its only target", e.job.ID, e.node.ID)
	}
	if isAdopted, err := e.shards.Adopt(ctx, e.placement.Volume, e.job.Generation, targets[0].ShardIndex, &e.progress); isAdopted || err != nil {
		return err
	}
	return e.restoreShards(ctx)
}

// restoreShards installs shards of an existing generation on the targets. The targets are sources too,
// so the repair of a corrupt copy decodes only its damaged chunks.
func (e *execution) restoreShards(ctx context.Context) error {
	generation, err := e.openGeneration(ctx, e.job.Generation, slices.Concat(e.job.Sources, e.job.Targets))
	if err != nil {
		return err
	}
	indexPages, err := generation.readIndex(ctx)
	if err != nil {
		return err
	}
	return e.installShards(ctx, &output{
		manifest:   generation.manifest,
		indexPages: indexPages,
		finishStripe: func(ctx context.Context, current *stripe) error {
			for _, target := range e.job.Targets {
				current.allocateChunk(target.ShardIndex)
			}
			return generation.readShards(ctx, current.offset, current.length, &current.chunks)
		},
	})
}
