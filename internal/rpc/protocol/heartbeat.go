package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// HeartbeatInterval is the longest time between heartbeats. A server also sends one when a report changes.
const HeartbeatInterval = time.Second

// Heartbeat registers a server with the leader and reports its inventory. Other masters reply errcode.NotLeader.
var Heartbeat = transport.Method[HeartbeatRequest, HeartbeatResponse]{ID: 50, Name: "Heartbeat", Scope: auth.ScopeNode}

// HeartbeatRequest carries the reports that changed since the last acknowledged heartbeat.
type HeartbeatRequest struct {
	Server clustermap.Server `cbor:"1,keyasint"`
	// Cluster is zero only from a server of f728bdf that has yet to persist the ID of a response. Such a server gets no volumes.
	Cluster clustermap.ClusterID `cbor:"2,keyasint,omitempty"`
	BootID  clustermap.BootID    `cbor:"3,keyasint"`
	// Sequence rises with every attempt under BootID, so the leader can discard a delayed heartbeat.
	Sequence uint64 `cbor:"4,keyasint"`
	// BaseSequence is the last acknowledged Sequence. Zero means that Volumes is the whole inventory.
	BaseSequence uint64                       `cbor:"5,keyasint,omitempty"`
	Volumes      []VolumeReport               `cbor:"6,keyasint,omitempty"`
	Directories  []clustermap.DirectoryReport `cbor:"7,keyasint"`
	Traffic      TrafficReport                `cbor:"8,keyasint"`
	// Incarnation is the highest master incarnation that the server has persisted, in a fence or a placement.
	Incarnation uint64 `cbor:"9,keyasint,omitempty"`
	// IsReady is set once the server has finished its catch-up after a start.
	IsReady bool `cbor:"10,keyasint,omitempty"`
	// ProbeResults holds the results since the previous heartbeat.
	ProbeResults []ProbeResult `cbor:"11,keyasint,omitempty"`
	// UnresponsivePeers lists the servers that have failed a call and have not replied since. The leader has those links probed.
	UnresponsivePeers []clustermap.ServerID `cbor:"13,keyasint,omitempty"`
	// Links is that of the last response that acknowledged a heartbeat.
	Links LinkVerdict `cbor:"14,keyasint,omitzero"`
	// Replies answers HeartbeatResponse.Calls.
	Replies []transport.EmbeddedReply `cbor:"12,keyasint,omitempty"`
	Info    NodeInfo                  `cbor:"20,keyasint,omitzero"`
	// PermitToken is the UploadPermits.Token of the permits that the server holds, or zero.
	PermitToken uint64 `cbor:"36,keyasint,omitempty"`
	// HasPredecessor is set while an earlier boot of the server may hold permits, for which PermitToken does not vouch.
	HasPredecessor bool `cbor:"37,keyasint,omitempty"`
	// NeedsCompleteMap asks for HeartbeatResponse.CompleteMapCursor.
	NeedsCompleteMap bool `cbor:"38,keyasint,omitempty"`
	// IsEmpty is set if the server has never had a volume.
	IsEmpty bool `cbor:"22,keyasint,omitempty"`
	// AddressBook is sent with the whole inventory.
	AddressBook []clustermap.Server `cbor:"30,keyasint,omitempty"`
	// RemovedServers holds the removed IDs that the server knows. Only their count is sent without the whole inventory.
	RemovedServers     []clustermap.ServerID `cbor:"40,keyasint,omitempty"`
	RemovedServerCount int                   `cbor:"41,keyasint,omitempty"`
	// MasterSet is the newest one of any response. It tells a master that it is replaced.
	MasterSet MasterSet `cbor:"21,keyasint,omitzero"`
	// ClockTime is the server's wall clock in Unix milliseconds. Release 8072b2b omits it.
	ClockTime int64 `cbor:"70,keyasint,omitempty"`
	// Page is set if Volumes is only a part of the reports.
	Page *ReportPage `cbor:"60,keyasint,omitempty"`
}

