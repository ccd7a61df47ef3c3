package registry

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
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

// ReportsVolume reports whether the server is live and stores any file of volume.
func (s *Server) ReportsVolume(volume clustermap.VolumeID) bool {
	_, found := s.volumes[volume]
	return found && s.IsLive
}

// GetReports returns the latest reports of volume, including those of servers that are down. The
// slice is valid until the next heartbeat.
func (r *Registry) GetReports(volume clustermap.VolumeID) []lifecycle.Report {
	return r.reports[volume]
}

func (r *Registry) applyReports(server *Server, reports []protocol.VolumeReport, isDelta bool) {
	var unreported map[clustermap.VolumeID]struct{}
	if !isDelta {
		unreported, server.volumes = server.volumes, make(map[clustermap.VolumeID]struct{}, len(reports))
	}
	for index := range reports {
		delete(unreported, reports[index].Volume)
		r.replaceReport(server, &reports[index])
	}
	for volume := range unreported {
		r.replaceReport(server, &protocol.VolumeReport{Volume: volume})
	}
}

func (r *Registry) replaceReport(server *Server, report *protocol.VolumeReport) {
	reports := r.reports[report.Volume]
	if reports == nil {
		reports = make([]lifecycle.Report, 0, clustermap.ShardCount+1)
	}
	if index := slices.IndexFunc(reports, func(old lifecycle.Report) bool { return old.Server == server.Entry.ID }); index >= 0 {
		server.Inventory.addReport(&reports[index].VolumeReport, -1)
		reports = slices.Delete(reports, index, index+1)
	}
	if report.IsEmpty() {
		delete(server.volumes, report.Volume)
	} else {
		server.volumes[report.Volume] = struct{}{}
		server.Inventory.addReport(report, 1)
		reports = append(reports, lifecycle.Report{Server: server.Entry.ID, VolumeReport: *report})
	}
	r.reports[report.Volume] = reports
	if len(reports) == 0 {
		delete(r.reports, report.Volume)
	}
	r.onReportChange(report.Volume)
}
