package shardjob

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

// omittedLogTimeout bounds the delay of a seal by a replica whose disk hangs.
const omittedLogTimeout = 5 * time.Second

// catalogEntry lists the copies of one needle.
type catalogEntry struct {
	// Entry.Offset is valid only if generation is set.
	shard.IndexEntry
	// generation holds the needle, and is nil if only logs do.
	generation *generationReader
	// logServers hold the needle in their logs. The local server is first.
	logServers []clustermap.ServerID
	// source is set if the needle is read from the source of an import.
	source volumesource.Volume
	// unverifiedShards are used as they are in a block that has too few intact shards. The record's checksum then decides.
	unverifiedShards clustermap.SlotSet
	// isLost is set once every copy has failed verification.
	isLost bool
}

// catalog is the union of a volume's generation and its logs, less the tombstones.
type catalog struct {
	// entries is sorted by photoid.Compare.
	entries []*catalogEntry
	// generation is nil before the first seal, or if indexErr is set.
	generation *generationReader
	// indexErr is set if the generation is unreadable, and a caught-up log replaces it.
	indexErr error
	// logs has the listing of each source of the job.
	logs       []*protocol.ListNeedlesResponse
	tombstones tombstone.Log
	isDeleted  func(photoid.ID) bool
	// retainedGenerations may hold undeleted needles that entries lacks.
	retainedGenerations []clustermap.Generation
	// omitsIndexedNeedle is set once a lost needle of a generation has left entries.
	omitsIndexedNeedle bool
	// isComplete is set if entries is known to hold every acknowledged, undeleted needle.
	isComplete bool
	// hasFinalSource is set if the source of an import proves that by itself.
	hasFinalSource bool
}

// buildCatalog freezes and lists the logs on the sources of the job. shardHolders are the preferred
// sources of the placement's generation.
func (e *execution) buildCatalog(ctx context.Context, shardHolders []protocol.ShardHolder) (*catalog, error) {
	if err := e.node.ConfirmBoots(ctx, e.placement); err != nil {
		return nil, err
	}
	logs, err := e.listLogs(ctx)
	if err != nil {
		return nil, err
	}
	result := &catalog{logs: logs}
	var indexed []shard.IndexEntry
	if e.placement.Generation != 0 && e.job.MissingShards != clustermap.AllSlots {
		result.generation, indexed, result.indexErr = e.listGeneration(ctx, e.placement.Generation, shardHolders)
		if result.indexErr == nil {
			result.isComplete = !result.generation.manifest.IsIncomplete
		} else if !replication.HasCaughtUpLog(logs) || e.placement.Origin != 0 {
			return nil, result.indexErr
		}
	}
	if result.isDeleted, result.tombstones, err = e.syncTombstones(ctx); err != nil {
		return nil, err
	}
	result.entries = slices.DeleteFunc(e.mergeListings(result.generation, indexed, logs), func(entry *catalogEntry) bool { return result.isDeleted(entry.ID) })
	hasUploadMark := slices.Contains(result.tombstones.Entries, tombstone.UploadMark)
	result.isComplete = result.isComplete || replication.IsUnionComplete(e.job, logs, hasUploadMark) && !e.hasOmittedReplicaMore(ctx, result)
	return result, nil
}

// hasOmittedReplicaMore reports whether a replica that is no source of the job lists a live needle that needles lacks.
// A source takes its log for caught up although its machine was restored with its memory. A replica that does not answer counts as lost.
func (e *execution) hasOmittedReplicaMore(ctx context.Context, needles *catalog) bool {
	if e.placement.State == clustermap.Writable {
		return false // The uploads in progress are in some logs only.
	}
	omitted := slices.DeleteFunc(slices.Clone(e.placement.Replicas), func(replica clustermap.ServerID) bool {
		return slices.ContainsFunc(e.job.Sources, func(source protocol.ShardHolder) bool { return source.Server.ID == replica }) ||
			e.node.Client.Peers.IsUnresponsive(e.node.GetPeer(replica).Address)
	})
	isMissing := func(listed protocol.NeedleSummary) bool {
		_, found := slices.BinarySearchFunc(needles.entries, listed.ID, func(entry *catalogEntry, id photoid.ID) int { return photoid.Compare(entry.ID, id) })
		return !found && !needles.isDeleted(listed.ID)
	}
	return slices.Contains(parallel.Map(omitted, func(replica clustermap.ServerID) bool {
		listing, err := protocol.ListNeedles.CallWithTimeout(ctx, omittedLogTimeout, e.node.Client, e.node.GetPeer(replica), &protocol.ListNeedlesRequest{Route: e.job.Route})
		return err == nil && slices.ContainsFunc(listing.Needles, isMissing)
	}), true)
}

