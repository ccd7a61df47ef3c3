package registry

import (
	"iter"
	"maps"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// InventoryTotals sums the reports of one server.
type InventoryTotals struct {
	ShardCount   int
	ReplicaCount int
	StoredBytes  int64
}

func (t *InventoryTotals) addReport(report *protocol.VolumeReport, sign int) {
	for _, shard := range report.Shards {
		t.ShardCount += sign
		t.StoredBytes += int64(sign) * shard.FileBytes
	}
	if report.Replica != nil {
		t.ReplicaCount += sign
		t.StoredBytes += int64(sign) * report.Replica.FileBytes
	}
}

// HasReported reports whether the registry has had the server's whole inventory.
func (s *Server) HasReported() bool { return s.volumes != nil }

// ReportsVolume reports whether the server is live and stores any file of volume.
func (s *Server) ReportsVolume(volume clustermap.VolumeID) bool {
	return s.IsLive && s.HasReportOf(volume)
}

// HasReportOf reports whether the server's latest reports include volume, also while it is down.
func (s *Server) HasReportOf(volume clustermap.VolumeID) bool {
	_, found := s.volumes[volume]
	return found
}

// ListVolumes yields the volumes of the server's latest reports, also while it is down.
func (s *Server) ListVolumes() iter.Seq[clustermap.VolumeID] { return maps.Keys(s.volumes) }

// ListVolumes yields the volumes that have a report.
func (r *Registry) ListVolumes() iter.Seq[clustermap.VolumeID] { return maps.Keys(r.reports.packed) }

// GetReports returns the latest reports of volume, including those of servers that are down. The
// slice is valid until the next call of GetReports.
func (r *Registry) GetReports(volume clustermap.VolumeID) []lifecycle.Report {
	return r.reports.listReports(volume)
}

func (r *Registry) applyReports(server *Server, reports []protocol.VolumeReport, isDelta bool) {
	if !isDelta {
		for volume := range server.volumes {
			r.replaceReport(server, &protocol.VolumeReport{Volume: volume})
		}
		server.volumes = make(map[clustermap.VolumeID]struct{}, len(reports))
	}
	for index := range reports {
		r.replaceReport(server, &reports[index])
	}
}

func (r *Registry) replaceReport(server *Server, report *protocol.VolumeReport) {
	if _, found := server.volumes[report.Volume]; found {
		var shards [1]protocol.ShardReport
		previous := r.reports.removeReport(server.Entry.ID, report.Volume, shards[:])
		server.Inventory.addReport(&previous, -1)
	}
	if report.IsEmpty() {
		delete(server.volumes, report.Volume)
	} else {
		server.volumes[report.Volume] = struct{}{}
		server.Inventory.addReport(report, 1)
		r.reports.addReport(server.Entry.ID, report)
	}
	r.onReportChange(report.Volume)
}
