package planner

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// UploadTimeout ends the wait for a usable volume. It also ends the retries after MaxFaultCount attempts, unless
	// a volume is unaffected by their failures. It covers a master failover.
	UploadTimeout = 8 * time.Second
	// fullExclusionTime is long, because only a master removes a full volume from the pool.
	fullExclusionTime = 10 * time.Minute
	// firstAttemptAvoidanceTime is the time after a server's last failure for which first attempts avoid it too.
	firstAttemptAvoidanceTime = 10 * time.Second
)

// UploadHistory is what the uploads of one process have learned. The zero value is empty, and is safe for concurrent use.
type UploadHistory struct {
	mutex sync.Mutex
	// servers counts the failed attempts on each server's volumes since the last success on one. An error does not
	// prove which replica caused it, so each is charged, and only the cause keeps its count.
	servers map[clustermap.ServerID]serverFailures
	// exclusions holds the time until which no upload goes to a volume.
	exclusions map[clustermap.VolumeID]time.Time
}

type serverFailures struct {
	count    int
	lastTime time.Time
}

func (h *UploadHistory) recordSuccess(placement *clustermap.Placement) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, server := range placement.Replicas {
		delete(h.servers, server)
	}
}

// recordFailure never shortens an exclusion.
func (h *UploadHistory) recordFailure(volume clustermap.VolumeID, suspects []clustermap.ServerID, exclusionTime time.Duration, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.servers == nil {
		h.servers, h.exclusions = map[clustermap.ServerID]serverFailures{}, map[clustermap.VolumeID]time.Time{}
	}
	for _, server := range suspects {
		h.servers[server] = serverFailures{h.servers[server].count + 1, now}
	}
	maps.DeleteFunc(h.exclusions, func(_ clustermap.VolumeID, endTime time.Time) bool { return !endTime.After(now) })
	if endTime := now.Add(exclusionTime); endTime.After(h.exclusions[volume]) {
		h.exclusions[volume] = endTime
	}
}

func (h *UploadHistory) isExcluded(volume clustermap.VolumeID, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Before(h.exclusions[volume])
}

// sumFailures omits the servers whose last failure is older than maxAge.
func (h *UploadHistory) sumFailures(replicas []clustermap.ServerID, maxAge time.Duration, now time.Time) (sum int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, server := range replicas {
		if failures, found := h.servers[server]; found && now.Sub(failures.lastTime) < maxAge {
			sum += failures.count
		}
	}
	return sum
}

// Upload chooses the volumes of one upload. Its attempts run one at a time, because each may leave a copy.
type Upload struct {
	History *UploadHistory
	Budget  *Budget
	// Self is the server that this process is, or zero.
	Self      clustermap.ServerID
	Size      int
	StartTime time.Time
	// IsReachable reports whether all replicas of a volume have an address that is not unresponsive.
	IsReachable func(*clustermap.Placement) bool

	// failedVolumes and failureCodes have an element for each failed attempt.
	failedVolumes []clustermap.VolumeID
	failureCodes  []errcode.Code
	// failedReplicaSets holds the replicas of each attempt that failed by the fault of one of them.
	failedReplicaSets [][]clustermap.ServerID
}

func countEqual[Element comparable](elements []Element, value Element) (count int) {
	for _, element := range elements {
		count += countIf(element == value)
	}
	return count
}

// CountFailures returns the number of attempts that have failed with code.
func (u *Upload) CountFailures(code errcode.Code) int { return countEqual(u.failureCodes, code) }

func (u *Upload) isUsable(placement *clustermap.Placement, now time.Time) bool {
	return !u.History.isExcluded(placement.Volume, now) && u.IsReachable(placement)
}

// ChooseVolume returns the first usable one of writable with the lowest cost, or nil.
func (u *Upload) ChooseVolume(writable []*clustermap.Placement, now time.Time) (chosen *clustermap.Placement) {
	lowestCost := math.MaxInt
	for _, placement := range writable {
		if cost := u.computeCost(placement, now); cost < lowestCost && u.isUsable(placement, now) {
			if chosen, lowestCost = placement, cost; cost == 0 {
				break
			}
		}
	}
	return chosen
}

