package tolerance

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxHealthyBackupAge is also the threshold of the alert BellstoreBackupIsOld.
const maxHealthyBackupAge = 2 * time.Minute

// Verdict answers whether the data is safe. The status command and the dashboard show it.
type Verdict struct {
	// Health is that of the worst volume, or protocol.Degraded if only another fault needs attention.
	Health protocol.Health `json:"health"`
	// Summary continues a sentence that starts with Health.
	Summary string `json:"summary"`
	// Notes holds whole sentences on the faults that Summary omits.
	Notes []string `json:"notes"`
}

// JudgeCluster returns the verdict on status.
func JudgeCluster(status *protocol.ClusterStatus) Verdict {
	counts, faults := &status.VolumeCounts, listFaults(status)
	verdict := Verdict{Health: status.Health, Notes: []string{}}
	tolerance := DescribeTolerance(status.FailureTolerance)
	switch {
	case status.Site != nil && status.Site.WithheldVolumeCount > 0 && status.Site.WithheldVolumeCount == counts.Unreadable:
		verdict.Summary = fmt.Sprintf("%s may lack deletes of the peer site, and cannot be read here: see 'bellstore site status'.", formatCount(counts.Unreadable, "volume"))
	case counts.Unrestored > 0 && counts.Unrestored == counts.Unreadable:
		verdict.Summary = fmt.Sprintf("%s of %s cannot be read until the restore reaches them. The others serve.",
			humanize.Comma(int64(counts.Unrestored)), formatCount(counts.Writable+counts.Sealing+counts.Sealed, "volume"))
	case status.Health == protocol.Unreadable && slices.ContainsFunc(status.Operations, isRecovery):
		verdict.Summary = fmt.Sprintf("%s cannot be read. A restore or a salvage is running.", formatCount(counts.Unreadable, "volume"))
	case status.Health == protocol.Unreadable && counts.MayLackDeletes > 0:
		verdict.Summary = fmt.Sprintf("%s cannot be read, and %s may have lost deletes on rolled-back disks. Bring servers or their current disks back, "+
			"or accept the loss with 'bellstore accept-rollback'.", formatCount(counts.Unreadable, "volume"), humanize.Comma(int64(counts.MayLackDeletes)))
	case status.Health == protocol.Unreadable:
		verdict.Summary = fmt.Sprintf("%s cannot be read until servers return.", formatCount(counts.Unreadable, "volume"))
		if counts.UnreadableEmpty > 0 {
			verdict.Summary += fmt.Sprintf(" That includes %s.", formatCount(counts.UnreadableEmpty, "empty volume"))
		}
	case status.Health == protocol.Degraded && counts.MayLackPhotos > 0:
		verdict.Summary = fmt.Sprintf("%s may lack photos, and redundancy is reduced in %s. %s",
			formatCount(counts.MayLackPhotos, "volume"), formatCount(counts.Degraded, "volume"), tolerance)
	case status.Health == protocol.Degraded:
		verdict.Summary = fmt.Sprintf("all data is readable, with reduced redundancy in %s. %s", formatCount(counts.Degraded, "volume"), tolerance)
	case status.Health == protocol.Incomplete:
		verdict.Summary = fmt.Sprintf("%s may lack photos. Bring lost servers back, or accept the loss with 'bellstore acknowledge'. %s",
			formatCount(counts.Incomplete, "volume"), tolerance)
	case len(faults) > 0:
		verdict.Health, verdict.Summary = protocol.Degraded, fmt.Sprintf("all data has full redundancy, but %s. %s", faults[0], tolerance)
		faults = faults[1:]
	case counts.Writable+counts.Sealing+counts.Sealed == 0:
		verdict.Summary = "the cluster has no volumes yet."
	default:
		verdict.Summary = "all data is safe, with full redundancy. " + tolerance
	}
	for _, fault := range faults {
		verdict.Notes = append(verdict.Notes, strings.ToUpper(fault[:1])+fault[1:]+".")
	}
	if count := status.CountServersWithUnknownLinks(); count > 0 {
		verdict.Notes = append(verdict.Notes, fmt.Sprintf("The links of %s are not all probed yet. The failure tolerance assumes that they work.", formatCount(count, "server")))
	}
	if count := counts.ErasureOverdue; count > 0 {
		verdict.Notes = append(verdict.Notes, fmt.Sprintf("The erasure of deleted photos has missed --max-garbage-age in %s.", formatCount(count, "volume")))
	}
	if count := counts.ScrubOverdue; count > 0 {
		verdict.Notes = append(verdict.Notes, fmt.Sprintf("The scrub has missed --scrub-interval in %s.", formatCount(count, "volume")))
	}
	return verdict
}

