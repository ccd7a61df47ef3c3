package shardjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

const (
	// backupTimeLimit is the time after which a backup job starts no further segment. A volume has one such job at a
	// time, so this bounds both the delay of its next delete and the work that an interruption loses.
	backupTimeLimit = 10 * time.Second
	// maxSegmentsInFlight lets the read of one segment overlap the write of another, in the memory that two seals leave.
	maxSegmentsInFlight = 2
)

// backupRun is one run of protocol.JobBackup.
type backupRun struct {
	*execution
	writer *backup.Writer
	// timeLimit ends after backupTimeLimit.
	timeLimit context.Context
	version   metadata.Version
}

func (r *Runner) checkBackupIsConfigured() error {
	if r.node.Backup == nil {
		return errcode.Unavailable.Errorf("server %s has no --backup-url", r.node.ID)
	}
	return nil
}

// backUpVolume commits the tombstones, and the segments that it has written, even if it cannot read all needles.
func (e *execution) backUpVolume(ctx context.Context) error {
	request := e.job.Backup
	if request == nil || request.Record.Volume != e.placement.Volume {
		return errcode.InvalidArgument.Errorf("backup job %d has no record of volume %s", e.job.ID, e.placement.Volume)
	}
	if err := e.checkBackupIsConfigured(); err != nil {
		return err
	}
	opened, err := backup.Open(ctx, e.node.Backup, e.job.Checkpoint.Backup)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := opened.CheckWriter(ctx, e.job.Checkpoint); err != nil {
		return err
	}
	run := &backupRun{execution: e}
	if request.Repair != nil {
		run.writer, err = opened.OpenRepairWriter(ctx, request.Record, request.Repair.DamagedNames)
	} else {
		run.writer, err = opened.OpenWriter(ctx, request.Record, func(copied clustermap.Generation) bool {
			return request.RemovesGarbage || run.mayHaveNewNeedles(copied)
		})
	}
	if err != nil {
		return err
	}
	_, log, err := e.syncTombstones(ctx)
	if err == nil {
		err = run.addTombstones(ctx, log)
	}
	if err != nil {
		return err
	}
	result := run.updateSegments(ctx)
	if result.Record, err = run.writer.Commit(ctx); result.IsCopied {
		result.Record.Version = run.version
	}
	if e.result.Backup = &result; err != nil {
		// The job of a paused server is canceled when it resumes.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backupTimeLimit)
		defer cancel()
		_ = opened.RemoveOrphans(ctx, request.Record) // The caller needs the first error.
	}
	return err
}

func (r *backupRun) mayHaveNewNeedles(copied clustermap.Generation) bool {
	return !r.placement.IsAwaitingImport() && (r.placement.Generation == 0 || r.placement.Generation != copied)
}

// addTombstones first makes the new ones as durable as an acknowledged delete, because they erase the backup's copy for good.
func (r *backupRun) addTombstones(ctx context.Context, log tombstone.Log) error {
	if err := r.members.ReplicateTombstones(ctx, r.placement.Volume, r.writer.SelectMissingTombstones(log.Entries)); err != nil {
		return err
	}
	r.writer.AddTombstones(log.Entries)
	hasUploadMark, hasSealMark := slices.Contains(log.Entries, tombstone.Tombstone{}), slices.Contains(log.Entries, tombstone.NewSealMark())
	r.version.JournalDigest = backup.GetJournalDigest(tombstone.RemoveMarks(log.Digest, hasUploadMark, hasSealMark))
	return nil
}

func (r *backupRun) updateSegments(ctx context.Context) (result protocol.BackupResult) {
	var cancel context.CancelFunc
	r.timeLimit, cancel = context.WithTimeout(ctx, backupTimeLimit)
	defer cancel()
	var copyErr, removalErr error
	if result.IsCopied, r.version.Generation = true, r.placement.Generation; r.mayHaveNewNeedles(r.writer.GetCopiedGeneration()) {
		result.IsCopied, copyErr = r.copyNeedles(ctx)
	}
	if r.job.Backup.RemovesGarbage {
		result.IsGarbageRemoved, removalErr = r.removeGarbage(ctx)
	}
	if err := errors.Join(copyErr, removalErr); err != nil {
		result.Failure = formatOnOneLine(err)
	}
	return result
}

// copyNeedles reports whether the backup now has every acknowledged, undeleted needle.
func (r *backupRun) copyNeedles(ctx context.Context) (isCopied bool, err error) {
	needles, err := r.buildCatalog(ctx, r.job.ShardHolders)
	if err == nil {
		err = r.addTombstones(ctx, needles.tombstones)
	}
	if err != nil {
		return false, err
	}
	listed := make([]volumesource.Needle, len(needles.entries))
	for index, entry := range needles.entries {
		listed[index] = entry.getNeedle()
	}
	r.writer.ExpectNeedles(listed)
	isStored := r.writer.CollectIntactNeedles()
	missing := slices.DeleteFunc(needles.entries, func(entry *catalogEntry) bool {
		return isStored[entry.ID] || r.writer.IsDeleted(entry.getNeedle())
	})
	if isWritten, err := r.writeSegments(ctx, missing); !isWritten {
		return false, err
	}
	switch index := slices.IndexFunc(missing, isLost); {
	case index >= 0:
		return false, fmt.Errorf("needle %s is corrupt in every file that the job has read", missing[index].ID.Redacted())
	case needles.generation != nil:
		r.writer.MarkCopied(r.placement.Generation, needles.isComplete)
	case !needles.isComplete && !replication.HasCaughtUpLog(needles.logs):
		return false, errors.New("no reachable log is known to hold every acknowledged upload")
	case len(needles.logs) == 1:
		r.version.LogServer, r.version.LogNeedleCount = r.job.Sources[0].Server.ID, int64(len(needles.logs[0].Needles))
		r.version.LogBootID = needles.logs[0].BootID
	}
	return true, nil
}

