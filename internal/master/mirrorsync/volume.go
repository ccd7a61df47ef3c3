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
	// An origin fills at least this part of its size limit before it freezes for a smaller mirror, or a full peer would multiply its volumes.
	minSizeDivisor = 16
	// sizeMarginDivisor leaves a part of such a mirror for the uploads until the freeze.
	sizeMarginDivisor = 8
	// maxFollowerLag is the lag from which a writable mirror counts as pending.
	maxFollowerLag = 5 * time.Second
)

// volume holds both summaries of a volume. That of a site without it is zero.
type volume struct {
	local, peer protocol.SiteVolume
	// isSettled is set if the last plan was final.
	isSettled bool
	// isSkipped is set if the peer has named the volume, and has yet to send its first summary.
	isSkipped bool
	// coveredTime precedes every upload that the local copy may lack if isCovered is set, and otherwise only bounds the lag from below.
	coveredTime time.Time
	isCovered   bool
	// matchedGeneration is one of the peer whose needles the frozen logs of the mirror are known to have.
	matchedGeneration clustermap.Generation
	// progress is the last one of a working follower of a writable mirror.
	progress protocol.MirrorProgress
	stall    stall

	// differenceTime is when the journals were first seen to differ, or zero.
	differenceTime time.Time
	// lastDigest has been that of the peer since digestTime.
	lastDigest uint64
	digestTime time.Time
	// importedDigests are the local digest and that of the peer before the last import of tombstones. They are zero once
	// either has changed, because a restore or a rollback can take the imported tombstones away again.
	importedDigests [2]uint64
	comparison      comparison

	hasJob    bool
	retryTime time.Time
	jobErr    error
}

// stall is the last report of a follower with protocol.MirrorProgress.IsStalled.
type stall struct {
	address    string
	progress   protocol.MirrorProgress
	reportTime time.Time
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
	// reopens is set if the local copy is retired, and can be restored from the peer.
	reopens bool
	// isFinal is set if only a new summary can change the plan.
	isFinal bool

	// isUncovered implies isPending, and means that the local copy may lack uploads of any age.
	isPending, isUncovered, hasDifferingJournal bool
	unmirroredBytes                             int64
	failure, stalledServer                      string
}

func (v *volume) isMissing() bool { return v.local.Volume == 0 && v.isAtPeer() }

// isRetiredOnlyHere reports whether an operator has given up a volume that the peer site still has.
func (v *volume) isRetiredOnlyHere() bool { return v.local.State > clustermap.Sealed && v.isAtPeer() }

func (v *volume) needsMerge() bool { return v.local.MergedAttachment != v.local.Attachment }

func (v *volume) isAtPeer() bool { return v.peer.Volume != 0 && v.peer.State <= clustermap.Sealed }

func newUncoveredPlan(format string, arguments ...any) plan {
	return plan{isPending: true, isUncovered: true, failure: fmt.Sprintf(format, arguments...)}
}

func (v *volume) planSteps(attachment clustermap.Attachment, now time.Time) plan {
	next := v.compareCopies(attachment, now)
	if (v.local.IsUnreadable || v.isRetiredOnlyHere()) && v.hasSource() {
		next.peerCopy.HasAllDeletes = v.hasAllDeletesAtPeer(attachment)
	}
	return next
}

func (v *volume) compareCopies(attachment clustermap.Attachment, now time.Time) (next plan) {
	local, peer := &v.local, &v.peer
	switch {
	case v.isSkipped:
		return plan{isPending: true}
	case v.isMissing():
		return plan{isMissing: peer.Attachment == attachment, isPending: true, isUncovered: peer.IsImported, unmirroredBytes: peer.NeedleBytes}
	case local.Volume == 0 || peer.Volume == 0 || local.State > clustermap.Sealed && !v.isAtPeer():
		return plan{isFinal: true}
	case local.Origin != peer.Origin:
		return newUncoveredPlan("volume %s is from cluster %s here, and from cluster %s at the peer site", local.Volume, local.Origin, peer.Origin)
	case v.isRetiredOnlyHere():
		return v.planReopening(attachment, now)
	case !v.isAtPeer() && v.needsMerge():
		return newUncoveredPlan("volume %s is retired at the peer site, and serves nothing without the deletes from there", local.Volume)
	case !v.isAtPeer():
		return plan{peerCopy: lifecycle.PeerCopy{IsFrozen: local.State == clustermap.Writable}, isFinal: true}
	case local.Attachment != attachment || peer.Attachment != attachment:
		return plan{isPending: true, isUncovered: true}
	}
	isPeerSealed := peer.State == clustermap.Sealed && !peer.IsUnreadable
	if local.State != clustermap.Sealed {
		next.peerCopy = lifecycle.PeerCopy{IsFrozen: v.isPeerFrozen(), IsSealed: isPeerSealed, IsMirror: v.isFollowed() && peer.IsImported}
	}
	v.planTombstones(&next, now)
	switch {
	case local.IsUnreadable || local.IsAwaitingImport:
		v.measureUnreadableCopy(&next)
	case local.IsIncomplete && isPeerSealed:
		v.planReimport(&next, now)
	case v.isFollowed():
		v.measureWritableMirror(&next, now)
	case local.IsIncomplete && !peer.IsAwaitingImport, local.IsImported && local.State == clustermap.Sealing:
		v.measureFrozenCopy(&next)
	}
	next.isUncovered = next.isUncovered || v.needsMerge() || next.isPending && local.IsIncomplete
	next.isPending = next.isPending || next.isUncovered
	if next.isFinal = !next.isPending && v.differenceTime.IsZero() && !v.hasJob && !v.isFollowed(); next.job != "" && v.jobErr != nil {
		next.failure = fmt.Sprintf("volume %s: %v", local.Volume, v.jobErr)
	}
	if v.hasJob || now.Before(v.retryTime) {
		next.job = ""
	}
	return next
}

