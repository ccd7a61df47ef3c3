package lifecycle

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
)

// isAttachmentEpochDue reports whether the placement lacks the cluster's attachment, and its members can take an epoch.
func (p *pass) isAttachmentEpochDue() bool {
	return p.placement.Attachment < p.Attachment && !p.placement.IsFenced() &&
		p.liveSlotCount >= clustermap.QuorumSize && p.countSlots(p.hasSynced) >= clustermap.QuorumSize
}

// preemptForAttachment cancels the running job, because after a detach no delete succeeds before the epoch.
func (p *pass) preemptForAttachment() bool {
	p.isPreempted = p.isPreempted || p.isAttachmentEpochDue()
	return p.isPreempted
}

func (p *pass) followAttachment() bool {
	if !p.isAttachmentEpochDue() {
		return false
	}
	if next := p.issueEpoch(); next != nil {
		attachment.Apply(next, p.Attachment)
	}
	return true
}

// mergePeerTombstones lets the later steps run while it waits, because the peer may stay unreachable.
func (p *pass) mergePeerTombstones() bool {
	if !attachment.NeedsMerge(p.placement) || p.placement.Attachment != p.Attachment {
		return false
	}
	if p.mergedEpoch == p.placement.Epoch {
		if next := p.issueEpoch(); next != nil {
			next.MergedAttachment = next.Attachment
		}
		return p.hasAction() || p.decision.QueuedEpochPriority != nil
	}
	// Two kinds of jobs that both fail would otherwise alternate without a delay.
	if !p.requireSyncQuorum() || p.failures.kind != protocol.JobMergeJournals && !p.hasReached(p.failures.retryTime) {
		return false
	}
	var liveMembers []Holder
	for slot, server := range p.placement.Members {
		if p.GetServer(server).IsLive {
			liveMembers = append(liveMembers, Holder{server, slot})
		}
	}
	p.proposeJob(Job{
		Kind: protocol.JobMergeJournals, Executor: p.chooseExecutor(nil, liveMembers), Priority: min(p.getEpochPriority(), PriorityRedundancy), Reason: "the sites attach",
		Imports: true, IsFromPeer: true,
	})
	return p.hasAction()
}
