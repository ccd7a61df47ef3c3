package router

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// admitUpload returns a volume and a slot of admission.RoutedUpload. No slot is held during the wait for
// a volume, which may outlast the queue's delay limit.
func (u *upload) admitUpload(ctx context.Context, deadline time.Time) (view resolver.View, slot *admission.Slot, err error) {
	view, err = u.waitForVolume(ctx, deadline)
	if err == nil {
		slot, err = u.config.Admission.Admit(ctx, admission.RoutedUpload)
	}
	if err != nil {
		return resolver.View{}, nil, err
	}
	// The volume may have become full, or a replica silent, during the wait for the slot.
	if current, found := u.chooseVolume(); found {
		view = current
	}
	return view, slot, nil
}

// waitForVolume returns a usable writable volume, refreshing the pool until it has one or deadline passes.
func (u *upload) waitForVolume(ctx context.Context, deadline time.Time) (resolver.View, error) {
	var refreshErr error
	startTime := time.Now()
	for interval := time.Duration(0); ; interval = min(max(2*interval, planner.MinBackoff), maxRetryInterval) {
		if view, found := u.chooseVolume(); found {
			return view, nil
		}
		// Only a refresh of this upload shows that the space is still short.
		if interval > 0 && refreshErr == nil && u.resolver.IsOutOfSpace() {
			return resolver.View{}, errClusterIsFull
		}
		isUnreachable := refreshErr != nil && time.Since(startTime) > maxUnreachableWait
		if isFinal(refreshErr) || isUnreachable || time.Now().After(deadline) || !wait.Sleep(ctx, interval) {
			return resolver.View{}, cmp.Or(refreshErr, errNoWritableVolume)
		}
		refreshErr = u.resolver.RefreshWritable(ctx)
	}
}

// chooseVolume returns a random usable volume of the lowest cost.
func (u *upload) chooseVolume() (chosen resolver.View, found bool) {
	placements := u.resolver.ListWritable()
	var lowestCost int
	for _, index := range rand.Perm(len(placements)) {
		placement := placements[index]
		cost := u.computeCost(placement)
		if found && cost >= lowestCost {
			continue
		}
		view, isUsable := u.getUsableView(placement)
		if !isUsable {
			continue
		}
		if chosen, lowestCost, found = view, cost, true; cost == 0 {
			break
		}
	}
	return chosen, found
}

func (u *upload) getUsableView(placement *clustermap.Placement) (view resolver.View, isUsable bool) {
	isSilent := func(peer transport.Peer) bool { return u.planner.Peers.IsSilent(peer.Address) }
	view = resolver.View{Placement: placement, Addresses: u.Routes()}
	replicas := view.ListReplicas()
	_, isExcluded := u.excludedVolumes.Load(placement.Volume)
	return view, !isExcluded && len(replicas) == clustermap.ReplicaCount && !slices.ContainsFunc(replicas, isSilent)
}

// computeCost makes a server prefer the volumes of which it is the primary, which saves one transfer between
// machines. Each failure outweighs that. First attempts ignore old failures, and so find a server that has recovered.
// For a retry, all of those together weigh less than one refusal by the volume.
func (u *upload) computeCost(placement *clustermap.Placement) (cost int) {
	const remoteCost, oldFailuresCost, failureCost = 1, 2, 4
	if slices.Index(placement.Replicas, u.config.ServerID) != 0 {
		cost = remoteCost
	}
	if isRetry := len(u.failedAttemptCounts) > 0; isRetry && u.uploadFailures.sumCounts(placement.Replicas, math.MaxInt64) > 0 {
		cost += oldFailuresCost
	}
	recentCount := u.uploadFailures.sumCounts(placement.Replicas, time.Since(u.startTime)+firstAttemptAvoidanceTime)
	return cost + failureCost*(recentCount+u.failedAttemptCounts[placement.Volume])
}

// hasUnaffectedVolume reports whether a tolerated number of faulty servers can have caused all failures so far,
// and have left an untried volume intact. The slower those servers fail, the less a time limit says.
func (u *upload) hasUnaffectedVolume() bool {
	return len(u.failedReplicaSets) > 0 && slices.ContainsFunc(u.resolver.ListWritable(), func(placement *clustermap.Placement) bool {
		_, isUsable := u.getUsableView(placement)
		return isUsable && u.failedAttemptCounts[placement.Volume] == 0 &&
			canExplainFailures(u.failedReplicaSets, placement.Replicas, clustermap.ParityShardCount)
	})
}

// excludeVolume never shortens an exclusion. The values of excludedVolumes are the end times.
func (s *sharedState) excludeVolume(volume clustermap.VolumeID, duration time.Duration) {
	endTime := time.Now().Add(duration)
	for {
		previous, isExcluded := s.excludedVolumes.LoadOrStore(volume, endTime)
		if previousEndTime, _ := previous.(time.Time); isExcluded && !endTime.After(previousEndTime) {
			return
		}
		if !isExcluded || s.excludedVolumes.CompareAndSwap(volume, previous, endTime) {
			time.AfterFunc(duration, func() { s.excludedVolumes.CompareAndDelete(volume, endTime) })
			return
		}
	}
}
