package backupsync

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// An obstacle is in the status after obstacleReportDelay. Unless it is temporary, it ends a flush after obstacleTimeout.
	// Both exceed the time for which a restart makes a volume unreadable.
	obstacleReportDelay = 5 * time.Second
	obstacleTimeout     = 20 * time.Second
)

// obstacle keeps the covered time from advancing although no job fails. It is zero if there is none.
type obstacle struct {
	lifecycle.Loss
	startTime time.Time
}

func (o obstacle) isBefore(other obstacle) bool {
	if o.IsTemporary != other.IsTemporary {
		return other.IsTemporary
	}
	return cmp.Or(o.startTime.Compare(other.startTime), cmp.Compare(o.Reason, other.Reason)) < 0
}

// coverage holds times before which the backup has the changes that this site stored. Each is zero if none is known.
type coverage struct {
	// allTime holds for every volume, and commonTime for those that have neither a loss nor failing jobs.
	allTime, commonTime time.Time
	// copyTime holds for what the volumes still have, whatever they have lost.
	copyTime time.Time
}

func (v *pendingVolume) hasLoss() bool { return v.loss.Reason != "" }

// getCoveredTime returns false if the backup has every change of the volume that the session has observed.
func (v *pendingVolume) getCoveredTime() (coveredTime time.Time, isBehind bool) {
	if v.hasLoss() {
		return v.lossTime, true
	}
	return v.coveredTime, v.isStale
}

// getCoverage is the only source of the times that a checkpoint, a flush and the status claim.
func (s *session) getCoverage() coverage {
	result := coverage{s.observedTime, s.observedTime, s.observedTime}
	for _, volume := range s.pending {
		coveredTime, isBehind := volume.getCoveredTime()
		if !isBehind {
			continue
		}
		result.allTime = getEarlier(result.allTime, coveredTime)
		if !volume.hasLoss() && !volume.failure.isReportable() {
			result.commonTime = getEarlier(result.commonTime, coveredTime)
		}
		if volume.isStale {
			result.copyTime = getEarlier(result.copyTime, volume.coveredTime)
		}
	}
	return result
}

// advanceCoveredTimes prepares the checkpoint for its commit.
func (s *session) advanceCoveredTimes() {
	current, checkpoint := s.getCoverage(), s.checkpoint
	// An operator compares the stored times with other clocks, which a leader's that is fast must not overtake.
	now, clockOffset := time.Now(), min(s.Scheduler.GetClockOffset(), 0)
	convertTime := func(leaderTime time.Time) time.Time {
		if leaderTime.IsZero() {
			return leaderTime
		}
		return now.Add(leaderTime.Sub(now) + clockOffset).Round(0)
	}
	checkpoint.HasFirstCopy = checkpoint.HasFirstCopy || !current.copyTime.IsZero()
	s.committedLocalTime = getLater(s.committedLocalTime, current.commonTime)
	if commonTime := s.peer.limitTime(s.committedLocalTime); !commonTime.IsZero() {
		laggingTimes := map[clustermap.VolumeID]time.Time{}
		for id := range checkpoint.LaggingTimes {
			if checkpoint.LacksCoveredTime(id) && !s.coversPeerSite() {
				laggingTimes[id] = time.Time{}
			}
		}
		for id, volume := range s.pending {
			if coveredTime, isBehind := volume.getCoveredTime(); isBehind && coveredTime.IsZero() && checkpoint.LacksCoveredTime(id) {
				laggingTimes[id] = time.Time{}
			} else if isBehind && coveredTime.Before(s.committedLocalTime) {
				laggingTimes[id] = getLater(convertTime(s.peer.limitTime(coveredTime)), checkpoint.GetCoveredTime(id))
			}
		}
		checkpoint.CommonCoveredTime, checkpoint.LaggingTimes = convertTime(commonTime), laggingTimes
	}
	if coveredTime := s.peer.limitTime(current.allTime); coveredTime.After(s.committedTime) {
		s.committedTime, checkpoint.CoveredTime = coveredTime, convertTime(coveredTime)
		s.peer.discardSamplesBefore(current.allTime)
	}
}

// coversPeerSite reports whether the session has committed a time under the current attachment. Until then, a new mirror
// may have photos from before the stored times.
func (s *session) coversPeerSite() bool {
	return !s.peer.limitTime(s.committedLocalTime).Before(s.peer.attachmentTime)
}

