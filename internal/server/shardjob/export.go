package shardjob

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
)

// ErrNeedleLost means that every source has replied, and that none can supply the needle.
var ErrNeedleLost = errors.New("no surviving file has the needle")

// Export reads the needles of a fenced volume from other servers. It needs no lease and ignores
// tombstones. It is safe for concurrent use.
type Export struct {
	// copies holds the entries of each needle: one for the logs, and one for each generation that lists it.
	copies     map[photoid.ID][]*catalogEntry
	logs       *logReader
	isComplete bool
}

// OpenExport lists the needles in the logs on logHolders, and in every generation of shardHolders. Another
// generation than the placement's may hold an omitted needle, or a data shard that is otherwise lost.
// It uses only the Map, the Client and the Pacer of n.
func OpenExport(ctx context.Context, n *node.Node, placement *clustermap.Placement, logHolders []protocol.ShardHolder, shardHolders map[clustermap.Generation][]protocol.ShardHolder) (*Export, error) {
	e := &execution{
		Runner:    &Runner{node: n, shards: shardstore.NewRemote(n)},
		job:       &protocol.Job{Order: protocol.Order{Route: n.Map.BuildRoute(placement)}, Sources: logHolders},
		placement: placement,
	}
	logs, err := e.listLogs(ctx)
	if err != nil {
		return nil, err
	}
	export := &Export{copies: map[photoid.ID][]*catalogEntry{}, logs: e.newLogReader(), isComplete: replication.HasCaughtUpLog(logs)}
	for _, entry := range e.mergeListings(nil, nil, logs) {
		export.copies[entry.ID] = []*catalogEntry{entry}
	}
	// Only a committed generation proves completeness. The generations that it retains are lower.
	committed := []clustermap.Generation{placement.Generation}
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(shardHolders))) {
		reader, indexed, err := e.listGeneration(ctx, generation, shardHolders[generation])
		if generation != placement.Generation && isFinalReadError(err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, entry := range indexed {
			export.copies[entry.ID] = append(export.copies[entry.ID], &catalogEntry{IndexEntry: entry, generation: reader})
		}
		if slices.Contains(committed, generation) {
			committed = append(committed, reader.manifest.RetainedGenerations...)
			export.isComplete = export.isComplete || !reader.manifest.IsIncomplete
		}
	}
	return export, nil
}

// isFinalReadError reports whether err is set, and every source has replied to the read.
func isFinalReadError(err error) bool {
	return err != nil && !isTransient(err) && !errors.Is(err, errcode.Moved)
}

// IsComplete reports whether ListIDs is known to hold every acknowledged, undeleted needle.
func (x *Export) IsComplete() bool { return x.isComplete }

// ListIDs returns the needles in the order of photoid.Compare.
func (x *Export) ListIDs() []photoid.ID {
	return slices.SortedFunc(maps.Keys(x.copies), photoid.Compare)
}

// ListGenerations returns the generations whose index lists a needle.
func (x *Export) ListGenerations(id photoid.ID) (generations []clustermap.Generation) {
	for _, entry := range x.copies[id] {
		if entry.generation != nil {
			generations = append(generations, entry.generation.manifest.Generation)
		}
	}
	return generations
}

// ReadRecord returns the record of a needle from the first file that has it intact.
func (x *Export) ReadRecord(ctx context.Context, id photoid.ID) ([]byte, error) {
	for _, entry := range x.copies[id] {
		record := make([]byte, entry.RecordSize)
		if err := x.readCopy(ctx, entry, record); !errors.Is(err, ErrNeedleLost) {
			return record, err
		}
	}
	return nil, ErrNeedleLost
}

func (x *Export) readCopy(ctx context.Context, entry *catalogEntry, record []byte) error {
	if entry.generation == nil {
		_, err := x.logs.openRecord(ctx, entry, record)
		if errors.Is(err, errNoIntactLog) {
			return ErrNeedleLost
		}
		return err
	}
	shardIndex := entry.ID.Key.ShardIndex()
	err := entry.findIntactRecord(func(stream *recordStream) error { return stream.readSegment(ctx, record) })
	hasSource := slices.ContainsFunc(entry.generation.sources, func(from *source) bool { return from.shardIndex == shardIndex })
	if isFinalReadError(err) && (!hasSource || errors.Is(err, errcode.Corrupt)) {
		return ErrNeedleLost
	}
	return err
}
