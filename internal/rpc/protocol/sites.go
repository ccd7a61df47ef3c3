package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The methods of the leader for the attachment of two sites.
var (
	// GetSiteState takes the caller's cluster, which must be the peer site. Only a confirmed leader that knows all volumes answers.
	GetSiteState = transport.Method[clustermap.ClusterID, SiteState]{ID: 120, Name: "GetSiteState", Scope: auth.ScopeSite}
	// AttachSite announces an attachment, unless there is one.
	AttachSite = transport.Method[Empty, SiteStatus]{ID: 121, Name: "AttachSite", Scope: auth.ScopeAdmin}
	// DetachSite ends the attachment, if there is one.
	DetachSite = transport.Method[DetachSiteRequest, SiteStatus]{ID: 122, Name: "DetachSite", Scope: auth.ScopeAdmin}
	// GetSiteStatus fails unless the leader has a peer site.
	GetSiteStatus = transport.Method[Empty, SiteStatus]{ID: 123, Name: "GetSiteStatus", Scope: auth.ScopeAdmin}
)

// The methods of a server for the attachment of two sites.
var (
	// GetPeerAttachment takes the cluster of the peer site, and returns the highest number of it that the process has learned.
	GetPeerAttachment = transport.Method[clustermap.ClusterID, clustermap.Attachment]{ID: 124, Name: "GetPeerAttachment", Scope: auth.ScopeNode, SkipsFailureMark: true}
	// ListPeerAddresses returns the servers that the peer site had when the process last reached its leader.
	ListPeerAddresses = transport.Method[Empty, []string]{ID: 126, Name: "ListPeerAddresses", Scope: auth.ScopeNode, SkipsFailureMark: true}
	// ForwardDeletes is DeleteBatch for the peer site, which has checked the IDs. The member does not forward them again.
	ForwardDeletes = transport.Method[[]ForwardedDelete, Empty]{ID: 125, Name: "ForwardDeletes", Scope: auth.ScopeSite, IsMultiplexed: true}
)

// ForwardedDelete is a readbarrier.DeleteTarget.
type ForwardedDelete struct {
	_          struct{} `cbor:",toarray"`
	ID         photoid.ID
	RecordSize uint32
	IsAbsent   bool
}

// SiteState is what a leader tells the peer site.
type SiteState struct {
	// Attachment is the announced number.
	Attachment clustermap.Attachment `cbor:"1,keyasint,omitempty"`
	// PendingVolumeCount counts the volumes that have not completed the change to that number.
	PendingVolumeCount int `cbor:"2,keyasint,omitempty"`
	// IsIssued is set once the volumes get that number.
	IsIssued bool `cbor:"3,keyasint,omitempty"`
	// Masters lets the caller follow a change of their addresses.
	Masters []string `cbor:"4,keyasint,omitempty"`
}

// DetachSiteRequest is the operator's statement that every node of the peer site is stopped.
type DetachSiteRequest struct {
	// AcceptsMissedDeletes allows a detach although the peer may have acknowledged deletes that this site lacks.
	AcceptsMissedDeletes bool `cbor:"1,keyasint,omitempty"`
}

// SitePhase summarizes the attachment.
type SitePhase string

// In the phases that end in "ing", some volumes have yet to change.
const (
	SiteDetached  SitePhase = "detached"
	SiteAttaching SitePhase = "attaching"
	SiteAttached  SitePhase = "attached"
	SiteDetaching SitePhase = "detaching"
	// SiteDetachedByPeer means that the site serves nothing by itself until it attaches again.
	SiteDetachedByPeer SitePhase = "detached-by-peer"
)

// MaxHealthyMirrorLag is the lag above which a site is degraded.
const MaxHealthyMirrorLag = time.Minute

// SiteStatus is the leader's view of its link to the peer site.
type SiteStatus struct {
	Phase       SitePhase             `json:"phase"`
	PeerCluster clustermap.ClusterID  `json:"peer_cluster_id"`
	Attachment  clustermap.Attachment `json:"attachment"`
	// PendingVolumeCount is the sum of SiteState.PendingVolumeCount at both sites.
	PendingVolumeCount int `json:"pending_volume_count"`
	// PeerFailure is why the last call to the peer's leader has failed, and WaitReason why an attachment cannot proceed.
	PeerFailure     string    `json:"peer_failure,omitempty"`
	WaitReason      string    `json:"wait_reason,omitempty"`
	TokenExpiryTime time.Time `json:"token_expires_at,omitzero" cbor:",omitzero"`
	// UnconfirmedServerCount counts the live servers that serve no attached volume, because they lack the flags of the
	// peer site or have not learned its number since their start.
	UnconfirmedServerCount int `json:"unconfirmed_server_count"`
	// WithheldVolumeCount counts the volumes that this site does not serve, because they may lack deletes of the peer.
	WithheldVolumeCount int `json:"withheld_volume_count"`
	// Mirror is zero while the sites are detached.
	Mirror MirrorStatus `json:"mirror"`
}

// IsComplete reports whether the sites are attached, and each has the photos and the deletes of the other, except for the last seconds.
func (s *SiteStatus) IsComplete() bool {
	isCurrent := func(lag MirrorLag) bool {
		return lag.DescribeObstacle(MaxHealthyMirrorLag) == "" && lag.PendingVolumeCount+lag.DifferingJournalCount == 0
	}
	return s.Phase == SiteAttached && s.PeerFailure == "" && isCurrent(s.Mirror.Inbound) && isCurrent(s.Mirror.Outbound)
}

// DescribeMirrorObstacle is MirrorLag.DescribeObstacle for both directions.
func (s *SiteStatus) DescribeMirrorObstacle(maxAge time.Duration) string {
	if obstacle := s.Mirror.Inbound.DescribeObstacle(maxAge); obstacle != "" {
		return "at this site, " + obstacle
	}
	if obstacle := s.Mirror.Outbound.DescribeObstacle(maxAge); obstacle != "" {
		return "at the peer site, " + obstacle
	}
	return ""
}
