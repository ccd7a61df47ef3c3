package lifecycle

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// compactionDelay lets a burst of deletes end, so that one compaction covers all of it.
	compactionDelay = 2 * time.Minute
	// garbageProofTimeout is how long a compact operation waits for reports that show no garbage, before it encodes anyway.
	garbageProofTimeout  = intentTimeout / 3
	expiredGarbageReason = "deleted photos have reached the maximum garbage age"
)

// scrubProgress describes the scrub that runs for operation, which is zero for a periodic one.
type scrubProgress struct {
	operation        uint64
	servers          []clustermap.ServerID
	corruptFileCount int
}

func (p *pass) isGarbageExpired() bool {
	return !p.record.GarbageTime.IsZero() && p.hasElapsed(p.record.GarbageTime, p.MaxGarbageAge)
}

// hasLostTombstones reports whether every live journal lacks a tombstone that the encoder applied, as one that was
// never acknowledged may be. GarbageBytes then misses as many bytes of later deletes, until the next encode.
func (p *pass) hasLostTombstones() bool {
	excludedBytes := p.describeGeneration().ExcludedBytes
	return excludedBytes > 0 && p.countReports(func(report *Report) bool { return report.DeletedBytes >= excludedBytes }) == 0
}

// hasUncountedGarbage reports whether a member has found a deleted needle that takes the size of a lost tombstone.
func (p *pass) hasUncountedGarbage() bool {
	return p.isSealed() && p.countReports(func(report *Report) bool { return report.GarbageGeneration == p.placement.Generation }) > 0
}

// areGarbageReportsCurrent reports whether the live members' reports have each delete that was acknowledged before startTime.
func (p *pass) areGarbageReportsCurrent(startTime time.Time) bool {
	return p.liveSlotCount >= clustermap.DataShardCount && p.liveSlotCount == p.countSlots(func(member Holder) bool {
		server := p.GetServer(member.Server)
		return server.IsLive && server.ReportTime.After(startTime) && !p.getReport(member.Server).IsGarbageUnchecked
	})
}

// compactVolume tracks the age of the garbage, and encodes a generation without it.
func (p *pass) compactVolume() bool {
	status := &p.decision.Status
	if status.Health == protocol.Unreadable {
		p.waitFor("the volume is unreadable")
		return false
	}
	hasGarbage := status.GarbageBytes > 0 || !p.record.GarbageTime.IsZero() || p.hasLostTombstones() || p.hasUncountedGarbage()
	if hasGarbage && p.record.GarbageTime.IsZero() {
		p.changeRecord().GarbageTime = p.Now
		return true
	}
	if !p.isSealed() {
		return false
	}
	exceedsThreshold := status.GarbageBytes > 0 && float64(status.GarbageBytes) >= p.GarbageThreshold*float64(status.NeedleBytes)
	isThresholdDue := p.hasLasted(exceedsThreshold, &p.thresholdTime, compactionDelay)
	intent, isRequested := p.findIntent(protocol.OperationCompact)
	isProofOverdue := p.hasLasted(isRequested && !hasGarbage, &p.noGarbageTime, garbageProofTimeout)
	switch {
	case isRequested && !hasGarbage && p.areGarbageReportsCurrent(p.noGarbageTime):
		// An obsolete file may still hold the photos that an earlier compaction removed.
		if index := slices.IndexFunc(p.placement.Members[:], p.isDownWithOldShard); index >= 0 {
			p.waitFor("member %s is down, and has a shard of an earlier generation", p.placement.Members[index])
		} else if !p.isAwaitingDrop(intent) {
			p.endIntent(intent, Outcome{})
		}
	case isRequested && !hasGarbage && !isProofOverdue:
		// A heartbeat without a report starts no pass.
		p.wakeAt(p.Now.Add(protocol.HeartbeatInterval / 2))
		p.waitFor("recent deletes may not be reported yet")
	case isRequested:
		p.proposeEncode(nil, PriorityRequested, describeIntent(intent))
	case isThresholdDue:
		p.proposeEncode(nil, PriorityBackground, fmt.Sprintf("%d of %d bytes are deleted photos", status.GarbageBytes, status.NeedleBytes))
	case p.isGarbageExpired():
		p.proposeEncode(nil, PriorityBackground, expiredGarbageReason)
	}
	return p.hasAction()
}

func (p *pass) isDownWithOldShard(member clustermap.ServerID) bool {
	isOld := func(shard protocol.ShardReport) bool { return shard.Generation < p.placement.Generation }
	return !p.GetServer(member).IsLive && slices.ContainsFunc(p.allReports, func(report Report) bool {
		return report.Server == member && slices.ContainsFunc(report.Shards, isOld)
	})
}

func (p *progress) recordScrubError(server clustermap.ServerID, err error) {
	if p.scrubErrors == nil {
		p.scrubErrors = map[clustermap.ServerID]error{}
	}
	p.scrubErrors[server] = err
}

// reportFailedScrubs degrades the volume while a live server has files that it could not verify.
func (p *pass) reportFailedScrubs() {
	for _, server := range slices.Sorted(maps.Keys(p.scrubErrors)) {
		if !p.GetServer(server).IsLive || p.getReport(server).IsEmpty() {
			delete(p.scrubErrors, server)
			continue
		}
		p.waitFor("%s job on server %s failed: %v", protocol.JobScrub, server, p.scrubErrors[server])
		if status := &p.decision.Status; status.Health == protocol.Healthy {
			status.Health = protocol.Degraded
		}
	}
}

// getDirectoryIndex returns the disk that a job on the server's files mostly reads.
func (r *Report) getDirectoryIndex() int {
	if len(r.Shards) == 0 {
		return 0
	}
	return int(r.Shards[0].DirectoryIndex)
}

// scrubVolume verifies the files of each live member in turn. Repairs run between its jobs.
func (p *pass) scrubVolume() {
	intent, isRequested := p.findIntent(protocol.OperationScrub)
	job := Job{Kind: protocol.JobScrub, Priority: PriorityBackground, Reason: "periodic scrub"}
	if isRequested {
		job.Priority, job.Reason = PriorityRequested, describeIntent(intent)
	} else if !p.hasElapsed(p.record.ScrubTime, p.ScrubInterval) {
		if len(p.scrubErrors) > 0 {
			// The operation has failed. The scrub stays due, also under another leader.
			p.changeRecord().ScrubTime = time.Time{}
		}
		return
	}
	if p.scrub.operation != intent.Operation {
		p.scrub = scrubProgress{operation: intent.Operation}
	}
	var remaining []Holder
	for _, report := range p.reports {
		if !slices.Contains(p.scrub.servers, report.Server) {
			remaining = append(remaining, Holder{Server: report.Server})
		}
	}
	if len(remaining) > 0 {
		job.Executor = p.chooseExecutor(nil, remaining)
		job.DirectoryIndex = p.getReport(job.Executor).getDirectoryIndex()
		p.proposeJob(job)
		return
	}
	p.changeRecord().ScrubTime = p.Now
	if isRequested {
		p.endIntent(intent, Outcome{CorruptFileCount: p.scrub.corruptFileCount})
	}
	if p.scrub.corruptFileCount > 0 {
		p.describeChange("scrub", fmt.Sprintf("found %d corrupt files", p.scrub.corruptFileCount), job.Reason)
	}
	p.scrub = scrubProgress{}
}
