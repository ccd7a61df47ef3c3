package lifecycle

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// describeMissingEvidence names what a running server may have of the volume but cannot serve, with its remedy, or returns "".
// No command gives up photos meanwhile, because such a file may decode them. Only the files of a server that is down count as lost.
// A failed directory of any server counts, because no report says which volumes it has had.
func (v *inventory) describeMissingEvidence(environment *Environment) string {
	if environment.FindFailedDirectory != nil {
		if directory := environment.FindFailedDirectory(); directory != "" {
			return directory + " is out of service, and may hold its photos: repair or replace its disk, or restart the server without it"
		}
	}
	for _, report := range slices.Concat(v.sourceReports, v.unreachableReports) {
		if (report.hasStoredNeedles() || report.HasUnreadableLog) && !v.isDiscarded(report) {
			return fmt.Sprintf("server %s is %s, and holds its photos: repair the network, or stop that server", report.Server, environment.GetServer(report.Server).Fault)
		}
	}
	return ""
}

// listRunningReports returns the reports of the servers that send heartbeats and have a directory in service.
func (v *inventory) listRunningReports() []*Report {
	return slices.Concat(v.reports, v.sourceReports, v.unreachableReports)
}

// hasStoredNeedles reports whether the server has a shard or a nonempty log.
func (r *Report) hasStoredNeedles() bool { return len(r.Shards) > 0 || r.hasNeedles() }

// refuseDiscard fails an acknowledge intent that would erase shards of another generation while evidence is missing.
// Logs need no such rule: an intact copy of a needle does not depend on the corrupt ones.
func (p *pass) refuseDiscard() bool {
	intent, found := p.findIntent(protocol.OperationAcknowledge)
	hasOtherGeneration := func(report *Report) bool {
		return slices.ContainsFunc(report.Shards, func(shard protocol.ShardReport) bool { return shard.Generation != p.placement.Generation })
	}
	if !found || !slices.ContainsFunc(p.listRunningReports(), hasOtherGeneration) && len(p.describeGeneration().RetainedGenerations) == 0 {
		return false
	}
	reason := p.describeMissingEvidence(p.Environment)
	if reason != "" {
		p.failIntent(intent, reason)
	}
	return reason != ""
}

// CheckEvidence refuses a retirement that would give up files while evidence is missing.
func CheckEvidence(environment *Environment, current *clustermap.Placement, request *protocol.Operation, reports []Report) error {
	view := newInventory(current, reports, environment.GetServer)
	if !request.IsForced || view.areAllFilesDiscarded() {
		return nil
	}
	if reason := view.describeMissingEvidence(environment); reason != "" {
		return errcode.InvalidArgument.Errorf("volume %s: %s", current.Volume, reason)
	}
	return nil
}
