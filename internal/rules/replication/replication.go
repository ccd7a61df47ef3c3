// Package replication holds the decisions about the three needle logs of a volume: when a log takes
// uploads, how it catches up, and when a set of logs is complete. It does no I/O and reads no clock.
package replication

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// CheckFreezeMark returns errcode.Conflict if the placement in a replica's journal forbids uploads.
func CheckFreezeMark(placement *clustermap.Placement) error {
	if placement != nil && placement.State != clustermap.Writable {
		return errcode.Conflict.Errorf("volume %s is %s and takes no uploads", placement.Volume, placement.State)
	}
	return nil
}

// HasCaughtUpLog reports whether one of listings holds every acknowledged upload by itself.
func HasCaughtUpLog(listings []*protocol.ListNeedlesResponse) bool {
	return slices.ContainsFunc(listings, func(listing *protocol.ListNeedlesResponse) bool { return listing.IsCaughtUp })
}

// checkBootID fails if a log was reopened between its probe and its listing. Every probe precedes every
// listing. Otherwise a needle could reach one log after its listing, and be lost by another before its own.
func checkBootID(probedID clustermap.BootID, listing *protocol.ListNeedlesResponse) error {
	if listing.BootID != probedID {
		return errcode.Unavailable.Errorf("boot ID changed between the probe and the listing of the log")
	}
	return nil
}

// CheckBootIDs applies checkBootID to each source of a job.
func CheckBootIDs(probes, listings []*protocol.ListNeedlesResponse) error {
	for index, probe := range probes {
		if err := checkBootID(probe.BootID, listings[index]); err != nil {
			return fmt.Errorf("source %d: %w", index, err)
		}
	}
	return nil
}

// IsUnionComplete reports whether listings, one for each source of job, hold every acknowledged upload.
// The logs of a mirror never prove that. hasUploadMark is that of mayAllLackAnUpload.
func IsUnionComplete(job *protocol.Job, listings []*protocol.ListNeedlesResponse, hasUploadMark bool) bool {
	if job.Route.Placement.Origin != 0 {
		return false
	}
	listedCount := 0
	for _, replica := range job.Route.Placement.Replicas {
		if slices.ContainsFunc(job.Sources, func(source protocol.ShardHolder) bool { return source.Server.ID == replica }) {
			listedCount++
		}
	}
	return listedCount == clustermap.ReplicaCount && !mayAllLackAnUpload(listings, hasUploadMark) || HasCaughtUpLog(listings)
}

// mayAllLackAnUpload reports whether the listings of all three logs show a loss that they may not make up for.
// Logs on old disks cannot be told from current ones, so after one detected loss no current log may be left.
// Disks that are older than the volume have no mark, and only the upload mark shows that their logs are not new.
// A detected rollback counts only if no log may be current, because an old disk on two replicas must heal by itself.
//
// hasUploadMark must follow a full sync. A catch-up is not enough, because it can precede the tombstones of a forced epoch.
func mayAllLackAnUpload(listings []*protocol.ListNeedlesResponse, hasUploadMark bool) bool {
	var hasNeedles, hasRollback, mayHaveCurrentLog bool
	for _, listing := range listings {
		if listing.IsMarked {
			return true
		}
		hasNeedles = hasNeedles || len(listing.Needles) > 0
		hasRollback = hasRollback || listing.IsRolledBack
		mayHaveCurrentLog = mayHaveCurrentLog || !listing.IsRolledBack && !listing.IsNew
	}
	return (!hasNeedles || hasRollback && !mayHaveCurrentLog) && hasUploadMark
}
