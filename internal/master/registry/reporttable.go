package registry

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// reportTable holds at most one report per volume and server. The reports of a server are contiguous, so the
// pages of an inventory become part of the table without a copy.
type reportTable struct {
	inventories []*inventory
	rows        map[clustermap.VolumeID][]reportReference
	// reportBuffer and shardBuffer hold the last result of listReports.
	reportBuffer []lifecycle.Report
	shardBuffer  []protocol.ShardReport
}

// reportReference locates a report in reportTable.inventories.
type reportReference struct{ inventoryIndex, reportIndex uint32 }

// inventory is the part of a table that one server has reported.
type inventory struct {
	reportList
	table  *reportTable
	server clustermap.ServerID
	// index is the position in table.inventories.
	index uint32
}

func newReportTable() *reportTable {
	return &reportTable{rows: map[clustermap.VolumeID][]reportReference{}}
}

func (t *reportTable) addInventory(server clustermap.ServerID) *inventory {
	added := &inventory{table: t, server: server, index: uint32(len(t.inventories))}
	t.inventories = append(t.inventories, added)
	return added
}

// listReports returns a slice that is valid until its next call.
func (t *reportTable) listReports(volume clustermap.VolumeID) []lifecycle.Report {
	row := t.rows[volume]
	if len(row) > len(t.reportBuffer) {
		t.reportBuffer, t.shardBuffer = make([]lifecycle.Report, len(row)), make([]protocol.ShardReport, len(row))
	}
	for index, reference := range row {
		owner := t.inventories[reference.inventoryIndex]
		t.reportBuffer[index].Server = owner.server
		t.reportBuffer[index].VolumeReport = owner.loadReport(int(reference.reportIndex), t.shardBuffer[index:][:1:1])
	}
	return t.reportBuffer[:len(row)]
}

// findReference returns the row of volume, and the index in it of the reference to i, or -1.
func (i *inventory) findReference(volume clustermap.VolumeID) (row []reportReference, index int) {
	row = i.table.rows[volume]
	return row, slices.IndexFunc(row, func(reference reportReference) bool { return reference.inventoryIndex == i.index })
}

// addReport requires that i has no report of the volume.
func (i *inventory) addReport(report *protocol.VolumeReport) {
	row := i.table.rows[report.Volume]
	if len(row) == cap(row) {
		// append would double the row for the one report of a move target.
		row = append(slices.Grow([]reportReference(nil), max(len(row)+1, clustermap.ShardCount)), row...)
	}
	i.table.rows[report.Volume] = append(row, reportReference{i.index, uint32(len(i.packed))})
	i.appendReport(report)
}

// removeReport removes and returns the report of volume. It moves the last report of i to the free index.
func (i *inventory) removeReport(volume clustermap.VolumeID, shards []protocol.ShardReport) (report protocol.VolumeReport, found bool) {
	row, index := i.findReference(volume)
	if index < 0 {
		return report, false
	}
	freeIndex, lastIndex := row[index].reportIndex, len(i.packed)-1
	report = i.loadReport(int(freeIndex), shards)
	lastRow, lastReferenceIndex := i.findReference(i.packed[lastIndex].volume)
	lastRow[lastReferenceIndex].reportIndex, i.packed[freeIndex] = freeIndex, i.packed[lastIndex]
	i.packed = i.packed[:lastIndex]
	delete(i.overflow, volume)
	if i.table.rows[volume] = slices.Delete(row, index, index+1); len(row) == 1 {
		delete(i.table.rows, volume)
	}
	return report, true
}
