package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// MayHoldSalvageSource reports whether a salvage of a fenced volume may need a file of server, other than the shards and logs that
// a live server reports. A retirement gives up the servers that are down, so they count again only while another salvage is pending.
func MayHoldSalvageSource(record *Record, server clustermap.ServerID, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(record.Placement, reports, getServer)
	if !record.Placement.IsFenced() || view.isSalvageExhaustive() {
		return false
	}
	state, lastReport := getServer(server), &emptyReport
	if index := slices.IndexFunc(reports, func(report Report) bool { return report.Server == server }); index >= 0 {
		lastReport = &reports[index]
	}
	if record.GetEffectivePlacement().State != clustermap.Retired && state.MayHoldAbsentShard(!lastReport.IsEmpty()) {
		return true
	}
	return len(view.listUnsalvagedServers(record, getServer)) > 0 &&
		(state.MayHoldAbsentShard(lastReport.hasPhotos()) || view.isJournalNeeded(lastReport, func(other clustermap.ServerID) bool { return getServer(other).IsDraining }))
}

// listUnsalvagedServers returns the next value of Record.UnsalvagedServers. A server leaves it only when a report covers all of its files.
func (v *inventory) listUnsalvagedServers(record *Record, getServer func(clustermap.ServerID) ServerState) []clustermap.ServerID {
	if v.placement.State != clustermap.Retired || v.isSalvageExhaustive() {
		return nil
	}
	servers := slices.DeleteFunc(slices.Clone(record.UnsalvagedServers), func(server clustermap.ServerID) bool { return !getServer(server).MayHoldAbsentShard(true) })
	for _, report := range v.listRunningReports() {
		if report.hasUnsalvagedPhotos() {
			servers = append(servers, report.Server)
		}
	}
	slices.Sort(servers)
	return slices.Compact(servers)
}

// recordUnsalvagedServers also lists every absent server once per incarnation, because the log may have lost its return.
func (p *pass) recordUnsalvagedServers() {
	known := *p.record
	if known.UnsalvagedIncarnation != p.Incarnation && p.ListAbsentServers != nil {
		known.UnsalvagedServers = slices.Concat(known.UnsalvagedServers, p.ListAbsentServers())
		p.changeRecord().UnsalvagedIncarnation = p.Incarnation
	}
	if servers := p.listUnsalvagedServers(&known, p.GetServer); !slices.Equal(servers, p.record.UnsalvagedServers) {
		p.changeRecord().UnsalvagedServers = servers
	}
}
