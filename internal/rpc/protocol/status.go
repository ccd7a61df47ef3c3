package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// StatusRequest bounds the lists of a ClusterStatus.
type StatusRequest struct {
	MaxVolumeCount int
	MaxTaskCount   int
	MaxEventCount  int
	MaxSampleCount int
	Volumes        VolumeQuery
}

// VolumeQuery selects and orders ClusterStatus.Volumes. Its zero value lists all, worst first.
type VolumeQuery struct {
	// Server, unless zero, selects the volumes of which it is a member or a replica.
	Server clustermap.ServerID `json:"server"`
	// IDPart selects the volumes whose hexadecimal ID contains it.
	IDPart string      `json:"id_part"`
	Order  VolumeOrder `json:"order"`
	// Offset is the number of leading volumes to skip.
	Offset int `json:"offset"`
}

// VolumeOrder is the sort key of a VolumeQuery.
type VolumeOrder string

// Volumes are sorted by rising ID, or by falling severity, size or deleted fraction.
const (
	OrderByHealth  VolumeOrder = ""
	OrderByID      VolumeOrder = "id"
	OrderBySize    VolumeOrder = "size"
	OrderByGarbage VolumeOrder = "garbage"
)

// Health answers whether the stored photos are safe.
type Health string

const (
	// Healthy means that the volume has all of its members, and all of its shards or replicas.
	Healthy Health = "healthy"
	// Incomplete means that the volume has all of its shards, but its index may lack acknowledged photos.
	Incomplete Health = "incomplete"
	// Degraded means that the volume is readable with reduced redundancy.
	Degraded Health = "degraded"
	// Unreadable means that the volume has too few reachable members, shards or replicas.
	Unreadable Health = "unreadable"
)

// ClusterStatus is the leader's view of the cluster.
type ClusterStatus struct {
	// Health is that of the worst volume.
	Health Health `json:"health"`
	// FailureTolerance is the lowest of any volume.
	FailureTolerance int                  `json:"failure_tolerance"`
	Cluster          clustermap.ClusterID `json:"cluster_id,omitzero"`
	Leader           string               `json:"leader"`
	Masters          []string             `json:"masters"`
	MasterStatuses   []MasterStatus       `json:"master_statuses"`
	Servers          []ServerStatus       `json:"servers"`
	VolumeCounts     VolumeCounts         `json:"volume_counts"`
	Racks            RackStatus           `json:"racks"`
	// ListingFailure is the reason why the leader cannot know every volume without an operator or the return of a server, or empty.
	ListingFailure string `json:"listing_failure,omitempty"`
	// PoolFailure is the reason why no further writable volume can be created, or empty.
	PoolFailure string `json:"pool_failure,omitempty"`
	// NeedleCount and NeedleBytes include deleted photos until compaction. GarbageBytes is their part.
	// These totals and PhotoCount omit the volumes that VolumeCounts.UnknownSize counts.
	NeedleCount  int64 `json:"needle_count"`
	NeedleBytes  int64 `json:"needle_bytes"`
	GarbageBytes int64 `json:"garbage_bytes"`
	// PhotoCount excludes deleted photos. It is estimated while any volume's GarbageCount is.
	PhotoCount            int64 `json:"photo_count"`
	IsPhotoCountEstimated bool  `json:"photo_count_estimated"`
	// RawSpace covers the live servers.
	RawSpace
	// Volumes is one page of the MatchingVolumeCount volumes that StatusRequest.Volumes selects.
	Volumes             []VolumeStatus `json:"volumes"`
	MatchingVolumeCount int            `json:"matching_volume_count"`
	// RecoverySteps orders the servers whose return makes volumes readable. It is set only if volumes are requested.
	RecoverySteps []RecoveryStep `json:"recovery_steps,omitempty"`
	// Backup is nil unless the leader has a backup URL.
	Backup *BackupStatus `json:"backup,omitempty"`
	// Site is nil unless the leader has a peer site.
	Site *SiteStatus `json:"site,omitempty"`
	// Operations lists the running operations.
	Operations []OperationProgress `json:"operations"`
	// FailedOperations lists the recent failures, unless the same kind of operation has been started again for the same server.
	FailedOperations []OperationProgress `json:"failed_operations,omitempty"`
	Repair           RepairStatus        `json:"repair"`
	// JobSharePercent is the setting of SetJobShare.
	JobSharePercent int `json:"job_share_percent"`
	// TaskCount counts running and queued tasks. Tasks lists running ones.
	TaskCount int          `json:"task_count"`
	Tasks     []TaskStatus `json:"tasks"`
	// Events is sorted newest first, and Samples oldest first.
	Events  []Event         `json:"events,omitempty"`
	Samples []TrafficSample `json:"samples,omitempty"`
}

