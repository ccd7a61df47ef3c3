package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// JobPollTimeout is the longest time that a server holds a RunJob request.
	JobPollTimeout = time.Second
	// JobExpiry is the time without a RunJob request after which a server cancels and forgets a job.
	JobExpiry = 10 * time.Second
)

// The orders of the leader to a server.
var (
	// Fence persists an incarnation, after which the server rejects the orders of lower ones. It never
	// fails for a low incarnation, so zero only queries.
	Fence = transport.Method[FenceRequest, FenceResponse]{ID: 51, Name: "Fence", Scope: auth.ScopeNode}
	// ApplyPlacements does nothing beyond what every Order does, for several volumes.
	ApplyPlacements = transport.Method[[]Order, Empty]{ID: 52, Name: "ApplyPlacements", Scope: auth.ScopeNode}
	// RunJob starts a job unless its ID is known, and waits up to JobPollTimeout for it to end. The
	// error of a failed job is the error of the call.
	RunJob = transport.Method[Job, JobStatus]{ID: 53, Name: "RunJob", Scope: auth.ScopeNode}
	// Drop proposes to erase files of several volumes. The server erases only those that it can verify as
	// redundant, and its error lists the reasons for the others.
	Drop = transport.Method[[]DropOrder, Empty]{ID: 54, Name: "Drop", Scope: auth.ScopeNode}
)

// FenceRequest fences a server for all of its volumes.
type FenceRequest struct {
	Incarnation uint64
	// Volumes selects the placements of the response.
	Volumes []clustermap.VolumeID
	// KeepsAttachments is unset only by earlier releases, whose epochs would drop the attachment to a peer site.
	KeepsAttachments bool `cbor:",omitempty"`
}

// FenceResponse is read after the fence is durable.
type FenceResponse struct {
	// Incarnation is the highest that the server has persisted, in a fence or a placement.
	Incarnation uint64
	// Placements holds the journal's placement of each requested volume that has a journal, or whose dropped journal is fenced.
	Placements []*clustermap.Placement
}

// Order is the common part of every order. The server rejects an incarnation below its fence with
// errcode.Conflict. Otherwise it persists the placement, if it is a member or has a journal.
type Order struct {
	Incarnation uint64
	// Route holds a committed placement.
	Route *clustermap.Route
	// AcceptsRollback is set during an OperationAcceptRollback. The server's rolled-back journal then counts for a catch-up.
	AcceptsRollback bool `cbor:",omitempty"`
}

// DropOrder names obsolete files. Files that do not exist are ignored.
type DropOrder struct {
	Order
	Shards []ShardCopy
	// Replica removes the needle log of a sealed volume, after a JobCheckReplica found nothing missing.
	Replica bool
	// UnreadableLog removes the log files that the server could not open or merge.
	UnreadableLog bool
	// Journal removes the journal of a former member that has no other file of the volume.
	Journal bool
	// DiscardsOmitted is set during an acknowledge operation. It releases the damaged files of photos that the index omits.
	DiscardsOmitted bool
}

// IsEmpty reports whether o names no file.
func (o *DropOrder) IsEmpty() bool {
	return len(o.Shards) == 0 && !o.Replica && !o.UnreadableLog && !o.Journal
}

// JobKind selects what a Job does.
type JobKind string

const (
	// JobEncode runs on a member. It encodes the union of the placement's generation, if any, and the
	// logs on Sources, less the tombstones, as Generation, and installs it on every one of Targets.
	// It is both the seal and the compaction.
	JobEncode JobKind = "encode"
	// JobCopy runs on its only target. If a local copy of the shard passes verification, it is adopted
	// under a new install ID. Otherwise the shard is copied from one of Sources.
	JobCopy JobKind = "copy"
	// JobRebuild decodes the shards of all Targets in one pass over Sources. It runs on one of Targets.
	JobRebuild JobKind = "rebuild"
	// JobScrub verifies every local file of the volume. Findings appear in the volume's report.
	JobScrub JobKind = "scrub"
	// JobCheckReplica runs on a member with a shard. It counts the needles of the logs on Sources that
	// are neither indexed nor tombstoned.
	JobCheckReplica JobKind = "check_replica"
	// JobCheckRetained runs on a member. It tests whether JobEncode would recover a needle from the retained
	// generations, or make them obsolete.
	JobCheckRetained JobKind = "check_retained"
	// JobBackup runs on a member. It adds the tombstones, and the needles of the placement's generation or of the logs on
	// Sources, to the backup.
	JobBackup JobKind = "backup"
	// JobMergeJournals runs on a member. It makes each of Sources persist the placement, and stores their tombstones on a quorum.
	JobMergeJournals JobKind = "merge_journals"
	// JobCompareWithPeer runs on a member. It imports the peer site's tombstones, and tests whether an import would extend the generation.
	JobCompareWithPeer JobKind = "compare_with_peer"
)

