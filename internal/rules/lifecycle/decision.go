package lifecycle

import (
	"math/rand/v2"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Config holds the policies of the planner. Only RepairDelay may be zero.
type Config struct {
	LeaseDuration time.Duration
	// RepairDelay is how long a member may be down before it is replaced.
	RepairDelay time.Duration
	// GarbageThreshold is the share of deleted bytes from which a sealed volume is compacted.
	GarbageThreshold float64
	// MaxGarbageAge is the age of a deleted photo at which its volume is sealed or compacted.
	MaxGarbageAge time.Duration
	ScrubInterval time.Duration
}

// ServerState is the leader's view of a server.
type ServerState struct {
	// HasUnknownFiles is set if the leader has had no inventory of the server.
	HasUnknownFiles bool
	// IsLive is set while the server is usable. It may be full.
	IsLive bool
	// Fault is why the server is not live.
	Fault      protocol.ServerFault
	IsDraining bool
	// HasFailedDirectory is set while a data directory is out of service, so that the reports omit its files.
	HasFailedDirectory bool
	// IsReplaced is set if the server is down and a new, empty server has taken its address.
	IsReplaced bool
	// DownTime is when the server stopped being live.
	DownTime time.Time
	// ReportTime is a time before which every change on the server is in its reports, or zero.
	ReportTime time.Time
	// FreeBytes is the size of the largest file that the server can store.
	FreeBytes int64
	// DirectoryCount is the number of data directories.
	DirectoryCount int
	Rack           string
	// CutPeers is the sorted list of the servers that it could not call when both were last live.
	CutPeers []clustermap.ServerID
}

// canBeRead reports whether the server's reported files can be the sources of a job. An unwritable server
// serves none, because its directories are out of service.
func (s ServerState) canBeRead() bool { return s.IsLive || s.Fault == protocol.FaultIsolated }

// Environment is everything outside the volume that a decision depends on.
type Environment struct {
	Config
	Now time.Time
	// Incarnation is the committed incarnation of the masters.
	Incarnation uint64
	// Attachment is the number that the masters have issued for the volumes.
	Attachment clustermap.Attachment
	// PeerCopies is nil without a peer site.
	PeerCopies map[clustermap.VolumeID]PeerCopy
	// RepairHoldTime is the earliest time at which a server counts as lost. It covers a mass restart.
	RepairHoldTime time.Time
	Random         *rand.Rand
	GetServer      func(clustermap.ServerID) ServerState
	// FindFailedDirectory describes a data directory of any running server that is out of service, or returns "". Nil finds none.
	FindFailedDirectory func() string
	// AdmitsEpoch reports whether the successor of placement may be issued now. Nil admits every epoch.
	AdmitsEpoch func(placement *clustermap.Placement, priority Priority) bool
	// IsBusyTarget reports whether a server has more than its share of the pending rebuilds. Nil finds none.
	IsBusyTarget func(clustermap.ServerID) bool
	// ChooseTarget returns a live non-member for slot.
	ChooseTarget func(placement *clustermap.Placement, slot int, excluded ...clustermap.ServerID) (clustermap.ServerID, error)
}

// Decision is the result of Planner.Plan. At most one of Change and Job is set.
type Decision struct {
	// NeedsIncarnation is set if a server holds an epoch of the current incarnation that the log lacks.
	// The caller must commit a higher incarnation.
	NeedsIncarnation bool
	// Change must be committed before the next Plan.
	Change *Change
	// Orders may be lost, delayed or reordered. The planner repeats them until the reports change.
	Orders []Order
	// Job may be queued. It is valid until the next Plan, unless Planner.StartJob is called first.
	Job *Job
	// CancelsJob asks the caller to cancel the running job and then call Planner.FinishJob.
	CancelsJob bool
	// WakeTime, if nonzero, is when Plan must run again although no input has changed.
	WakeTime time.Time
	// WaitReason names the condition that unfinished work waits for, or is empty.
	WaitReason string
	// IsAdopting is set while a live server holds a newer placement than the record, or the record lacks the placement's acknowledgement.
	IsAdopting bool
	// AcceptsUploads is set if the volume counts toward the pool of writable volumes.
	AcceptsUploads bool
	// IsCatchingUp is set if AcceptsUploads is, although a replica cannot take uploads yet. That lasts at most catchUpTimeout.
	IsCatchingUp bool
	// UnpreparedServers is set while a new volume takes no upload, because the creation of a log is overdue. It lists the
	// live members that lack their journal or their log.
	UnpreparedServers []clustermap.ServerID
	// QueuedEpochPriority is set if AdmitsEpoch has refused an epoch. Plan must run again once it would not.
	QueuedEpochPriority *Priority
	// LaggingServers lists the live members that are still busy with the newest epoch.
	LaggingServers []clustermap.ServerID
	Status         protocol.VolumeStatus
}

// Change replaces the record of a volume.
type Change struct {
	Record   *Record
	Outcomes []Outcome
	// Event is nil for a change that is of no interest to an operator.
	Event *protocol.Event
}

// OrderKind selects the RPC of an Order.
type OrderKind uint8

const (
	// OrderFence is protocol.Fence for this volume. Pass its response to Planner.RecordFence.
	OrderFence OrderKind = iota
	// OrderPush is protocol.ApplyPlacements.
	OrderPush
	// OrderDrop is protocol.Drop. The caller must verify its leadership between Plan and sending it:
	// otherwise the reports may describe files that a newer leader is installing.
	OrderDrop
)

// Order is a short request to one server.
type Order struct {
	Kind        OrderKind
	Server      clustermap.ServerID
	Volume      clustermap.VolumeID
	Incarnation uint64
	// Placement is the committed placement, or nil for a volume without a record.
	Placement *clustermap.Placement
	// AcceptsRollback is that of protocol.Order.
	AcceptsRollback bool
	// Shards and the fields after it are the fields of a protocol.DropOrder.
	Shards        []protocol.ShardCopy
	Replica       bool
	UnreadableLog bool
	Journal       bool
	// DiscardsOmitted is set during an acknowledge operation.
	DiscardsOmitted bool
}

// BuildDropOrder returns the message of an OrderDrop, for which common holds the route of o.Placement.
func (o *Order) BuildDropOrder(common protocol.Order) protocol.DropOrder {
	return protocol.DropOrder{
		Order: common, Shards: o.Shards, Replica: o.Replica, UnreadableLog: o.UnreadableLog, Journal: o.Journal, DiscardsOmitted: o.DiscardsOmitted,
	}
}

// Priority ranks jobs and epochs. A lower value runs first.
type Priority uint8

const (
	// PriorityUrgent is for the rebuild of a volume that survives at most one more failure.
	PriorityUrgent Priority = iota
	// PriorityRedundancy is for other repairs and for seals.
	PriorityRedundancy
	// PriorityRequested is for the work of an operation.
	PriorityRequested
	// PriorityBackground is for periodic scrubs and automatic compactions.
	PriorityBackground
)

// Holder pairs a server with a slot. Slot is unused for a log.
type Holder struct {
	Server clustermap.ServerID
	Slot   int
}

// Job describes a protocol.Job, without its ID and addresses.
type Job struct {
	Kind        protocol.JobKind
	Executor    clustermap.ServerID
	Incarnation uint64
	Placement   *clustermap.Placement
	Generation  clustermap.Generation
	Sources     []Holder
	Targets     []Holder
	// DirectoryIndex is that of the shard that a scrub verifies, or of the first source of a copy.
	DirectoryIndex int
	// ShardHolders lists the shard files of any generation on live servers.
	ShardHolders []Holder
	// UncommittedGenerations lists those from which an encode adds the decodable photos that an incomplete index lacks.
	UncommittedGenerations []clustermap.Generation
	// DiscardsOmitted is set for the encode and the log check of an acknowledge operation.
	DiscardsOmitted bool
	// Imports, IsFromPeer and MissingShards are those of protocol.Job.
	Imports       bool
	IsFromPeer    bool
	MissingShards clustermap.SlotSet
	// SkippableTargetCount is nonzero only for a rebuild, and for the retry of an encode whose result may be degraded.
	SkippableTargetCount int
	Priority             Priority
	// IsOverdue is set for a seal or a periodic scrub that has fallen behind. It gets a larger share of the servers' time.
	IsOverdue bool
	// DueTime is when a job of PriorityBackground became due. It is zero for the other priorities.
	DueTime time.Time
	// FailureTolerance is that of the volume when the job was planned.
	FailureTolerance int
	Reason           string
	// isRecovery is set for the encode of a restore or a salvage.
	isRecovery bool
	// omittedCount is the number of lost needles that a finished encode has omitted.
	omittedCount int
	// intents are those that were committed before the job started.
	intents []Intent
	// logVersions describes the logs among Sources.
	logVersions []logVersion
}
