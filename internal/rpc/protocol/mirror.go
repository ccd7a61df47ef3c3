package protocol

import (
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// FollowLogTimeout is the time for which FollowLog waits for a new needle.
	FollowLogTimeout = 500 * time.Millisecond
	// ConfirmMirrorTimeout is the time for which ConfirmMirror waits for the needle.
	ConfirmMirrorTimeout = time.Second
)

// The methods with which a site copies the volumes of its peer. See journal/mirroring.md.
var (
	// ListSiteVolumes is answered by the leader.
	ListSiteVolumes = transport.Method[SiteCursor, ListSiteVolumesResponse]{ID: 130, Name: "ListSiteVolumes", Scope: auth.ScopeSite}
	// GetCatalog is answered by a member after a full sync.
	GetCatalog = transport.Method[CatalogRequest, Catalog]{ID: 131, Name: "GetCatalog", Scope: auth.ScopeSite}
	// FollowLog lists the needles that a caught-up log has gained since the last call.
	FollowLog = transport.Method[FollowLogRequest, FollowLogResponse]{ID: 132, Name: "FollowLog", Scope: auth.ScopeSite}
	// ConfirmMirror is answered by the primary of a mirror, and succeeds once its three logs have the photo.
	// Its error has the reason errcode.InTransfer if bytes of the photo have arrived during the call.
	ConfirmMirror = transport.Method[PhotoRequest, Empty]{ID: 133, Name: "ConfirmMirror", Scope: auth.ScopeRead}
	// ExportNeedle is FetchNeedle for the server's data shard, which it reads as a job does. It verifies only a
	// part of a record, which the caller cannot.
	ExportNeedle = transport.Method[FetchNeedleRequest, Empty]{ID: 135, Name: "ExportNeedle", Scope: auth.ScopeSite}
	// ExportPage is ListPhotos for the peer site. An acknowledged loss does not make the page complete, because the caller
	// may have the lost photos. It fails unless the page is complete or from an index.
	ExportPage = transport.Method[photoid.ID, ListPhotosResponse]{ID: 136, Name: "ExportPage", Scope: auth.ScopeSite}
	// ListMirrorProgress describes the writable mirrors into which the server copies uploads.
	ListMirrorProgress = transport.Method[Empty, []MirrorProgress]{ID: 134, Name: "ListMirrorProgress", Scope: auth.ScopeNode}
)

// SiteCursor is a position in the changes of one leader's volumes. Any other leader lists from the start.
type SiteCursor struct {
	Leader       uint64 `cbor:"1,keyasint,omitempty"`
	ChangeNumber uint64 `cbor:"2,keyasint,omitempty"`
}

// ListSiteVolumesResponse holds the first volumes that may have changed since the cursor of the request.
type ListSiteVolumesResponse struct {
	Volumes []SiteVolume `cbor:"1,keyasint,omitempty"`
	Next    SiteCursor   `cbor:"2,keyasint"`
	HasMore bool         `cbor:"3,keyasint,omitempty"`
	// Lag describes what the responding site lacks.
	Lag MirrorLag `cbor:"4,keyasint,omitzero"`
	// SkippedVolumes have no current summary, which a later response brings.
	SkippedVolumes []clustermap.VolumeID `cbor:"5,keyasint,omitempty"`
	// MayLackVolumes is set until the leader knows every volume of its site, and while its servers may follow other masters.
	MayLackVolumes bool `cbor:"6,keyasint,omitempty"`
}

// SiteVolume is a leader's summary of its site's copy of a volume.
type SiteVolume struct {
	Volume clustermap.VolumeID `cbor:"1,keyasint"`
	// Origin is the cluster that has created the volume. IsImported is set unless this copy has taken the uploads.
	Origin     clustermap.ClusterID  `cbor:"2,keyasint"`
	IsImported bool                  `cbor:"3,keyasint,omitempty"`
	Attachment clustermap.Attachment `cbor:"4,keyasint,omitempty"`
	State      clustermap.State      `cbor:"5,keyasint,omitempty"`
	Generation clustermap.Generation `cbor:"6,keyasint,omitempty"`
	SizeLimit  int64                 `cbor:"7,keyasint,omitempty"`
	// NeedleCount and NeedleBytes omit deleted photos.
	NeedleCount int64 `cbor:"8,keyasint,omitempty"`
	NeedleBytes int64 `cbor:"9,keyasint,omitempty"`
	// JournalDigest is the most common VolumeReport.JournalDigest of the members, or zero.
	JournalDigest uint64 `cbor:"10,keyasint,omitempty"`
	IsIncomplete  bool   `cbor:"11,keyasint,omitempty"`
	IsUnreadable  bool   `cbor:"12,keyasint,omitempty"`
	// MergedAttachment is that of the placement.
	MergedAttachment clustermap.Attachment `cbor:"16,keyasint,omitempty"`
	// MayLackPhotos is set for an incomplete copy until an operator has acknowledged its loss.
	MayLackPhotos bool `cbor:"17,keyasint,omitempty"`
	// IsAwaitingImport is set while the copy has neither logs nor a generation.
	IsAwaitingImport bool `cbor:"14,keyasint,omitempty"`
}

// SourceVolume names the peer's copy of a volume. The peer refuses the request unless a quorum holds an epoch
// with Attachment, after which it acknowledges no delete without the caller's site.
type SourceVolume struct {
	Volume     clustermap.VolumeID   `cbor:"1,keyasint"`
	Origin     clustermap.ClusterID  `cbor:"2,keyasint"`
	Attachment clustermap.Attachment `cbor:"3,keyasint"`
}

