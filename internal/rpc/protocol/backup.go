package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The backup methods of the leader.
var (
	// InitializeBackup creates the backup at the leader's URL. It succeeds if the cluster owns it already.
	InitializeBackup = transport.Method[InitializeBackupRequest, Empty]{ID: 100, Name: "InitializeBackup", Scope: auth.ScopeAdmin}
	// StopBackup makes the cluster forget that it has a backup. It fails if the leader has a backup URL.
	StopBackup = transport.Method[Empty, Empty]{ID: 105, Name: "StopBackup", Scope: auth.ScopeAdmin}
	// FlushBackup makes the backup cover the time of a first call without delay, and waits up to JobPollTimeout for that.
	FlushBackup = transport.Method[FlushPoint, FlushBackupResponse]{ID: 101, Name: "FlushBackup", Scope: auth.ScopeAdmin}
	// SummarizeBackup reads the newest checkpoint of the leader's backup.
	SummarizeBackup = transport.Method[Empty, metadata.Summary]{ID: 102, Name: "SummarizeBackup", Scope: auth.ScopeAdmin}
	// RepairBackup queues a repair, for which a later FlushBackup waits. A change of leader may lose it.
	RepairBackup = transport.Method[BackupRepair, Empty]{ID: 103, Name: "RepairBackup", Scope: auth.ScopeAdmin}
)

// VerifyBackupVolume makes a server read segments of its backup for about BackupVerificationTimeLimit.
var VerifyBackupVolume = transport.Method[VerifyBackupVolumeRequest, metadata.Verification]{ID: 104, Name: "VerifyBackupVolume", Scope: auth.ScopeAdmin}

// BackupVerificationTimeLimit is the time after which VerifyBackupVolume starts no further segment.
const BackupVerificationTimeLimit = 5 * time.Second

// VerifyBackupVolumeRequest holds parts of a metadata.Summary.
type VerifyBackupVolumeRequest struct {
	Checkpoint metadata.CheckpointID `cbor:"1,keyasint"`
	Record     metadata.VolumeRecord `cbor:"2,keyasint"`
	// Previous is the last result for the volume from any server, or zero.
	Previous metadata.Verification `cbor:"3,keyasint"`
}

// BackupRepair names what the cluster copies again.
type BackupRepair struct {
	// Volume is zero for the objects that belong to none.
	Volume clustermap.VolumeID `cbor:"1,keyasint,omitempty"`
	// DamagedNames holds the keys of metadata.Verification.Damage.
	DamagedNames []string `cbor:"2,keyasint,omitempty"`
}

// InitializeBackupRequest holds what only an operator can know.
type InitializeBackupRequest struct {
	// IsPreviousLost allows a new backup at a URL whose earlier one is missing, and so may only be unmounted.
	IsPreviousLost bool `cbor:"1,keyasint,omitempty"`
}

// FlushPoint is a time on the monotonic clock of one term of leadership. Any other term replaces it with the present.
type FlushPoint struct {
	Term   uint64        `cbor:"1,keyasint,omitempty"`
	Offset time.Duration `cbor:"2,keyasint,omitempty"`
}

// FlushBackupResponse answers FlushBackup.
type FlushBackupResponse struct {
	// Point is the request of the next call.
	Point  FlushPoint   `cbor:"1,keyasint"`
	Status BackupStatus `cbor:"2,keyasint"`
	// IsCovered is set once the backup has everything that was acknowledged before Point.
	IsCovered bool `cbor:"3,keyasint,omitempty"`
	// Failure is the reason why a further wait is useless, or empty.
	Failure string `cbor:"4,keyasint,omitempty"`
}

// BackupStatus is the leader's view of the backup.
type BackupStatus struct {
	URL string `json:"url"`
	// CoveredTime is that of the last checkpoint that the leader has read or written. It and AgeSeconds are zero without
	// one, and while the backup belongs to another cluster.
	CoveredTime time.Time `json:"covered_time,omitzero"`
	AgeSeconds  float64   `json:"age_seconds,omitempty"`
	// LaggingVolumeCount counts the volumes that keep CoveredTime from advancing. If there are any, CommonCoveredTime is that of the others.
	LaggingVolumeCount int       `json:"lagging_volume_count,omitempty"`
	CommonCoveredTime  time.Time `json:"common_covered_time,omitzero"`
	// PendingVolumeCount counts the volumes with changes that are not copied yet.
	PendingVolumeCount int `json:"pending_volume_count"`
	// Failure is the reason why the backup does not advance, or keeps deleted bytes.
	Failure string `json:"failure,omitempty"`
	// WaitReason names work in progress that the covered time waits for, such as a restore or the mirroring of the peer site.
	WaitReason string `json:"wait_reason,omitempty"`
}

// BackupJob holds the arguments of JobBackup.
type BackupJob struct {
	Record metadata.VolumeRecord `cbor:"2,keyasint"`
	// RemovesGarbage also erases the bytes of deleted photos.
	RemovesGarbage bool `cbor:"3,keyasint,omitempty"`
	// Repair is nil unless an operator has asked for one.
	Repair *BackupRepair `cbor:"4,keyasint,omitempty"`
}

// BackupResult is the result of JobBackup, which ends after a bounded time even if work is left.
type BackupResult struct {
	// Record is that of the job, with the fields that describe the catalog and the version.
	Record metadata.VolumeRecord `cbor:"1,keyasint"`
	// IsCopied is set if the backup has everything that the volume had acknowledged at the start of the job.
	IsCopied bool `cbor:"2,keyasint,omitempty"`
	// IsGarbageRemoved is set if no object holds a needle that the catalog deletes.
	IsGarbageRemoved bool `cbor:"3,keyasint,omitempty"`
	// Failure is the reason why work is left, or empty if it is only the time limit.
	Failure string `cbor:"4,keyasint,omitempty"`
}