// RecoveryStep names an unusable server, and the number of volumes that stay unreadable once it and the
// servers of the earlier steps are back with their disks.
type RecoveryStep struct {
	Server          clustermap.ServerID `json:"server"`
	UnreadableCount int                 `json:"unreadable_count"`
}

// OperationProgress describes a running operation. Its counts are volumes or shard moves.
type OperationProgress struct {
	Kind OperationKind `json:"kind"`
	// Server is the server that a drain empties.
	Server      clustermap.ServerID `json:"server,omitempty"`
	IsAutomatic bool                `json:"automatic"`
	DoneCount   int                 `json:"done_count"`
	TotalCount  int                 `json:"total_count"`
	// IsTotalEstimated is set for a rebalance that plans its moves in rounds.
	IsTotalEstimated bool `json:"total_estimated"`
	// RemainingSeconds extrapolates the rate under the current leader. It is zero while that is unknown.
	RemainingSeconds int64 `json:"remaining_seconds,omitempty"`
	// WaitReason is that of one of its volumes, if RemainingSeconds is zero or nothing has finished for seconds.
	WaitReason string `json:"wait_reason,omitempty"`
	// Failure is set only in ClusterStatus.FailedOperations.
	Failure string `json:"failure,omitempty"`
}

// VolumeCounts counts volumes by state and by health.
type VolumeCounts struct {
	Writable   int `json:"writable"`
	Sealing    int `json:"sealing"`
	Sealed     int `json:"sealed"`
	Incomplete int `json:"incomplete"`
	Degraded   int `json:"degraded"`
	Unreadable int `json:"unreadable"`
	// MayLackPhotos counts the volumes with that field. Incomplete omits those that are also degraded.
	MayLackPhotos int `json:"may_lack_photos"`
	// MayLackDeletes counts the volumes with that field.
	MayLackDeletes int `json:"may_lack_deletes"`
	// Stalled counts the volumes with VolumeStatus.IsStalled, whatever their health.
	Stalled int `json:"stalled"`
	// ErasureOverdue counts the volumes that still store a deleted photo well after the maximum garbage age, and
	// ScrubOverdue those whose last scrub ended well over the scrub interval ago.
	ErasureOverdue int `json:"erasure_overdue"`
	ScrubOverdue   int `json:"scrub_overdue"`
	// Unrestored is the part of Unreadable that waits for its first import.
	Unrestored int `json:"unrestored,omitempty"`
	// UnreadableEmpty is the part of Unreadable that is known to hold no photo.
	UnreadableEmpty int `json:"unreadable_empty"`
	// UnknownSize counts the volumes with VolumeStatus.IsSizeUnknown.
	UnknownSize int `json:"unknown_size"`
	// AcceptingUploads counts the writable volumes with a quorum, three live replicas and space.
	AcceptingUploads int `json:"accepting_uploads"`
	// BySurvivingShards[i] counts the sealed volumes with i intact shards on live servers.
	BySurvivingShards [clustermap.ShardCount + 1]int `json:"by_surviving_shards"`
}

// ServerStatus describes one registered server.
type ServerStatus struct {
	clustermap.Server
	NodeInfo
	// IsLive is set while the server is usable. Otherwise it has been unusable since FaultTime, or is registering.
	IsLive      bool        `json:"live"`
	Fault       ServerFault `json:"fault,omitempty"`
	FaultReason string      `json:"fault_reason,omitempty"`
	FaultTime   time.Time   `json:"unusable_since,omitzero"`
	// RepairTime is when the repair of an unusable server's volumes is due. Those with few shards left are repaired earlier.
	RepairTime time.Time `json:"repair_time,omitzero"`
	// UnreadableVolumeCount counts the volumes of an unusable server that no repair can read. RepairTime is zero if it has no other.
	UnreadableVolumeCount int `json:"unreadable_volume_count,omitempty"`
	// LacksRepairTarget is set with RepairTime if every server that could take a slot is a member of its volumes already.
	LacksRepairTarget bool `json:"lacks_repair_target,omitempty"`
	IsReady           bool `json:"ready"`
	// IsDraining is set while the server takes no new shards, and IsDrained once it also holds none.
	IsDraining bool `json:"draining"`
	IsDrained  bool `json:"drained"`
	// CutPeers lists the live servers that this live server cannot call, and CutReason is the last failure.
	CutPeers  []clustermap.ServerID `json:"cut_peers,omitempty"`
	CutReason string                `json:"cut_reason,omitempty"`
	// HasUnknownLinks is set while this live server has not probed every live peer since its start, so CutPeers may be incomplete.
	HasUnknownLinks bool `json:"unknown_links,omitempty"`
	RawSpace
	// ShardCount and ReplicaCount count the files that a live server reports, and those that the placements
	// assign to any other. StoredBytes is zero for a server that is down.
	ShardCount   int                          `json:"shard_count"`
	ReplicaCount int                          `json:"replica_count"`
	StoredBytes  int64                        `json:"stored_bytes"`
	Directories  []clustermap.DirectoryReport `json:"directories"`
}

