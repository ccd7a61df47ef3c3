package journalsync

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// maxConcurrentLeaseChecks is far below the number of queries in a poll, so the query of a read fits into the next one.
	maxConcurrentLeaseChecks = 32
	leaseRetryInterval       = 100 * time.Millisecond
)

// ListUnleasedVolumes returns the volumes of which the server is a member, and that a quorum without excludedServers
// has not granted between the call and the end of ctx. It syncs only the volumes that no other sync of that time has covered.
func (t *Table) ListUnleasedVolumes(ctx context.Context, excludedServers []clustermap.ServerID) []clustermap.VolumeID {
	var check lease.Check
	t.applyEvent(func() { check = t.member.StartCheck(excludedServers) })
	isLeased := func(volume clustermap.VolumeID) (isLeased bool) {
		t.applyEvent(func() { isLeased = !t.member.NeedsSync(volume, check) })
		return isLeased
	}
	for volumes := t.ListVolumes(); ; {
		// isLeased shows each result.
		_ = parallel.RunAll(volumes, maxConcurrentLeaseChecks, func(volume clustermap.VolumeID) error {
			if ctx.Err() != nil || isLeased(volume) {
				return nil
			}
			var canReachQuorum bool
			t.applyEvent(func() { canReachQuorum = t.member.RequestGrants(volume, check, t.readClock()) })
			if !canReachQuorum {
				return nil
			}
			return t.AcquireLease(ctx, volume)
		})
		if volumes = slices.DeleteFunc(volumes, isLeased); len(volumes) == 0 || !wait.Sleep(ctx, leaseRetryInterval) {
			return volumes
		}
	}
}