// resetCoveredTime is for a volume that may have brought photos from before the stored times to the cluster.
func (s *session) resetCoveredTime(id clustermap.VolumeID) {
	volume := s.getPending(id)
	volume.coveredTime, volume.lossTime, s.checkpoint.LaggingTimes[id] = time.Time{}, time.Time{}, time.Time{}
}

// observeLoss keeps the time up to which the backup had the volume before the loss. A copy of what is left proves no later one.
func (s *session) observeLoss(id clustermap.VolumeID, loss lifecycle.Loss) {
	volume := s.pending[id]
	hadLoss := volume != nil && volume.hasLoss()
	switch {
	case loss.Reason != "" && !hadLoss:
		if volume = s.getPending(id); !volume.isStale {
			volume.coveredTime = s.observedTime
		}
		volume.loss, volume.lossTime = obstacle{loss, time.Now()}, volume.coveredTime
	case loss.Reason != "":
		volume.loss.Loss = loss
	case hadLoss:
		// The photos that have returned are as old as the loss. The next observation decides whether the backup has them.
		s.uncheckedVolumes = append(s.uncheckedVolumes, id)
		volume.loss, volume.coveredTime, volume.isStale = obstacle{}, volume.lossTime, true
	}
}

// observeRestore copies the covered time of a restore to the checkpoint, so that it survives a loss of the masters' log.
func (s *session) observeRestore(id clustermap.VolumeID, assessment lifecycle.Assessment) {
	times, restoreTime := s.checkpoint.RestoreTimes, assessment.RestoreCoveredTime
	if assessment.IsComplete {
		delete(times, id)
	} else if !restoreTime.IsZero() {
		times[id] = getEarlier(cmp.Or(times[id], restoreTime), restoreTime)
	}
}

// checkAbsentVolumes fails if the cluster lacks a volume of the checkpoint. It may then lack later ones too, which no list has.
func (s *session) checkAbsentVolumes() error {
	if len(s.absentVolumes) == 0 {
		return nil
	}
	return fmt.Errorf("the cluster lacks %d volumes of the backup, such as %s: bring their servers back, or run bellstore restore",
		len(s.absentVolumes), slices.Min(slices.Collect(maps.Keys(s.absentVolumes))))
}

// findObstacle prefers one that only an operator can end, and then the oldest.
func (s *session) findObstacle() (found obstacle) {
	isPreferred := func(candidate obstacle) bool {
		return candidate.Reason != "" && time.Since(candidate.startTime) >= obstacleReportDelay && (found.Reason == "" || candidate.isBefore(found))
	}
	var foundID clustermap.VolumeID
	for id, volume := range s.pending {
		if isPreferred(volume.loss) || volume.loss == found && id < foundID {
			found, foundID = volume.loss, id
		}
	}
	if isPreferred(s.peer.obstacle) {
		return s.peer.obstacle
	}
	if found.Reason != "" {
		found.Reason = fmt.Sprintf("volume %s is not covered, because %s", foundID, found.Reason)
	}
	return found
}

// publishProgress prefers a failure that only an operator can end, and then the oldest.
func (s *session) publishProgress(flushTime time.Time) {
	reported, staleCount, waitReason := s.volumeSetFailure, 0, ""
	reportFailure := func(candidate failure) {
		if candidate.isReportable() && (reported.count == 0 || candidate.isBefore(reported)) {
			reported = candidate
		}
	}
	if reported.count == 0 {
		reportFailure(s.erasureFailure)
	}
	for _, volume := range s.pending {
		if volume.isStale {
			staleCount++
		}
		reportFailure(volume.failure)
	}
	if found := s.findObstacle(); found.IsTemporary {
		waitReason = found.Reason
	} else if now := time.Now(); found.Reason != "" {
		// A flush first waits for the other volumes.
		isFinal := now.Sub(found.startTime) >= obstacleTimeout && !s.committedLocalTime.Before(flushTime)
		reportFailure(failure{message: found.Reason, isFinal: isFinal, count: minReportedFailureCount, firstTime: now, lastTime: now})
	}
	s.publish(func() {
		s.setCoveredTimes(s.checkpoint)
		s.status.PendingVolumeCount, s.status.WaitReason = staleCount, waitReason
		s.coveredTime, s.failure = s.committedTime, reported
	})
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