// Job is a long-running order.
type Job struct {
	Order
	ID   uint64
	Kind JobKind
	// Generation is the generation of the shards that the job writes.
	Generation clustermap.Generation
	// MaxGenerationOffset bounds the random number that each run of JobEncode adds to Generation. A repeated
	// request starts a second run on an executor that has lost the job, and that run may select other needles.
	MaxGenerationOffset uint64
	Sources             []ShardHolder
	Targets             []ShardHolder
	// ShardHolders lists the shard files of any generation, for JobEncode and JobCheckRetained.
	ShardHolders []ShardHolder
	// UncommittedGenerations lists, for the first JobEncode of a volume or one with DiscardsOmitted, the generations of earlier attempts.
	UncommittedGenerations []clustermap.Generation `cbor:",omitempty"`
	// DiscardsOmitted makes JobEncode stop retaining the generations whose omitted needles it cannot recover.
	// It makes JobCheckReplica fail if a log gives no reply about a missing needle.
	DiscardsOmitted bool
	// SkippableTargetCount is the number of Targets that the job may skip if their transfers fail.
	// For JobEncode it is safe only with a nonzero MaxGenerationOffset. A server that ignores one field ignores both.
	SkippableTargetCount int
	// IsUrgent gives JobRebuild a larger share of the time beside foreground work.
	IsUrgent bool
	// IsOverdue does the same for a JobEncode or a JobScrub that has fallen behind, and for a JobBackup of new changes.
	IsOverdue bool
	// Imports makes JobEncode add the tombstones and the needles of the volume in the backup, and JobMergeJournals the tombstones.
	Imports bool `cbor:",omitempty"`
	// IsFromPeer makes a job that imports read the peer site instead of the backup.
	IsFromPeer bool `cbor:",omitempty"`
	// Checkpoint identifies the backup of JobBackup, or of a job that imports.
	Checkpoint metadata.CheckpointID `cbor:",omitzero"`
	// MissingShards are those of the placement's generation that exist nowhere, if too few others do to decode them.
	// JobEncode omits their needles unless it imports them.
	MissingShards clustermap.SlotSet `cbor:",omitempty"`
	Backup        *BackupJob         `cbor:",omitempty"`
}

// ShardHolder pairs a server with a shard. ShardIndex is unused where the source is a log.
type ShardHolder struct {
	Server     clustermap.Server
	ShardIndex int
}

// JobStatus is the progress or the result of a job.
type JobStatus struct {
	IsDone     bool
	DoneBytes  int64
	TotalBytes int64
	// StoreBytes counts the bytes that the job has moved to and from the backup or from the peer site, and one for each call that has moved none.
	StoreBytes int64 `cbor:",omitempty"`
	// FailedTargets lists the targets whose transfers have failed so far. A job that fails reports them once before its error.
	FailedTargets []clustermap.ServerID
	// GenerationOffset is the result of JobEncode, whose shards have Job.Generation plus this number.
	GenerationOffset uint64
	// MissingNeedleCount is the result of JobCheckReplica. For JobEncode it counts the lost needles that the index omits.
	MissingNeedleCount int
	// CorruptFileCount is the result of JobScrub.
	CorruptFileCount int
	// IsRecoverable is the result of JobCheckRetained and JobCompareWithPeer. JobCheckReplica sets it if it could read a missing needle.
	IsRecoverable bool
	Backup        *BackupResult `cbor:",omitempty"`
}
