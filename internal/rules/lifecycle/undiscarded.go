package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// trackUndiscardedServers updates Record.UndiscardedServers of a retired volume from the live servers.
func (p *pass) trackUndiscardedServers() {
	var servers []clustermap.ServerID
	if !p.areAllFilesDiscarded() {
		servers = slices.DeleteFunc(slices.Clone(p.record.UndiscardedServers), func(server clustermap.ServerID) bool {
			state := p.GetServer(server)
			return state.IsLive && !state.HasFailedDirectory && !state.HasUnknownFiles || p.isDiscarded(p.getReport(server))
		})
		for _, report := range p.reports {
			if report.hasStoredNeedles() && !p.isDiscarded(report) {
				servers = append(servers, report.Server)
			}
		}
	}
	slices.Sort(servers)
	if servers = slices.Compact(servers); !slices.Equal(servers, p.record.UndiscardedServers) {
		p.changeRecord().UndiscardedServers = servers
	}
}

// IsNeededForSalvage reports whether server may have photos of a retired volume that no operator has given up,
// or a journal that their salvage needs.
func IsNeededForSalvage(record *Record, server clustermap.ServerID, state ServerState, reports []Report) bool {
	if record.Placement.State != clustermap.Retired || len(record.UndiscardedServers) == 0 {
		return false
	}
	hasJournal := slices.ContainsFunc(reports, func(report Report) bool {
		return report.Server == server && report.Epoch != (clustermap.Epoch{}) && !report.Discard.ReleasesOwnFiles(record.Placement)
	})
	return slices.Contains(record.UndiscardedServers, server) ||
		slices.Contains(record.Placement.Members[:], server) && (hasJournal || state.HasUnknownFiles)
}
