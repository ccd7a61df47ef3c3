package mirrorsync

import (
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// digestDelay exceeds the time for which the reports of an ordinary delete differ between the sites.
	digestDelay = 2 * protocol.HeartbeatInterval
	// maxDigestDelay applies while deletes keep changing the digests.
	maxDigestDelay = 30 * time.Second
	jobRetryDelay  = 2 * time.Second
	// reimportDelay spaces the imports of a needle that the peer lists and cannot return.
	reimportDelay = 10 * time.Minute
	// immediateImportCount comparisons with one generation of the peer start an import without reimportDelay. The first may
	// be overtaken by an encode that was already running, and then its import has never run.
	immediateImportCount = 2
	// maxFollowerLag is the lag from which a writable mirror counts as pending.
	maxFollowerLag = 5 * time.Second
)

// volume holds both summaries of a volume. That of a site without it is zero.
type volume struct {
	local, peer protocol.SiteVolume
	// isSettled is set if the last plan was final.
	isSettled bool
	// coveredTime precedes every upload that the local copy may lack.
	coveredTime time.Time
	// progress is the last one of a writable mirror.
	progress protocol.MirrorProgress

	// differenceTime is when the journals were first seen to differ, or zero.
	differenceTime time.Time
	// lastDigest has been that of the peer since digestTime.
	lastDigest uint64
	digestTime time.Time
	// importedDigest is that of the peer before the last import of its tombstones.
	importedDigest uint64
	comparison     comparison

	hasJob    bool
	retryTime time.Time
	jobErr    error
}

// comparison is the result of a protocol.JobCompareWithPeer.
type comparison struct {
	localGeneration, peerGeneration clustermap.Generation
	isExtendable                    bool
	missingNeedleCount              int
	// repeatCount counts the directly preceding comparisons that were extendable from peerGeneration.
	repeatCount int
	// importTime is the earliest time of the import.
	importTime time.Time
}

// plan is what a volume needs.
type plan struct {
	isMissing bool
	peerCopy  lifecycle.PeerCopy
	job       protocol.JobKind
	// isFinal is set if only a new summary can change the plan.
	isFinal bool

	isPending, hasDifferingJournal bool
	unmirroredBytes                int64
	failure                        string
}

func (v *volume) isMissing() bool {
	return v.local.Volume == 0 && v.peer.Volume != 0 && v.peer.State <= clustermap.Sealed
}

func (v *volume) planSteps(attachment clustermap.Attachment, now time.Time) (next plan) {
	local, peer := &v.local, &v.peer
	switch {
	case v.isMissing():
		return plan{isMissing: peer.Attachment == attachment, isPending: true, unmirroredBytes: peer.NeedleBytes}
	case local.Volume == 0 || peer.Volume == 0 || local.State > clustermap.Sealed:
		return plan{isFinal: true}
	case local.Origin != peer.Origin:
		return plan{isPending: true, failure: fmt.Sprintf("volume %s is from cluster %s here, and from cluster %s at the peer site", local.Volume, local.Origin, peer.Origin)}
	case peer.State > clustermap.Sealed:
		return plan{peerCopy: lifecycle.PeerCopy{IsFrozen: local.State == clustermap.Writable}, isFinal: true}
	case local.Attachment != attachment || peer.Attachment != attachment:
		return plan{isPending: true}
	}
	isPeerSealed := peer.State == clustermap.Sealed && !peer.IsUnreadable
	if local.State != clustermap.Sealed {
		next.peerCopy = lifecycle.PeerCopy{IsFrozen: peer.State != clustermap.Writable, IsSealed: isPeerSealed}
	}
	v.planTombstones(&next, now)
	if local.IsIncomplete && isPeerSealed {
		v.planReimport(&next, now)
	} else if local.IsImported && (local.State != clustermap.Sealed || local.IsIncomplete) {
		v.measureMirror(&next, now)
	}
	if next.isFinal = !next.isPending && v.differenceTime.IsZero() && !v.hasJob && !v.isFollowed(); next.job != "" && v.jobErr != nil {
		next.failure = fmt.Sprintf("volume %s: %v", local.Volume, v.jobErr)
	}
	if v.hasJob || now.Before(v.retryTime) {
		next.job = ""
	}
	return next
}

