package shardjob

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/node"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/replication"
	"github.com/bellhaven-photos/bellstore/internal/shard"
	"github.com/bellhaven-photos/bellstore/internal/shardstore"
)

// ErrNeedleLost means that every source has replied, and that none can supply the needle.
var ErrNeedleLost = errors.New("no surviving file has the needle")

// Export reads the needles of a fenced volume from other servers. It needs no lease and ignores
// tombstones. It is safe for concurrent use.
type Export struct {
	catalog
	logs *logReader
}

// OpenExport lists the needles in the logs on logHolders, and in the placement's generation on shardHolders.
// It uses only the Map and the Client of n.
func OpenExport(ctx context.Context, n *node.Node, placement *clustermap.Placement, logHolders, shardHolders []protocol.ShardHolder) (*Export, error) {
	e := &execution{
		Runner:    &Runner{node: n, shards: shardstore.NewRemote(n)},
		job:       &protocol.Job{Order: protocol.Order{Route: n.Map.BuildRoute(placement)}, Sources: logHolders},
		placement: placement,
	}
	logs, err := e.listLogs(ctx)
	if err != nil {
		return nil, err
	}
	export := &Export{catalog: catalog{isComplete: replication.HasCaughtUpLog(logs)}, logs: e.newLogReader()}
	if len(shardHolders) == 0 {
		export.entries = e.mergeListings(nil, nil, logs)
		return export, nil
	}
	generation, indexed, err := e.listGeneration(ctx, placement.Generation, shardHolders)
	if err != nil {
		return nil, err
	}
	export.generation, export.entries = generation, e.mergeListings(generation, indexed, logs)
	export.isComplete = export.isComplete || !generation.manifest.IsIncomplete
	return export, nil
}

// IsComplete reports whether ListIDs is known to hold every acknowledged, undeleted needle.
func (x *Export) IsComplete() bool { return x.isComplete }

// ListIDs returns the needles in the order of photoid.Compare.
func (x *Export) ListIDs() []photoid.ID {
	ids := make([]photoid.ID, len(x.entries))
	for index, entry := range x.entries {
		ids[index] = entry.ID
	}
	return ids
}

// ReadRecord returns the record of the needle at index in ListIDs. The caller verifies it.
func (x *Export) ReadRecord(ctx context.Context, index int) ([]byte, error) {
	entry := x.entries[index]
	record := make([]byte, entry.RecordSize)
	if _, err := x.logs.openRecord(ctx, entry, record); !errors.Is(err, errNoIntactLog) {
		return record, err
	}
	if entry.generation == nil {
		return nil, ErrNeedleLost
	}
	shardIndex := entry.ID.Key.ShardIndex()
	err := x.readFromShards(ctx, shardIndex, entry.Offset, record)
	hasSource := slices.ContainsFunc(x.generation.sources, func(from *source) bool { return from.shardIndex == shardIndex })
	if err != nil && !isTransient(err) && !errors.Is(err, errcode.Moved) && (!hasSource || errors.Is(err, errcode.Corrupt)) {
		return nil, ErrNeedleLost
	}
	return record, err
}

// readFromShards fills record with the bytes at offset in a data shard. It decodes them if 10 shards survive.
func (x *Export) readFromShards(ctx context.Context, shardIndex int, offset int64, record []byte) error {
	prefixSize := offset % shard.BlockSize
	blockCount := (prefixSize + int64(len(record)) + shard.BlockSize - 1) / shard.BlockSize
	blocks, chunkOffset := make([]byte, blockCount*shard.BlockSize), offset-prefixSize
	for chunk := range slices.Chunk(blocks, shard.ChunkSize) {
		var outputs shardSlices
		outputs[shardIndex] = chunk
		if err := x.generation.readShards(ctx, chunkOffset, int64(len(chunk)), &outputs); err != nil {
			return err
		}
		chunkOffset += int64(len(chunk))
	}
	copy(record, blocks[prefixSize:])
	return nil
}