// HeartbeatResponse acknowledges a heartbeat.
type HeartbeatResponse struct {
	// Cluster is read only by servers of f728bdf.
	Cluster clustermap.ClusterID `cbor:"1,keyasint,omitempty"`
	// NeedsInventory is set if the leader lacks the reports up to BaseSequence.
	NeedsInventory bool `cbor:"2,keyasint,omitempty"`
	// Masters lists the addresses of the current masters, the leader first.
	Masters []string `cbor:"3,keyasint,omitempty"`
	// MinGap is the least time until the server's next heartbeat. It bounds the leader's total heartbeat rate.
	MinGap time.Duration `cbor:"4,keyasint,omitempty"`
	// MayHaveVolumes is set unless the leader has merged the servers' reports and found no volume.
	MayHaveVolumes bool `cbor:"5,keyasint,omitempty"`
	// Probes asks the server to check that other servers are reachable.
	Probes []Probe `cbor:"6,keyasint,omitempty"`
	// Links is zero with NeedsInventory.
	Links LinkVerdict `cbor:"14,keyasint,omitzero"`
	// Calls holds the orders for a server that the leader cannot connect to.
	Calls []transport.EmbeddedCall `cbor:"7,keyasint,omitempty"`
	// RemovedServers holds every committed removed ID, if they are more than the request's RemovedServerCount.
	RemovedServers []clustermap.ServerID `cbor:"40,keyasint,omitempty"`
	// MustRenewID is set if the server's ID is removed, no volume needs it, and the server must return to service.
	MustRenewID bool `cbor:"41,keyasint,omitempty"`
	// IsOutOfSpace is set if no volume accepts uploads, and none can be created for lack of space.
	IsOutOfSpace bool `cbor:"10,keyasint,omitempty"`
	// UploadPermits is nil if the server keeps its permits.
	UploadPermits *UploadPermits `cbor:"36,keyasint,omitempty"`
	// CompleteMapCursor, unless zero, is a position at which the map has every volume that was created before the request.
	CompleteMapCursor clustermap.Cursor `cbor:"38,keyasint,omitzero"`
	// JobSharePercent scales the share of the time that jobs get beside foreground work.
	JobSharePercent int `cbor:"50,keyasint,omitempty"`
	// MasterSet is that of the leader.
	MasterSet MasterSet `cbor:"21,keyasint,omitzero"`
	// Usability is meaningless with NeedsInventory, and before the last page.
	Usability UsabilityVerdict `cbor:"70,keyasint,omitzero"`
}

// UsabilityVerdict is what the leader knows of the server that has sent a heartbeat.
type UsabilityVerdict struct {
	// IsUnusable is set while the server has a ServerFault.
	IsUnusable bool `cbor:"1,keyasint,omitempty"`
	// AwaitsProbe is set until a peer has connected to this boot.
	AwaitsProbe bool `cbor:"2,keyasint,omitempty"`
	// HasNoPeer is set if no other server runs, so that no connection can be checked.
	HasNoPeer bool `cbor:"3,keyasint,omitempty"`
}