// syncTombstones returns a snapshot with every delete that was acknowledged before the call.
func (e *execution) syncTombstones(ctx context.Context) (isDeleted func(photoid.ID) bool, log tombstone.Log, err error) {
	if err := e.members.WaitForFullSync(ctx, e.placement.Volume); err != nil {
		return nil, log, err
	}
	return e.members.SnapshotTombstones(e.placement.Volume)
}

// listLogs returns one listing for each source of the job, and fails unless all reply.
func (e *execution) listLogs(ctx context.Context) ([]*protocol.ListNeedlesResponse, error) {
	if e.placement.State == clustermap.Writable && e.job.Kind != protocol.JobBackup {
		return nil, errcode.InvalidArgument.Errorf("job %d needs frozen logs, but volume %s is writable", e.job.ID, e.placement.Volume)
	}
	probes, err := e.callLogs(ctx, protocol.ProbeLog)
	if err != nil {
		return nil, err
	}
	logs, err := e.callLogs(ctx, protocol.ListNeedles)
	if err != nil {
		return nil, err
	}
	return logs, replication.CheckBootIDs(probes, logs)
}

func (e *execution) callLogs(ctx context.Context, method transport.Method[protocol.ListNeedlesRequest, protocol.ListNeedlesResponse]) ([]*protocol.ListNeedlesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	logs := make([]*protocol.ListNeedlesResponse, len(e.job.Sources))
	for index, holder := range e.job.Sources {
		calls.Go(func() (err error) {
			request := &protocol.ListNeedlesRequest{Route: e.job.Route}
			if logs[index], err = method.Call(ctx, e.node.Client, e.node.GetPeer(holder.Server.ID), request); err != nil {
				return fmt.Errorf("list the log on server %s: %w", holder.Server.ID, err)
			}
			return nil
		})
	}
	return logs, calls.Wait()
}

func (e *execution) mergeListings(generation *generationReader, indexed []shard.IndexEntry, logs []*protocol.ListNeedlesResponse) []*catalogEntry {
	entries := make(map[photoid.ID]*catalogEntry, len(indexed))
	for _, entry := range indexed {
		entries[entry.ID] = &catalogEntry{IndexEntry: entry, generation: generation}
	}
	for index, holder := range e.job.Sources {
		for _, listed := range logs[index].Needles {
			entry := entries[listed.ID]
			if entry == nil {
				entry = &catalogEntry{IndexEntry: shard.IndexEntry{ID: listed.ID, RecordSize: listed.RecordSize}}
				entries[listed.ID] = entry
			}
			if holder.Server.ID == e.node.ID {
				entry.logServers = slices.Insert(entry.logServers, 0, e.node.ID)
			} else {
				entry.logServers = append(entry.logServers, holder.Server.ID)
			}
		}
	}
	return slices.SortedFunc(maps.Values(entries), compareEntries)
}

// hasCompleteGeneration reports whether the needles that only logs hold were never acknowledged.
func (c *catalog) hasCompleteGeneration() bool {
	return c.generation != nil && !c.generation.manifest.IsIncomplete
}

// verifyInLogs returns errNoIntactLog if the needle is corrupt in every log. Another error proves no damage.
func (e *execution) verifyInLogs(ctx context.Context, entry *catalogEntry) error {
	segment := buffer.Get(getSegmentSize(entry, 0))
	defer segment.Release()
	_, err := e.newLogReader().openRecord(ctx, entry, segment.Bytes)
	return err
}

// checkReplicas also counts a needle that is corrupt in every log, so that the logs are kept: a read
// error may be temporary. The exception is a complete index to which the logs can add nothing.
func (e *execution) checkReplicas(ctx context.Context) error {
	needles, err := e.buildCatalog(ctx, nil)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(needles.entries, func(entry *catalogEntry) bool { return entry.generation != nil })
	var readErr error
	mayBeIntact := slices.ContainsFunc(missing, func(entry *catalogEntry) bool {
		readErr = e.verifyInLogs(ctx, entry)
		return !errors.Is(readErr, errNoIntactLog)
	})
	if mayBeIntact && readErr != nil && e.job.DiscardsOmitted {
		return readErr
	}
	e.result.IsRecoverable = mayBeIntact && readErr == nil
	if !needles.hasCompleteGeneration() || mayBeIntact {
		e.result.MissingNeedleCount = len(missing)
	}
	return needles.indexErr
}
