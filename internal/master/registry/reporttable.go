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
	rows        rowIndex
}

// ReportBuffer is the storage of a result of Registry.CopyReports. The zero value is ready for use.
type ReportBuffer struct {
	reports []lifecycle.Report
	shards  []protocol.ShardReport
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
	// referencedCount is the length of the prefix of packed that is in the rows. Queries require that to be all of it.
	referencedCount int
}

func newReportTable() *reportTable {
	return &reportTable{rows: rowIndex{otherRows: map[clustermap.VolumeID][]reportReference{}}}
}

func (t *reportTable) addInventory(server clustermap.ServerID) *inventory {
	added := &inventory{table: t, server: server, index: uint32(len(t.inventories))}
	t.inventories = append(t.inventories, added)
	return added
}

// listReports does not modify t.
func (t *reportTable) listReports(volume clustermap.VolumeID, buffer *ReportBuffer) []lifecycle.Report {
	row := t.rows.getRow(volume)
	if len(row) > len(buffer.reports) {
		buffer.reports, buffer.shards = make([]lifecycle.Report, len(row)), make([]protocol.ShardReport, len(row))
	}
	for index, reference := range row {
		owner := t.inventories[reference.inventoryIndex]
		buffer.reports[index].Server = owner.server
		buffer.reports[index].VolumeReport = owner.loadReport(int(reference.reportIndex), buffer.shards[index:][:1:1])
	}
	return buffer.reports[:len(row)]
}

// findReference returns the row of volume, and the index in it of the reference to i, or -1.
func (i *inventory) findReference(volume clustermap.VolumeID) (row []reportReference, index int) {
	row = i.table.rows.getRow(volume)
	return row, slices.IndexFunc(row, func(reference reportReference) bool { return reference.inventoryIndex == i.index })
}

// addReferences adds the reports that were appended to i to their rows, which must have no other report of i. Each row is
// a cache miss, and the processor overlaps those only in a loop that does nothing else.
func (i *inventory) addReferences() {
	for ; i.referencedCount < len(i.packed); i.referencedCount++ {
		i.table.rows.appendReference(i.packed[i.referencedCount].GetVolume(), reportReference{i.index, uint32(i.referencedCount)})
	}
}

// removeReport removes and returns the report of volume. It moves the last report of i to the free index.
func (i *inventory) removeReport(volume clustermap.VolumeID, shards []protocol.ShardReport) (report protocol.VolumeReport, found bool) {
	i.addReferences()
	i.table.rows.seekVolume(volume)
	row, index := i.findReference(volume)
	if index < 0 {
		return report, false
	}
	freeIndex, lastIndex := row[index].reportIndex, len(i.packed)-1
	report = i.loadReport(int(freeIndex), shards)
	lastRow, lastReferenceIndex := i.findReference(i.packed[lastIndex].GetVolume())
	lastRow[lastReferenceIndex].reportIndex, i.packed[freeIndex] = freeIndex, i.packed[lastIndex]
	i.packed, i.referencedCount = i.packed[:lastIndex], lastIndex
	delete(i.overflow, volume)
	i.table.rows.setRow(volume, slices.Delete(row, index, index+1))
	return report, true
}