// VolumeStatus describes one volume. Its counts include only intact files on live servers, and only logs that have caught up.
type VolumeStatus struct {
	Volume clustermap.VolumeID `json:"volume"`
	State  clustermap.State    `json:"state"`
	Health Health              `json:"health"`
	// FailureTolerance is the number of further server failures that leave the volume readable. It is
	// negative for an unreadable volume.
	FailureTolerance int   `json:"failure_tolerance"`
	MemberCount      int   `json:"member_count"`
	ShardCount       int   `json:"shard_count"`
	ReplicaCount     int   `json:"replica_count"`
	NeedleCount      int64 `json:"needle_count"`
	NeedleBytes      int64 `json:"needle_bytes"`
	GarbageBytes     int64 `json:"garbage_bytes"`
	// GarbageCount is the deleted part of NeedleCount. It is estimated if the shards record only the bytes of the
	// tombstones that their encoder applied, and the volume has later ones, or until a server has matched the canceled uploads.
	GarbageCount            int64 `json:"garbage_count"`
	IsGarbageCountEstimated bool  `json:"garbage_count_estimated,omitempty"`
	// IsUnrestored is set while only the source of an import has the photos.
	IsUnrestored bool `json:"unrestored,omitempty"`
	// IsSizeUnknown is set if no live server has a shard or a complete log, so that the counts of needles and garbage are not those of the volume.
	IsSizeUnknown bool `json:"size_unknown,omitempty"`
	// DependsOnRack is set if the loss of one rack can make the volume unreadable.
	DependsOnRack bool `json:"depends_on_rack,omitempty"`
	// IsIncomplete is set if the sealed index may lack acknowledged photos.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// MayLackPhotos is set, whatever the Health, while a loss of photos is possible and has not been acknowledged.
	MayLackPhotos bool `json:"may_lack_photos,omitempty"`
	// MayLackDeletes is set while so many members run on rolled-back disks that they cannot catch up.
	MayLackDeletes bool `json:"may_lack_deletes,omitempty"`
	// AcknowledgedGeneration is the current generation if its index is incomplete and that loss is acknowledged, or else zero.
	AcknowledgedGeneration clustermap.Generation `json:"acknowledged_generation,omitempty"`
	// WaitReason is the condition that unfinished work on the volume waits for, or empty.
	WaitReason string `json:"wait_reason,omitempty"`
	// IsStalled is set while that work keeps failing or cannot start.
	IsStalled bool `json:"stalled,omitempty"`
	// IsErasureOverdue and IsScrubOverdue are counted by VolumeCounts.
	IsErasureOverdue bool `json:"erasure_overdue,omitempty"`
	IsScrubOverdue   bool `json:"scrub_overdue,omitempty"`
	// Members, in shard order, and Replicas are set only in ClusterStatus.Volumes.
	Members  []clustermap.ServerID `json:"members,omitempty"`
	Replicas []clustermap.ServerID `json:"replicas,omitempty"`
}

// TaskStatus describes the work in progress on one volume.
type TaskStatus struct {
	Volume     clustermap.VolumeID `json:"volume"`
	Kind       string              `json:"kind"`
	Reason     string              `json:"reason"`
	StartTime  time.Time           `json:"start_time"`
	DoneBytes  int64               `json:"done_bytes"`
	TotalBytes int64               `json:"total_bytes"`
}

// Event records something that the master changed, and why.
type Event struct {
	Time    time.Time           `json:"time"`
	Kind    string              `json:"kind"`
	Volume  clustermap.VolumeID `json:"volume,omitempty"`
	Message string              `json:"message"`
	Reason  string              `json:"reason"`
}