// computeCost makes a server prefer the volumes of which it is the primary, which saves one transfer between
// machines. Each failure outweighs that. First attempts ignore old failures, and so find a server that has recovered.
// For a retry, all of those together weigh less than one refusal by the volume.
func (u *Upload) computeCost(placement *clustermap.Placement, now time.Time) (cost int) {
	const remoteCost, oldFailuresCost, failureCost = 1, 2, 4
	if u.Self != 0 && slices.Index(placement.Replicas, u.Self) != 0 {
		cost = remoteCost
	}
	if isRetry := len(u.failedVolumes) > 0; isRetry && u.History.sumFailures(placement.Replicas, math.MaxInt64, now) > 0 {
		cost += oldFailuresCost
	}
	recentCount := u.History.sumFailures(placement.Replicas, now.Sub(u.StartTime)+firstAttemptAvoidanceTime, now)
	return cost + failureCost*(recentCount+countEqual(u.failedVolumes, placement.Volume))
}

// RecordSuccess ends the upload.
func (u *Upload) RecordSuccess(placement *clustermap.Placement) {
	u.History.recordSuccess(placement)
	u.Budget.RecordUseful(u.Size)
}

// RecordFailure registers an attempt that has failed with err after duration, and reports whether another volume may help.
// No upload goes to this one for that duration, or half as long as this upload has been retrying.
func (u *Upload) RecordFailure(placement *clustermap.Placement, err error, duration time.Duration, now time.Time) (mayRetry bool) {
	code, exclusionTime := errcode.Classify(err), min(max(duration, now.Sub(u.StartTime)/2, MaxBackoff), HalfLife)
	u.failedVolumes, u.failureCodes = append(u.failedVolumes, placement.Volume), append(u.failureCodes, code)
	var suspects []clustermap.ServerID
	if errors.Is(err, errcode.VolumeFull) {
		exclusionTime = fullExclusionTime
	} else if code != errcode.Conflict && code != errcode.Moved {
		suspects, u.failedReplicaSets = placement.Replicas, append(u.failedReplicaSets, placement.Replicas)
	}
	u.History.recordFailure(placement.Volume, suspects, exclusionTime, now)
	// One overload may describe only its volume. Few servers may be primaries, so refusals are counted by attempt, and not by server.
	if cost := min(GetCost(clustermap.ReplicaCount, u.Size), MaxCost); code == errcode.Overloaded && u.CountFailures(code) > 1 {
		if !u.Budget.CanSpend(now, cost) {
			return false
		}
		u.Budget.Spend(cost)
	}
	return u.CountFailures(errcode.Overloaded) <= MaxFaultCount && u.CountFailures(errcode.Unauthorized) <= MaxFaultCount
}

// IsTooLate reports whether the upload has failed. It has not while a tolerated number of faulty servers can have caused all
// failures so far, and have left an untried one of writable intact. The slower those servers fail, the less a time limit says.
func (u *Upload) IsTooLate(writable []*clustermap.Placement, now time.Time) bool {
	if len(u.failedVolumes) < MaxFaultCount || now.Sub(u.StartTime) < UploadTimeout {
		return false
	}
	return len(u.failedReplicaSets) == 0 || !slices.ContainsFunc(writable, func(placement *clustermap.Placement) bool {
		return u.isUsable(placement, now) && !slices.Contains(u.failedVolumes, placement.Volume) &&
			canExplainFailures(u.failedReplicaSets, placement.Replicas, MaxFaultCount)
	})
}

// canExplainFailures reports whether up to maxCount servers, none of which is in healthy, include one of each of replicaSets.
func canExplainFailures(replicaSets [][]clustermap.ServerID, healthy []clustermap.ServerID, maxCount int) bool {
	if len(replicaSets) == 0 {
		return true
	}
	return maxCount > 0 && slices.ContainsFunc(replicaSets[0], func(suspect clustermap.ServerID) bool {
		hasSuspect := func(replicas []clustermap.ServerID) bool { return slices.Contains(replicas, suspect) }
		return !hasSuspect(healthy) && canExplainFailures(slices.DeleteFunc(slices.Clone(replicaSets), hasSuspect), healthy, maxCount-1)
	})
}