// CatalogRequest asks for the tombstones of a volume.
type CatalogRequest struct {
	Source SourceVolume `cbor:"1,keyasint"`
	// IncludesNeedles makes a member without an index or a log refuse.
	IncludesNeedles bool `cbor:"2,keyasint,omitempty"`
}

// Catalog has the results of the methods of volumesource.Volume.
type Catalog struct {
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones []byte          `cbor:"1,keyasint,omitempty"`
	Needles    []NeedleSummary `cbor:"2,keyasint,omitempty"`
	IsFinal    bool            `cbor:"3,keyasint,omitempty"`
}

// LogCursor is a position in one boot of one log. The zero value is the start of any.
type LogCursor struct {
	BootID clustermap.BootID `cbor:"1,keyasint,omitempty"`
	Offset int64             `cbor:"2,keyasint,omitempty"`
}

// FollowLogRequest is errcode.Conflict if the log has another boot ID than a nonzero Cursor.
type FollowLogRequest struct {
	Source SourceVolume `cbor:"1,keyasint"`
	Cursor LogCursor    `cbor:"2,keyasint,omitzero"`
}

// FollowLogResponse lists synced needles in file order. Some may be deleted, or never acknowledged.
type FollowLogResponse struct {
	Needles []NeedleSummary `cbor:"1,keyasint,omitempty"`
	Next    LogCursor       `cbor:"2,keyasint"`
}

// MirrorProgress describes one writable mirror.
type MirrorProgress struct {
	Volume clustermap.VolumeID `cbor:"1,keyasint"`
	// Lag is the age of the last listing of the origin's log whose needles are all stored.
	Lag time.Duration `cbor:"2,keyasint,omitempty"`
	// PendingBytes totals the listed needles that are not stored.
	PendingBytes int64  `cbor:"3,keyasint,omitempty"`
	Failure      string `cbor:"4,keyasint,omitempty"`
	// IsKnown is clear, and Lag is invalid, until the process has stored the needles of one listing.
	IsKnown bool `cbor:"5,keyasint,omitempty"`
	// IsStalled is set with Failure if the server has received nothing from the peer site for seconds.
	IsStalled bool `cbor:"6,keyasint,omitempty"`
}

// MirrorLag describes what one site lacks of the other.
type MirrorLag struct {
	// IsKnown is set once the site's leader has compared all volumes under its current attachment.
	IsKnown bool `cbor:"1,keyasint,omitempty" json:"known"`
	// LagSeconds is the age of the time before which the site has every upload of the other. It grows while that is unreachable.
	// It is only a lower bound unless GetCoveredTime succeeds. So are the amounts, with a Failure or pending volumes.
	LagSeconds      float64 `cbor:"2,keyasint,omitempty" json:"lag_seconds"`
	UnmirroredBytes int64   `cbor:"3,keyasint,omitempty" json:"unmirrored_bytes"`
	// PendingVolumeCount counts the volumes that are missing or wait for an import, and the writable ones that are seconds behind.
	PendingVolumeCount int `cbor:"4,keyasint,omitempty" json:"pending_volume_count"`
	// DifferingJournalCount counts the volumes that have lacked tombstones of the other site for seconds.
	DifferingJournalCount int `cbor:"5,keyasint,omitempty" json:"differing_journal_count"`
	// Failure is one of the current obstacles, or empty.
	Failure string `cbor:"6,keyasint,omitempty" json:"failure,omitempty"`
	// UncoveredVolumeCount counts the volumes that may lack uploads of any age, such as the unreadable ones.
	UncoveredVolumeCount int `cbor:"7,keyasint,omitempty" json:"uncovered_volume_count"`
	// OldestVolume is an uncovered volume, or else the one that determines LagSeconds, or zero.
	OldestVolume clustermap.VolumeID `cbor:"8,keyasint,omitempty" json:"oldest_volume,omitempty"`
	// StalledServer is the address of a server that cannot copy from the other site although another can, or empty.
	StalledServer string `cbor:"9,keyasint,omitempty" json:"stalled_server,omitempty"`
}

// GetCoveredTime returns a time before which the site has every upload of the other, if one is known. Every claim on the
// mirrors derives from it. requestTime is the caller's time from before its request of the status.
func (l MirrorLag) GetCoveredTime(requestTime time.Time) (coveredTime time.Time, isKnown bool) {
	if !l.IsKnown || l.UncoveredVolumeCount > 0 {
		return time.Time{}, false
	}
	return requestTime.Add(-time.Duration(l.LagSeconds * float64(time.Second))), true
}

// DescribeObstacle returns "" only if the site has every upload of the other that is older than maxAge.
func (l MirrorLag) DescribeObstacle(maxAge time.Duration) string {
	var requestTime time.Time
	switch coveredTime, isKnown := l.GetCoveredTime(requestTime); {
	case isKnown && requestTime.Sub(coveredTime) <= maxAge:
		return ""
	case l.Failure != "":
		return l.Failure
	case !l.IsKnown:
		return "its leader has not compared the volumes"
	case l.OldestVolume == 0:
		return fmt.Sprintf("the last comparison of the volumes is %.0f s old", l.LagSeconds)
	case !isKnown:
		return fmt.Sprintf("volume %s may lack photos of any age", l.OldestVolume)
	}
	return fmt.Sprintf("volume %s is %.0f s behind", l.OldestVolume, l.LagSeconds)
}

// MirrorStatus describes both directions.
type MirrorStatus struct {
	// Inbound is what this site lacks. Outbound is what the peer last reported, with its lag advanced by the report's age.
	Inbound  MirrorLag `json:"inbound"`
	Outbound MirrorLag `json:"outbound"`
}