// planReopening lets the peer's copy have the tombstones of the retired one, and this site the photos.
func (v *volume) planReopening(attachment clustermap.Attachment, now time.Time) plan {
	if v.peer.IsUnreadable {
		return newUncoveredPlan("volume %s is retired here, and unreadable at the peer site: recover or retire it there", v.local.Volume)
	}
	next := plan{isPending: true, isUncovered: true, unmirroredBytes: v.peer.NeedleBytes}
	if next.reopens = v.peer.Attachment == attachment && !v.hasJob && !now.Before(v.retryTime); v.jobErr != nil {
		next.failure = fmt.Sprintf("volume %s is retired here, and 'bellstore restore --from peer %[1]s' would take it back, but %v", v.local.Volume, v.jobErr)
	}
	return next
}

// isPeerFrozen also covers a mirror for which the peer has had too little space, once the origin has nearly filled it.
func (v *volume) isPeerFrozen() bool {
	local, peer := &v.local, &v.peer
	if local.IsImported || peer.SizeLimit >= local.SizeLimit || peer.State != clustermap.Writable && !peer.IsAwaitingImport {
		return peer.State != clustermap.Writable
	}
	limit := max(peer.SizeLimit, local.SizeLimit/minSizeDivisor)
	return local.NeedleBytes >= limit-limit/sizeMarginDivisor
}

func (v *volume) isFollowed() bool { return v.local.IsImported && v.local.State == clustermap.Writable }

// planTombstones delivers those of unacknowledged deletes and of canceled uploads. The others are at both sites.
func (v *volume) planTombstones(next *plan, now time.Time) {
	digests := [2]uint64{v.local.JournalDigest, v.peer.JournalDigest}
	if digests != v.importedDigests {
		v.importedDigests = [2]uint64{}
	}
	if digests[0] == 0 || digests[1] == 0 || digests[0] == digests[1] || digests == v.importedDigests {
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
	case v.peer.MayLackPhotos && !v.peer.IsImported:
		next.isPending = true
		next.failure = fmt.Sprintf("volume %s may lack photos at its origin, whose stopped servers may have them: start those, or run 'bellstore acknowledge' there", v.local.Volume)
	}
}

// measureUnreadableCopy keeps the covered time only of a copy that has never had the photos.
func (v *volume) measureUnreadableCopy(next *plan) {
	next.isPending, next.isUncovered, next.unmirroredBytes = true, !v.local.IsAwaitingImport, v.peer.NeedleBytes
	v.matchedGeneration = 0
	switch {
	case v.peer.IsUnreadable:
		next.failure = fmt.Sprintf("volume %s is unreadable at both sites", v.local.Volume)
	case v.local.IsAwaitingImport && v.peer.State == clustermap.Writable:
		next.failure = fmt.Sprintf("volume %s has had no space for logs, and is copied only after its seal at the other site: add servers", v.local.Volume)
	case !v.local.IsAwaitingImport:
		next.failure = fmt.Sprintf("volume %s is unreadable: bring its servers back, or run 'bellstore restore --from peer %[1]s' there", v.local.Volume)
	}
}

func (v *volume) measureWritableMirror(next *plan, now time.Time) {
	if next.unmirroredBytes = v.progress.PendingBytes; !v.isCovered || now.Sub(v.coveredTime) > maxFollowerLag {
		next.isPending, next.failure = true, v.progress.Failure
	}
	if now.Sub(v.stall.reportTime) < progressTimeout+progressInterval {
		next.failure = v.stall.progress.Failure
		// At the start and the end of a partition, the followers stall and recover one after another.
		if !next.isPending && v.coveredTime.After(now.Add(-v.stall.progress.Lag).Add(maxFollowerLag)) {
			next.stalledServer = v.stall.address
		}
	}
}

// measureFrozenCopy applies until the indexes can be compared. The needle counts prove that a copy has every photo only
// if that of the peer is final, and the tombstones are the same: a delete at one site would offset a missing upload.
func (v *volume) measureFrozenCopy(next *plan) {
	local, peer := &v.local, &v.peer
	missingCount := peer.NeedleCount - local.NeedleCount
	if missingCount <= 0 && peer.State == clustermap.Sealed && !peer.IsUnreadable && local.JournalDigest != 0 && local.JournalDigest == peer.JournalDigest {
		v.matchedGeneration = peer.Generation
	}
	next.isPending, next.unmirroredBytes = v.matchedGeneration == 0 || v.matchedGeneration != peer.Generation, v.estimateBytes(max(missingCount, 0))
	if next.isPending && peer.IsUnreadable && !peer.IsAwaitingImport {
		next.failure = fmt.Sprintf("volume %s is unreadable at the peer site, which may have further photos", local.Volume)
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
	if v.importedDigests, v.differenceTime = [2]uint64{local.JournalDigest, peer.JournalDigest}, (time.Time{}); kind != protocol.JobCompareWithPeer {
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
