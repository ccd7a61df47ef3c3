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
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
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
	for interval := time.Duration(0); ; interval = min(max(2*interval, attempt.MinBackoff), maxRetryInterval) {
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
	isSilent := func(peer transport.Peer) bool { return u.planner.Peers.IsSilent(peer.Address) }
	placements := u.resolver.ListWritable()
	var lowestCost int
	for _, index := range rand.Perm(len(placements)) {
		placement := placements[index]
		cost := u.computeCost(placement)
		if found && cost >= lowestCost {
			continue
		}
		view := resolver.View{Placement: placement, Addresses: u.Routes()}
		replicas := view.ListReplicas()
		_, isExcluded := u.excludedVolumes.Load(placement.Volume)
		if isExcluded || len(replicas) != clustermap.ReplicaCount || slices.ContainsFunc(replicas, isSilent) {
			continue
		}
		if chosen, lowestCost, found = view, cost, true; cost == 0 {
			break
		}
	}
	return chosen, found
}

// computeCost makes a server prefer the volumes of which it is the primary, which saves one transfer between
// machines. Each failure outweighs that. First attempts ignore old failures, and so find a server that has recovered.
func (u *upload) computeCost(placement *clustermap.Placement) (cost int) {
	const remoteCost, failureCost = 1, 2
	if slices.Index(placement.Replicas, u.config.ServerID) != 0 {
		cost = remoteCost
	}
	maxAge := firstAttemptAvoidanceTime
	if u.isRetry {
		maxAge = math.MaxInt64
	}
	return cost + failureCost*u.uploadFailures.sumCounts(placement.Replicas, maxAge)
}

func (s *sharedState) excludeVolume(volume clustermap.VolumeID, duration time.Duration) {
	if _, isExcluded := s.excludedVolumes.LoadOrStore(volume, nil); !isExcluded {
		time.AfterFunc(duration, func() { s.excludedVolumes.Delete(volume) })
	}
}
