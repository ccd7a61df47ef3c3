package shardjob

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// encodeVolume is the seal, the compaction and the import.
func (e *execution) encodeVolume(ctx context.Context) error {
	if e.job.Generation == 0 || e.job.Generation == e.placement.Generation {
		return errcode.InvalidArgument.Errorf("encode job %d has generation %s, expected a new one", e.job.ID, e.job.Generation)
	}
	if len(e.job.Targets) < clustermap.DataShardCount {
		return errcode.InvalidArgument.Errorf("encode job %d has %d targets, expected at least %d", e.job.ID, len(e.job.Targets), clustermap.DataShardCount)
	}
	e.result.GenerationOffset = rand.Uint64N(max(e.job.MaxGenerationOffset, 1))
	if e.job.Imports {
		defer e.closeImport()
		if err := e.openImport(ctx); err != nil {
			return err
		}
	}
	needles, err := e.buildCatalog(ctx, slices.Concat(e.job.ShardHolders, e.job.Targets))
	if err != nil {
		return err
	}
	e.addImportedNeedles(needles)
	// The new index omits deleted needles for good, so their tombstones must outlive this server.
	if needles.tombstones.DeletedBytes > 0 || needles.tombstones.AbsentCount > 0 {
		if err := e.members.ReplicateTombstones(ctx, e.placement.Volume, needles.tombstones.Entries); err != nil {
			return err
		}
	}
	if err := e.recoverOmittedNeedles(ctx, needles); err != nil {
		return err
	}
	e.omitMissingShards(needles)
	if err := e.recoverUncommittedNeedles(ctx, needles); err != nil {
		return err
	}
	if err := e.encodeCatalog(ctx, needles); !errors.Is(err, errNoIntactLog) {
		return err
	}
	if needles.indexErr != nil {
		// The unreadable generation may hold the only intact copy.
		return errors.Join(needles.indexErr, errNoIntactLog)
	}
	if err := e.recoverLostNeedles(ctx, needles); err != nil {
		return err
	}
	if slices.ContainsFunc(needles.entries, isLost) {
		e.omitLostNeedles(needles)
	}
	return e.encodeCatalog(ctx, needles)
}

// omitMissingShards spares the encode a failed decode of each needle in protocol.Job.MissingShards. Their generation
// stays retained, so the needles are added if its servers return.
func (e *execution) omitMissingShards(needles *catalog) {
	if e.job.MissingShards == clustermap.AllSlots && !needles.isComplete {
		needles.retainGeneration(e.placement.Generation)
	}
	for _, entry := range needles.entries {
		entry.isLost = entry.source == nil && entry.generation == needles.generation && e.job.MissingShards.HasSlot(entry.ID.Key.ShardIndex())
	}
	if slices.ContainsFunc(needles.entries, isLost) {
		e.omitLostNeedles(needles)
	}
}

func (c *catalog) retainGeneration(generation clustermap.Generation) {
	if !slices.Contains(c.retainedGenerations, generation) {
		c.retainedGenerations = append(slices.Clip(c.retainedGenerations), generation)
	}
}

// omitLostNeedles keeps a lost needle from leaving the others without parity. Its absence from an incomplete
// index is a retryable error, and a later encode adds it if a server returns with an intact copy.
func (e *execution) omitLostNeedles(needles *catalog) {
	if needles.generation != nil {
		needles.retainedGenerations = slices.Clone(needles.generation.manifest.RetainedGenerations)
	}
	needles.omitsIndexedNeedle = needles.omitsIndexedNeedle ||
		slices.ContainsFunc(needles.entries, func(entry *catalogEntry) bool { return entry.isLost && entry.generation != nil })
	if needles.omitsIndexedNeedle && e.placement.Generation != 0 || e.job.MissingShards == clustermap.AllSlots {
		needles.retainGeneration(e.placement.Generation)
	}
	needles.isComplete = needles.hasCompleteGeneration() && !needles.omitsIndexedNeedle
	needleCount := len(needles.entries)
	needles.entries = slices.DeleteFunc(needles.entries, isLost)
	e.result.MissingNeedleCount += needleCount - len(needles.entries)
	e.node.Logger.Error("needles are missing or corrupt in every reachable file, and are omitted from the index",
		"volume", e.placement.Volume, "needle_count", e.result.MissingNeedleCount)
}

func isLost(entry *catalogEntry) bool { return entry.isLost }

// encodeCatalog returns errNoIntactLog, and installs nothing, after it has marked every lost needle.
func (e *execution) encodeCatalog(ctx context.Context, needles *catalog) error {
	manifest := &shard.Manifest{
		Cluster:       e.node.Directories.Cluster(),
		Volume:        e.placement.Volume,
		Generation:    e.job.Generation + clustermap.Generation(e.result.GenerationOffset),
		ExcludedBytes: needles.tombstones.DeletedBytes,
		ExcludedCount: needles.tombstones.DeletedCount,
		IsIncomplete:  !needles.isComplete,

		RetainedGenerations: needles.retainedGenerations,
	}
	streams := slices.Repeat([]dataStream{{logs: e.newLogReader()}}, clustermap.DataShardCount)
	indexEntries := make([]shard.IndexEntry, len(needles.entries))
	for index, entry := range needles.entries {
		indexEntries[index] = entry.IndexEntry
		stream := &streams[entry.ID.Key.ShardIndex()]
		stream.entries = append(stream.entries, entry)
	}
	return e.installShards(ctx, &output{
		manifest:   manifest,
		indexPages: manifest.LayOutNeedles(indexEntries),
		startStripe: func(ctx context.Context, current *stripe) error {
			if err := fillDataChunks(ctx, streams, current); err != nil {
				return err
			}
			if isLastStripe := current.offset+current.length == manifest.GetDataSize(clustermap.DataShardCount); !isLastStripe {
				return nil
			}
			if slices.ContainsFunc(needles.entries, isLost) {
				return errNoIntactLog
			}
			return e.importTombstones(ctx)
		},
		finishStripe: fillParityChunks,
	})
}

func fillDataChunks(ctx context.Context, streams []dataStream, current *stripe) error {
	reads, ctx := errgroup.WithContext(ctx)
	for shardIndex := range streams {
		reads.Go(func() error { return streams[shardIndex].fillChunk(ctx, current.allocateChunk(shardIndex)) })
	}
	return reads.Wait()
}

func fillParityChunks(_ context.Context, current *stripe) error {
	for shardIndex := clustermap.DataShardCount; shardIndex < clustermap.ShardCount; shardIndex++ {
		current.allocateChunk(shardIndex)
	}
	return erasure.Encode(current.chunks[:])
}