func isRecovery(operation protocol.OperationProgress) bool {
	return operation.Kind == protocol.OperationRestore || operation.Kind == protocol.OperationSalvage
}

// listFaults returns a clause for each kind of fault that the health of the volumes does not show.
func listFaults(status *protocol.ClusterStatus) (faults []string) {
	addFault := func(format string, count int, noun string) {
		if count > 0 {
			faults = append(faults, fmt.Sprintf(format, formatCount(count, noun)))
		}
	}
	addFault("the cluster has %s", len(status.ListUnusableServers()), "unusable server")
	addFault("the leader cannot reach %s", status.CountDownMasters(), "master")
	addFault("work on %s makes no progress", status.VolumeCounts.Stalled, "volume")
	addFault("the cluster has %s", len(status.ListFailedDirectories()), "failed disk")
	addFault("the cluster has %s between live servers", status.CountCutLinks(), "cut link")
	if status.Racks.IsToleranceAttainable {
		addFault("the loss of one rack can make %s unreadable", status.Racks.DependentVolumeCount, "volume")
	}
	if status.Site != nil {
		addFault("no read succeeds on %s, for lack of the --peer-site flags or of an answer from the peer site", status.Site.UnconfirmedServerCount, "server")
	}
	switch site := status.Site; {
	case site == nil:
	case site.Phase == protocol.SiteDetachedByPeer:
		faults = append(faults, "this site serves nothing by itself, because the peer site has detached")
	case site.Attachment.IsAttached() && site.PeerFailure != "":
		faults = append(faults, "the leader of the peer site does not answer")
	case site.Attachment.IsAttached() && site.DescribeMirrorObstacle(protocol.MaxHealthyMirrorLag) != "":
		faults = append(faults, "the mirroring between the sites lags: "+site.DescribeMirrorObstacle(protocol.MaxHealthyMirrorLag))
	case site.Mirror.Inbound.StalledServer != "":
		faults = append(faults, "server "+site.Mirror.Inbound.StalledServer+" cannot copy from the peer site: see 'bellstore site status'")
	}
	switch backup := status.Backup; {
	case backup == nil:
	case backup.Failure != "":
		faults = append(faults, "the backup is failing: 'bellstore backup' prints the cause")
	case backup.CoveredTime.IsZero() && status.NeedleCount > 0:
		faults = append(faults, "the backup covers no known time yet")
	case backup.AgeSeconds > maxHealthyBackupAge.Seconds():
		faults = append(faults, fmt.Sprintf("the backup lacks the changes of the last %s", time.Duration(backup.AgeSeconds)*time.Second))
	}
	if status.ListingFailure != "" {
		faults = append(faults, "'bellstore list' fails, because "+status.ListingFailure)
	}
	return faults
}

// DescribeTolerance returns a sentence on the lowest failure tolerance of any volume.
func DescribeTolerance(failureCount int) string {
	if failureCount <= 0 {
		return "One more server failure can make a volume unreadable."
	}
	return fmt.Sprintf("Every volume survives %s.", formatCount(failureCount, "more server failure"))
}

func formatCount(count int, noun string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, noun, "")
}
