package lifecycle

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxSealImportFailureCount is the number of failures after which a mirror's logs are encoded without the peer site.
const maxSealImportFailureCount = 2

// PeerCopy is what the leader knows of the peer site's copy of a volume. The zero value causes no step.
type PeerCopy struct {
	IsFrozen bool
	// IsSealed is set only if the copy is readable too.
	IsSealed bool
	// HasAllDeletes is set if the local copy is unreadable, and has acknowledged no delete that this one lacks.
	HasAllDeletes bool
	// IsMirror is set if neither copy has taken the uploads, and the local one is writable.
	IsMirror bool
	// ExtendedGeneration is a local, incomplete one to which the copy can add needles, or which it can complete.
	ExtendedGeneration clustermap.Generation
}

func (p *pass) getPeerCopy() PeerCopy {
	if !p.placement.Attachment.IsAttached() {
		return PeerCopy{}
	}
	return p.PeerCopies[p.placement.Volume]
}

// CheckPeerTombstones refuses a restore whose placement next would replace the journals by those of a peer that has missed
// deletes. That includes a retired volume whose members have restarted: nothing has compared their journals since.
func CheckPeerTombstones(next *clustermap.Placement, request *protocol.Operation, peer PeerCopy) error {
	if !request.IsFromPeer || !next.NeedsTombstoneImport() || peer.HasAllDeletes || request.AcceptsLostDeletes {
		return nil
	}
	return errcode.InvalidArgument.Errorf("volume %s has too few journals that have caught up since their start, and the peer site has not imported the deletes that this site has acknowledged alone: "+
		"restore it from a backup, or pass --accept-lost-deletes", next.Volume)
}

// findMirrorSealReason keeps a mirror writable until its origin is sealed, so that it copies the last uploads meanwhile.
func (p *pass) findMirrorSealReason() string {
	switch peer := p.getPeerCopy(); {
	case p.placement.Origin == 0 && peer.IsFrozen:
		return "its mirror at the peer site takes no more photos"
	case p.placement.Origin == 0:
		return ""
	case !p.placement.Attachment.IsAttached():
		return "the peer site is detached"
	case peer.IsSealed:
		return "the peer site has sealed the volume"
	case peer.IsMirror:
		return "the site that has taken its uploads is replaced or restored"
	}
	return ""
}

// selectImportSource reports whether the volume can be imported now, and from where. An operator's choice comes first.
// A cluster that has never had a peer site imports only from its backup.
func (p *pass) selectImportSource() (isFromPeer, found bool) {
	if intent, isRequested := p.findIntent(protocol.OperationRestore); isRequested {
		return intent.IsFromPeer, true
	}
	if p.placement.Attachment == 0 {
		return false, true
	}
	return true, p.getPeerCopy().IsSealed
}

// addMirrorImport makes the proposed seal of a mirror add the needles that its logs lack.
func (p *pass) addMirrorImport() {
	if job := p.decision.Job; job != nil && job.Kind == protocol.JobEncode && p.placement.Origin != 0 && p.getPeerCopy().IsSealed && p.failures.count < maxSealImportFailureCount {
		job.Imports, job.IsFromPeer = true, true
	}
}

// extendFromPeer imports an incomplete volume again, also at its origin.
func (p *pass) extendFromPeer() bool {
	status := &p.decision.Status
	if status.IsIncomplete && status.Health != protocol.Unreadable && p.getPeerCopy().ExtendedGeneration == p.placement.Generation {
		if p.proposeEncode(nil, PriorityRequested, "the peer site has photos that the index may lack"); p.decision.Job != nil && p.decision.Job.Kind == protocol.JobEncode {
			p.decision.Job.Imports, p.decision.Job.IsFromPeer = true, true
		}
	}
	return p.hasAction()
}
