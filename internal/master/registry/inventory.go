package registry

import (
	"iter"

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
func (s *Server) HasReported() bool { return s.reports != nil }

// ReportsVolume reports whether the server is live and stores any file of volume.
func (s *Server) ReportsVolume(volume clustermap.VolumeID) bool {
	return s.IsLive && s.HasReportOf(volume)
}

// HasReportOf reports whether the server's latest reports include volume, also while it is down.
func (s *Server) HasReportOf(volume clustermap.VolumeID) bool {
	if !s.HasReported() {
		return false
	}
	_, index := s.reports.findReference(volume)
	return index >= 0
}

// ListVolumes yields the volumes of the server's latest reports, also while it is down.
func (s *Server) ListVolumes() iter.Seq[clustermap.VolumeID] {
	return func(yield func(clustermap.VolumeID) bool) {
		for index := 0; s.HasReported() && index < len(s.reports.packed); index++ {
			if !yield(s.reports.packed[index].GetVolume()) {
				return
			}
		}
	}
}

// ListVolumes yields the volumes that have a report.
func (r *Registry) ListVolumes() iter.Seq[clustermap.VolumeID] { return r.reports.rows.yieldVolumes }

// GetReports returns the latest reports of volume, including those of servers that are down. The
// slice is valid until the next call of GetReports.
func (r *Registry) GetReports(volume clustermap.VolumeID) []lifecycle.Report {
	return r.CopyReports(volume, &r.reportBuffer)
}

// CopyReports is GetReports with a result in buffer. It may run concurrently with itself and with GetServerState.
func (r *Registry) CopyReports(volume clustermap.VolumeID, buffer *ReportBuffer) []lifecycle.Report {
	return r.reports.listReports(volume, buffer)
}

// ExpectVolumes speeds up the inventories of volumes, a sorted list of which it takes ownership. It must precede the first heartbeat.
func (r *Registry) ExpectVolumes(volumes []clustermap.VolumeID) {
	r.reports.rows.expectVolumes(volumes)
}

// applyReports takes ownership of reports.
func (r *Registry) applyReports(server *Server, reports reportList, isDelta bool) {
	if !server.HasReported() {
		server.reports = r.reports.addInventory(server.Entry.ID)
	}
	if stored := server.reports; !isDelta {
		for len(stored.packed) > 0 {
			volume := stored.packed[len(stored.packed)-1].GetVolume()
			r.removeReport(server, volume)
			r.onReportChange(volume)
		}
		// The loop below writes only indexes that it has read.
		stored.reportList = reportList{packed: reports.packed[:0]}
	}
	var shards [1]protocol.ShardReport
	var maxVolume clustermap.VolumeID
	for index := range reports.packed {
		report := reports.loadReport(index, shards[:])
		// A whole inventory in ascending order replaces no report, which saves a cache miss for each.
		if isDelta || report.Volume <= maxVolume {
			r.removeReport(server, report.Volume)
		}
		if maxVolume = max(maxVolume, report.Volume); !report.IsEmpty() {
			server.Inventory.addReport(&report, 1)
			server.reports.appendStoredReport(&reports, index)
		}
		r.onReportChange(report.Volume)
	}
	server.reports.addReferences()
}

func (r *Registry) removeReport(server *Server, volume clustermap.VolumeID) {
	var shards [1]protocol.ShardReport
	if previous, found := server.reports.removeReport(volume, shards[:]); found {
		server.Inventory.addReport(&previous, -1)
	}
}