func (v *volume) isFollowed() bool { return v.local.IsImported && v.local.State == clustermap.Writable }

// planTombstones delivers those of unacknowledged deletes and of canceled uploads. The others are at both sites.
func (v *volume) planTombstones(next *plan, now time.Time) {
	if digest := v.peer.JournalDigest; digest == 0 || v.local.JournalDigest == 0 || digest == v.local.JournalDigest || digest == v.importedDigest {
		v.differenceTime = time.Time{}
		return
	}
	if v.differenceTime.IsZero() {
		v.differenceTime, v.lastDigest = now, 0
	}
	if v.lastDigest != v.peer.JournalDigest {
		v.lastDigest, v.digestTime = v.peer.JournalDigest, now
	}
	if next.hasDifferingJournal = now.Sub(v.digestTime) >= digestDelay || now.Sub(v.differenceTime) >= maxDigestDelay; next.hasDifferingJournal {
		next.job = protocol.JobMergeJournals
	}
}

// planReimport compares the indexes first. Two incomplete copies would otherwise import each other's new generations forever.
func (v *volume) planReimport(next *plan, now time.Time) {
	switch last := &v.comparison; {
	case last.localGeneration != v.local.Generation || last.peerGeneration != v.peer.Generation:
		next.job, next.isPending = protocol.JobCompareWithPeer, true
	case last.isExtendable:
		next.isPending, next.unmirroredBytes = true, v.estimateBytes(int64(last.missingNeedleCount))
		if now.Before(last.importTime) {
			next.failure = fmt.Sprintf("volume %s: the peer site lists %d photos that it does not return", v.local.Volume, last.missingNeedleCount)
		} else {
			next.peerCopy.ExtendedGeneration = v.local.Generation
		}
	}
}

// measureMirror relies on the needle counts unless the mirror follows its origin.
func (v *volume) measureMirror(next *plan, now time.Time) {
	if v.isFollowed() {
		// The uploads that precede the first complete listing have an unknown age.
		hasBacklog := !v.progress.IsKnown && v.peer.NeedleCount > v.local.NeedleCount
		if next.unmirroredBytes = v.progress.PendingBytes; hasBacklog || now.Sub(v.coveredTime) > maxFollowerLag {
			next.isPending, next.failure = true, v.progress.Failure
		}
		return
	}
	missingCount := v.peer.NeedleCount - v.local.NeedleCount
	next.isPending, next.unmirroredBytes = missingCount > 0, v.estimateBytes(max(missingCount, 0))
	// A leader without the reports of an origin's logs counts no needle.
	if v.peer.IsUnreadable && !v.peer.IsImported {
		next.isPending, next.failure = true, fmt.Sprintf("volume %s is unreadable at the peer site, which may have further photos", v.local.Volume)
	}
}

func (v *volume) estimateBytes(needleCount int64) int64 {
	return v.peer.NeedleBytes / max(v.peer.NeedleCount, 1) * needleCount
}

// finishJob takes the summaries from before the job.
func (v *volume) finishJob(kind protocol.JobKind, local, peer *protocol.SiteVolume, status *protocol.JobStatus, err error, now time.Time) {
	if v.hasJob, v.jobErr = false, err; err != nil {
		v.retryTime = now.Add(jobRetryDelay)
		return
	}
	if v.importedDigest, v.differenceTime = peer.JournalDigest, (time.Time{}); kind != protocol.JobCompareWithPeer {
		return
	}
	result := comparison{localGeneration: local.Generation, peerGeneration: peer.Generation, isExtendable: status.IsRecoverable, missingNeedleCount: status.MissingNeedleCount}
	if v.comparison.isExtendable && v.comparison.peerGeneration == peer.Generation {
		result.repeatCount = v.comparison.repeatCount + 1
	}
	if result.repeatCount >= immediateImportCount {
		result.importTime = now.Add(reimportDelay)
	}
	v.comparison = result
}