// VolumeReport is everything that one server stores of one volume. It replaces the previous report.
type VolumeReport struct {
	Volume clustermap.VolumeID `cbor:"1,keyasint"`
	// Epoch is that of the placement in the server's journal, or zero if it has no journal.
	Epoch clustermap.Epoch `cbor:"2,keyasint,omitzero"`
	// SyncedEpoch is the highest epoch under which the server has completed a full sync since it started.
	SyncedEpoch clustermap.Epoch `cbor:"3,keyasint,omitzero"`
	// DeletedBytes is the sum of the record sizes of all tombstones.
	DeletedBytes int64          `cbor:"4,keyasint,omitempty"`
	Shards       []ShardReport  `cbor:"5,keyasint,omitempty"`
	Replica      *ReplicaReport `cbor:"6,keyasint,omitempty"`
	// DeletedCount is the number of tombstones of photos and of canceled uploads.
	DeletedCount int64 `cbor:"9,keyasint,omitempty"`
	// SurplusDeletedCount is the number of tombstones, beyond those that the encoder applied, that remove no further
	// needle of the server's shard or log. An abandoned upload may have no needle, or two tombstones.
	SurplusDeletedCount int64 `cbor:"15,keyasint,omitempty"`
	// IsSurplusUnknown is set if the journal has cancellations that the server has not compared with the needles.
	IsSurplusUnknown bool `cbor:"16,keyasint,omitempty"`
	// GarbageGeneration has a deleted needle, although DeletedBytes equals its ExcludedBytes. It is otherwise zero.
	GarbageGeneration clustermap.Generation `cbor:"40,keyasint,omitempty"`
	// IsGarbageUnchecked is set while the server has yet to determine GarbageGeneration.
	IsGarbageUnchecked bool `cbor:"41,keyasint,omitempty"`
	// HasUploadMark is set if the volume is known to have acknowledged an upload.
	HasUploadMark bool `cbor:"7,keyasint,omitempty"`
	// HasUnreadableLog is set if the server keeps a log file that it could not open or merge.
	HasUnreadableLog bool `cbor:"8,keyasint,omitempty"`
	// HasDamagedJournal is set if the journal may lack tombstones that it once confirmed, and has not caught up.
	HasDamagedJournal bool `cbor:"10,keyasint,omitempty"`
	// HasRolledBackJournal is set if the member has detected a rollback of its disks, and the journal has not caught up.
	HasRolledBackJournal bool `cbor:"61,keyasint,omitempty"`
	// HasStalledFile is set while a shard or the log is in a data directory that completes no read.
	HasStalledFile bool `cbor:"14,keyasint,omitempty"`
	// AcknowledgedGeneration is that of the placement of Epoch in the server's journal. It is nil if no shard
	// is incomplete, or if the server's version discards that field.
	AcknowledgedGeneration *clustermap.Generation `cbor:"60,keyasint,omitempty"`
	// JournalDigest is the result of backup.GetJournalDigest on a server with a backup, and otherwise zero.
	JournalDigest uint64 `cbor:"17,keyasint,omitempty"`
	// Discard is nil unless an operator's command has stored a record on the server.
	Discard *DiscardRecord `cbor:"20,keyasint,omitempty"`
}

// IsEmpty reports whether the server stores nothing of the volume.
func (r *VolumeReport) IsEmpty() bool {
	return r.Epoch == clustermap.Epoch{} && len(r.Shards) == 0 && r.Replica == nil && !r.HasUnreadableLog
}

// ShardCopy names one shard file of a volume.
type ShardCopy struct {
	Generation clustermap.Generation `cbor:"1,keyasint"`
	ShardIndex int                   `cbor:"2,keyasint"`
	InstallID  clustermap.InstallID  `cbor:"3,keyasint"`
}

// ShardReport describes a shard file that was completely written, verified and synced.
type ShardReport struct {
	ShardCopy
	FileBytes int64 `cbor:"4,keyasint,omitempty"`
	// NeedleCount and NeedleBytes total the needles of the generation, in all data shards.
	NeedleCount int64 `cbor:"5,keyasint,omitempty"`
	NeedleBytes int64 `cbor:"6,keyasint,omitempty"`
	// ExcludedBytes is the sum of the record sizes of the tombstones that the encoder applied.
	// VolumeReport.DeletedBytes minus ExcludedBytes is the garbage that a compaction removes.
	ExcludedBytes int64 `cbor:"7,keyasint,omitempty"`
	// ExcludedCount is that of the shard's manifest.
	ExcludedCount int64 `cbor:"13,keyasint,omitempty"`
	// IsCorrupt is set once the file has failed a check. Its intact blocks are still served.
	IsCorrupt bool `cbor:"8,keyasint,omitempty"`
	// IsIncomplete is set if the index may lack acknowledged needles.
	IsIncomplete bool `cbor:"9,keyasint,omitempty"`
	// IsVerified is set if the file was written or fully read back under the server's current boot ID.
	IsVerified bool `cbor:"10,keyasint,omitempty"`
	// RetainedGenerations is that of the shard's manifest. Their files must be kept.
	RetainedGenerations []clustermap.Generation `cbor:"11,keyasint,omitempty"`
	// AwaitsReadBack is set with IsCorrupt while the only evidence is an I/O error from before the start of the server.
	AwaitsReadBack bool `cbor:"14,keyasint,omitempty"`
	// IsIrreplaceable is set once the server has refused to drop the file, because it may hold photos that the members lack.
	IsIrreplaceable bool `cbor:"12,keyasint,omitempty"`
	// DirectoryIndex is the position of the file's directory in HeartbeatRequest.Directories.
	DirectoryIndex uint16 `cbor:"20,keyasint,omitempty"`
}

