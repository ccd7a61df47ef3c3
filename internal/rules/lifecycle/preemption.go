package lifecycle

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// preemptionDelay lets a short job finish before a seal or a repair cancels it.
const preemptionDelay = reportDelay

// preemptJob reports whether the running job must give way to a seal or a repair. A compaction continues,
// because it restores every shard.
func (p *pass) preemptJob() bool {
	job := p.runningJob
	if p.isPreempted || job.Priority <= PriorityRedundancy || job.Kind == protocol.JobEncode {
		return p.isPreempted
	}
	p.isPreempted = p.hasLasted(p.isSealOrRepairDue(), &p.preemptionTime, preemptionDelay)
	if p.isPreempted && job.Kind == protocol.JobScrub {
		p.preemptedCorruptFileCount = countCorruptFiles(p.getReport(job.Executor))
	}
	return p.isPreempted
}

// isSealOrRepairDue runs those steps on a copy of the pass, so it agrees with the pass that follows the cancellation.
func (p *pass) isSealOrRepairDue() bool {
	if p.placement.IsFenced() || p.liveSlotCount < clustermap.QuorumSize {
		return false
	}
	environment, state := *p.Environment, *p.progress
	environment.AdmitsEpoch, state.sentOrders = nil, nil
	trial := pass{Environment: &environment, progress: &state, inventory: p.inventory, record: p.record, decision: Decision{Status: p.decision.Status}}
	isDue := trial.sealVolume() || trial.repairVolume()
	if wakeTime := trial.decision.WakeTime; !wakeTime.IsZero() {
		p.wakeAt(wakeTime)
	}
	return isDue
}

func countCorruptFiles(report *Report) (count int) {
	for _, shard := range report.Shards {
		if shard.IsCorrupt {
			count++
		}
	}
	if report.Replica != nil && report.Replica.IsDamaged {
		count++
	}
	return count
}
