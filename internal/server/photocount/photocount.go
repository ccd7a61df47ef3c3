// Package photocount corrects a volume's count of deleted photos for abandoned uploads. Any other tombstone
// removes exactly one needle, but such an upload may have no needle, or two tombstones. It also finds the deleted
// needles that the byte counts miss.
package photocount

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	countInterval = time.Second
	// idleFactor is the ratio of the pause after a count to its duration.
	idleFactor = 20
	// maxIdleDuration bounds that pause, because a count may have waited for a disk.
	maxIdleDuration = 5 * time.Second
)

// Counter is safe for concurrent use.
type Counter struct {
	Node     *node.Node
	Members  *journalsync.Table
	Replicas *replica.Store
	Shards   *shardstore.Store

	// pending maps a taskKey to the func() error that executes the task.
	pending sync.Map
	// results maps a volume ID to its last countResult, and garbageResults to its last garbageResult.
	results, garbageResults sync.Map
}

type taskKey struct {
	volume         clustermap.VolumeID
	isGarbageCheck bool
}

// needleSource is an index, or a log if generation is zero.
type needleSource struct {
	generation                 clustermap.Generation
	needleCount, excludedCount int64
	excludedBytes              int64
}

type countInput struct {
	source       needleSource
	deletedCount int64
}

type countResult struct {
	countInput
	// abandonedCount is the result of countAbandonedTombstones.
	abandonedCount int
	surplusCount   int64
}

// FillReport sets SurplusDeletedCount, IsSurplusUnknown, GarbageGeneration and IsGarbageUnchecked in an otherwise
// complete report. It does no I/O.
func (c *Counter) FillReport(report *protocol.VolumeReport) {
	journal := c.Members.GetJournalSummary(report.Volume)
	c.fillGarbageFields(report, journal)
	if journal.Placement == nil || journal.CancellationCount == 0 {
		c.results.Delete(report.Volume)
		return
	}
	source, found := findSource(journal.Placement, report)
	if found && source.excludedCount == report.DeletedCount {
		return
	}
	result, isCounted := c.getResult(report.Volume)
	if report.IsSurplusUnknown = !found || !isCounted || result.source.generation != source.generation; !report.IsSurplusUnknown {
		report.SurplusDeletedCount = result.surplusCount
	}
	if input := (countInput{source, report.DeletedCount}); found && input != result.countInput {
		volume := report.Volume
		c.pending.Store(taskKey{volume: volume}, func() error { return c.countSurplus(volume, source) })
	}
}

// findSource ignores data shards, which spares 10 of the 14 members a read of the whole index.
func findSource(placement *clustermap.Placement, report *protocol.VolumeReport) (source needleSource, found bool) {
	if placement.Generation == 0 && report.Replica != nil {
		return needleSource{needleCount: report.Replica.NeedleCount}, true
	}
	for _, shard := range report.Shards {
		if shard.Generation == placement.Generation && shard.ShardIndex >= clustermap.DataShardCount && !shard.IsCorrupt {
			return needleSource{shard.Generation, shard.NeedleCount, shard.ExcludedCount, shard.ExcludedBytes}, true
		}
	}
	return needleSource{}, false
}

func (c *Counter) getResult(volume clustermap.VolumeID) (result countResult, found bool) {
	stored, _ := c.results.Load(volume)
	result, found = stored.(countResult)
	return result, found
}

// Run executes the counts that FillReport requests, until ctx ends.
func (c *Counter) Run(ctx context.Context) {
	for wait.Sleep(ctx, countInterval) {
		for key := range c.pending.Range {
			task, _ := c.pending.LoadAndDelete(key)
			startTime := time.Now()
			_ = task.(func() error)() // The report repeats a failed count.
			c.Node.QueueReport(key.(taskKey).volume)
			if !wait.Sleep(ctx, min(idleFactor*time.Since(startTime), maxIdleDuration)) {
				return
			}
		}
	}
}

func (c *Counter) countSurplus(volume clustermap.VolumeID, source needleSource) error {
	journal, err := c.Members.LoadJournalState(volume)
	if err != nil {
		return err
	}
	log := journal.Log
	result, _ := c.getResult(volume)
	// The delete of a photo leaves the surplus as it is.
	if abandonedCount := countAbandonedTombstones(log); source != result.source || abandonedCount != result.abandonedCount {
		needles, err := c.listNeedles(volume, source.generation)
		if err != nil {
			return err
		}
		var snapshot tombstone.Contents
		snapshot.Apply(tombstone.Update{Tombstones: log.Entries})
		garbageCount := len(needles) - len(slices.DeleteFunc(needles, snapshot.IsGarbage))
		result.abandonedCount, result.surplusCount = abandonedCount, log.DeletedCount-source.excludedCount-int64(garbageCount)
	}
	result.countInput = countInput{source, log.DeletedCount}
	c.results.Store(volume, result)
	return nil
}

func (c *Counter) listNeedles(volume clustermap.VolumeID, generation clustermap.Generation) ([]photoid.ID, error) {
	if generation == 0 {
		return c.Replicas.ListSyncedNeedleIDs(volume), nil
	}
	return c.Shards.ListGenerationNeedles(volume, generation)
}

// countAbandonedTombstones counts the cancellations, and the other tombstones with their cookies.
func countAbandonedTombstones(log tombstone.Log) (count int) {
	isCanceled := map[uint64]bool{}
	for _, entry := range log.Entries {
		if entry.IsCancellation() {
			isCanceled[entry.Cookie] = true
		}
	}
	for _, entry := range log.Entries {
		if isCanceled[entry.Cookie] {
			count++
		}
	}
	return count
}