// ReplicaReport describes a needle log.
type ReplicaReport struct {
	FileBytes   int64 `cbor:"1,keyasint,omitempty"`
	NeedleCount int64 `cbor:"2,keyasint,omitempty"`
	// IsCaughtUp is set if the log is known to hold every acknowledged upload.
	IsCaughtUp bool `cbor:"3,keyasint,omitempty"`
	// NeedsSeal is set if the log is full or can take no more appends.
	NeedsSeal bool `cbor:"4,keyasint,omitempty"`
	// IsMarked is set if the log has not caught up since the server detected a loss.
	IsMarked bool `cbor:"5,keyasint,omitempty"`
	// IsDamaged is set if a needle is unreadable and was not replaced, or if a restart would not find the whole file.
	IsDamaged bool `cbor:"6,keyasint,omitempty"`
	// IsRolledBack is that of ListNeedlesResponse.
	IsRolledBack bool `cbor:"7,keyasint,omitempty"`
	// PartialLogMask has a bit, by the index in Placement.Replicas, for each log of a mirror that may lack needles of this one.
	PartialLogMask uint8 `cbor:"20,keyasint,omitempty"`
	// BootID is that of ListNeedlesResponse. Under one, NeedleCount never falls. Release 8072b2b omits it.
	BootID clustermap.BootID `cbor:"21,keyasint,omitempty"`
}

// TrafficReport counts the requests that a server has answered since its previous heartbeat.
type TrafficReport struct {
	ReadCount   uint64 `cbor:"1,keyasint,omitempty"`
	UploadCount uint64 `cbor:"2,keyasint,omitempty"`
	DeleteCount uint64 `cbor:"3,keyasint,omitempty"`
	// ReconstructionCounts is keyed by volume, so that the hottest degraded volumes are repaired first.
	ReconstructionCounts map[clustermap.VolumeID]uint64 `cbor:"4,keyasint,omitempty"`
	// ReadLatencyCounts[i] counts the reads whose duration in microseconds has bit length i.
	ReadLatencyCounts []uint64 `cbor:"5,keyasint,omitempty"`
	// DegradedReadCount is the part of ReadCount that a coordinator served, from its cache or not.
	DegradedReadCount uint64 `cbor:"6,keyasint,omitempty"`
	// FailedHTTPReads covers the HTTP reads that ended in a server error. FailedAttempts covers the error
	// replies to Read, after which the reader may succeed on another server.
	FailedHTTPReads FailureReport `cbor:"7,keyasint,omitzero"`
	FailedAttempts  FailureReport `cbor:"8,keyasint,omitzero"`
}

// FailureReport totals failed requests. Most end at a timeout, which a mean shows better than coarse buckets do.
type FailureReport struct {
	Count    uint64        `cbor:"1,keyasint"`
	Duration time.Duration `cbor:"2,keyasint"`
}

// AddReport adds the totals of other.
func (r *FailureReport) AddReport(other FailureReport) {
	r.Count += other.Count
	r.Duration += other.Duration
}

// GetMeanMilliseconds returns zero without a failure.
func (r *FailureReport) GetMeanMilliseconds() float64 {
	return r.Duration.Seconds() * 1000 / float64(max(r.Count, 1))
}
