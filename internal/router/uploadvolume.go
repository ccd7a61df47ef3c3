package router

import (
	"cmp"
	"context"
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
func (u *upload) admitUpload(ctx context.Context) (placement *clustermap.Placement, slot *admission.Slot, err error) {
	placement, err = u.waitForVolume(ctx)
	if err == nil {
		slot, err = u.config.Admission.Admit(ctx, admission.RoutedUpload)
	}
	if err != nil {
		return nil, nil, err
	}
	// The volume may have become full, or a replica unresponsive, during the wait for the slot.
	return cmp.Or(u.chooseVolume(), placement), slot, nil
}

// waitForVolume returns a usable writable volume, refreshing the pool until it has one or planner.UploadTimeout has passed.
func (u *upload) waitForVolume(ctx context.Context) (*clustermap.Placement, error) {
	var refreshErr error
	startTime := time.Now()
	for interval := time.Duration(0); ; interval = min(max(2*interval, planner.MinBackoff), planner.MaxBackoff) {
		if placement := u.chooseVolume(); placement != nil {
			return placement, nil
		}
		// Only a refresh of this upload shows that the space is still short.
		if interval > 0 && refreshErr == nil && u.resolver.IsOutOfSpace() {
			return nil, errClusterIsFull
		}
		isUnreachable := refreshErr != nil && time.Since(startTime) > maxUnreachableWait
		if isFinal(refreshErr) || isUnreachable || time.Since(u.plan.StartTime) > planner.UploadTimeout || !wait.Sleep(ctx, interval) {
			return nil, cmp.Or(refreshErr, errNoWritableVolume)
		}
		refreshErr = u.resolver.RefreshWritable(ctx)
	}
}

// chooseVolume returns a random one of the best usable volumes, or nil.
func (u *upload) chooseVolume() *clustermap.Placement {
	writable := u.resolver.ListWritable()
	rand.Shuffle(len(writable), func(i, j int) { writable[i], writable[j] = writable[j], writable[i] })
	return u.plan.ChooseVolume(writable, time.Now())
}

func (r *Router) isReachable(placement *clustermap.Placement) bool {
	replicas := resolver.View{Placement: placement, Addresses: r.Routes()}.ListReplicas()
	return len(replicas) == clustermap.ReplicaCount && !slices.ContainsFunc(replicas, func(peer transport.Peer) bool { return r.planner.Peers.IsUnresponsive(peer.Address) })
}
