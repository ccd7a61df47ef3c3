package journalsync

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// maxConcurrentSyncChecks is far below the number of queries in a poll, so the query of a read fits into the next one.
	maxConcurrentSyncChecks = 32
	syncRetryInterval       = 100 * time.Millisecond
)

// ListUnsyncedVolumes returns the volumes of which the server is a member, and that a quorum without excludedServers
// has not granted between the call and the end of ctx. It syncs only the volumes that no other sync of that time has covered.
func (t *Table) ListUnsyncedVolumes(ctx context.Context, excludedServers []clustermap.ServerID) []clustermap.VolumeID {
	var check readbarrier.Check
	t.applyEvent(func() { check = t.member.StartCheck(excludedServers) })
	isSynced := func(volume clustermap.VolumeID) (isSynced bool) {
		t.applyEvent(func() { isSynced = !t.member.NeedsSync(volume, check) })
		return isSynced
	}
	for volumes := t.ListVolumes(); ; {
		// isSynced shows each result.
		_ = parallel.RunAll(volumes, maxConcurrentSyncChecks, func(volume clustermap.VolumeID) error {
			if ctx.Err() != nil || isSynced(volume) {
				return nil
			}
			var canReachQuorum bool
			t.applyEvent(func() { canReachQuorum = t.member.RequestGrants(volume, check, t.readClock()) })
			if !canReachQuorum {
				return nil
			}
			return t.WaitForFullSync(ctx, volume)
		})
		if volumes = slices.DeleteFunc(volumes, isSynced); len(volumes) == 0 || !wait.Sleep(ctx, syncRetryInterval) {
			return volumes
		}
	}
}