func (entry *catalogEntry) getNeedle() volumesource.Needle {
	return volumesource.Needle{ID: entry.ID, RecordSize: entry.RecordSize}
}

// segmentPlan holds consecutive entries, whose records have size bytes.
type segmentPlan struct {
	entries []*catalogEntry
	size    int
}

func planSegments(entries []*catalogEntry) (plans []*segmentPlan) {
	for _, entry := range entries {
		if len(plans) == 0 || plans[len(plans)-1].size+int(entry.RecordSize) > backup.MaxSegmentSize {
			plans = append(plans, &segmentPlan{})
		}
		last := plans[len(plans)-1]
		last.entries, last.size = append(last.entries, entry), last.size+int(entry.RecordSize)
	}
	return plans
}

// writeSegments reports whether it has written all of entries that it has not marked as lost.
func (r *backupRun) writeSegments(ctx context.Context, entries []*catalogEntry) (isWritten bool, err error) {
	plans, maxSize := planSegments(entries), 0
	for _, plan := range plans {
		maxSize = max(maxSize, plan.size)
		r.progress.TotalBytes.Add(int64(plan.size))
	}
	release, err := r.reserveMemory(r.timeLimit, int64(maxSize*min(len(plans), maxSegmentsInFlight)))
	if err != nil {
		return false, err
	}
	defer release()
	logs := r.newLogReader()
	var hasSkipped atomic.Bool
	err = parallel.RunUntilError(ctx, plans, maxSegmentsInFlight, func(ctx context.Context, plan *segmentPlan) error {
		// Every job writes one segment, however long it has waited.
		if plan != plans[0] && r.timeLimit.Err() != nil {
			hasSkipped.Store(true)
			return nil
		}
		return r.writeSegment(ctx, logs, plan)
	})
	return err == nil && !hasSkipped.Load(), err
}

func (r *backupRun) writeSegment(ctx context.Context, logs *logReader, plan *segmentPlan) error {
	records := buffer.Get(plan.size)
	defer records.Release()
	steps := &stepCounter{pacer: r.node.Pacer}
	defer steps.finishStep()
	var needles []volumesource.Needle
	var stream *dataStream
	size := 0
	for index, entry := range plan.entries {
		if index == 0 || entry.ID.Key.ShardIndex() != plan.entries[index-1].ID.Key.ShardIndex() {
			stream = &dataStream{logs: logs, entries: plan.entries[index:]}
		}
		if err := steps.addBytes(ctx, int64(entry.RecordSize)); err != nil {
			return err
		}
		if err := stream.fillChunk(ctx, records.Bytes[size:][:entry.RecordSize]); err != nil {
			return err
		}
		if r.progress.DoneBytes.Add(int64(entry.RecordSize)); !entry.isLost {
			needles, size = append(needles, entry.getNeedle()), size+int(entry.RecordSize)
		}
	}
	steps.finishStep()
	return r.writer.WriteSegment(ctx, needles, records.Bytes[:size])
}

func (r *backupRun) removeGarbage(ctx context.Context) (isRemoved bool, err error) {
	release, err := r.reserveMemory(r.timeLimit, backup.MaxSegmentSize)
	if err != nil {
		return false, err
	}
	defer release()
	steps := &stepCounter{pacer: r.node.Pacer}
	return r.writer.RemoveGarbage(ctx, func(size int64, rewriteSegment func()) bool {
		defer steps.finishStep()
		if steps.addBytes(r.timeLimit, size) != nil {
			return false
		}
		rewriteSegment()
		r.progress.AddUnplannedBytes(int(size))
		return true
	})
}

// stepCounter divides sequential reads into paced steps with as many needle bytes as those of an encode.
type stepCounter struct {
	pacer          *ioscheduler.Pacer
	remainingBytes int64
	finish         func()
}

// addBytes is called before a read, and waits for the next step if the current one is used up.
func (c *stepCounter) addBytes(ctx context.Context, size int64) (err error) {
	if c.remainingBytes <= 0 {
		c.finishStep()
		c.finish, err = c.pacer.StartStep(ctx, ioscheduler.GetJobClass(ctx))
		c.remainingBytes = clustermap.DataShardCount * c.pacer.GetStepSize(shard.ChunkSize)
	}
	c.remainingBytes -= size
	return err
}

func (c *stepCounter) finishStep() {
	if c.finish != nil {
		c.finish()
	}
	c.finish, c.remainingBytes = nil, 0
}
