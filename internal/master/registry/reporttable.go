package registry

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// packedReport is the usual report: one shard and no log. A leader holds over a million, so it has no
// pointers, which spares the garbage collector from scanning them.
type packedReport struct {
	server                                             clustermap.ServerID
	epoch, syncedEpoch                                 clustermap.Epoch
	deletedBytes, deletedCount, excludedCount          int64
	surplusDeletedCount                                int64
	generation                                         clustermap.Generation
	installID                                          clustermap.InstallID
	fileBytes, needleCount, needleBytes, excludedBytes int64
	journalDigest                                      uint64
	directoryIndex                                     uint16
	shardIndex                                         uint8
	hasUploadMark, isVerified                          bool
	isSurplusUnknown, isGarbageUnchecked               bool
	// isOverflow means that the report is in reportTable.overflow, and only server is set.
	isOverflow bool
}

func packReport(server clustermap.ServerID, report *protocol.VolumeReport) packedReport {
	if len(report.Shards) != 1 || report.Replica != nil || report.Discard != nil || report.HasUnreadableLog || report.HasDamagedJournal || report.HasStalledFile {
		return packedReport{server: server, isOverflow: true}
	}
	shard := &report.Shards[0]
	if report.GarbageGeneration != 0 || report.AcknowledgedGeneration != nil || len(shard.RetainedGenerations) > 0 || shard.IsIrreplaceable || shard.AwaitsReadBack ||
		shard.IsCorrupt || shard.IsIncomplete || uint(shard.ShardIndex) >= clustermap.ShardCount {
		return packedReport{server: server, isOverflow: true}
	}
	return packedReport{
		server: server, epoch: report.Epoch, syncedEpoch: report.SyncedEpoch, deletedBytes: report.DeletedBytes, hasUploadMark: report.HasUploadMark,
		deletedCount: report.DeletedCount, generation: shard.Generation, shardIndex: uint8(shard.ShardIndex), installID: shard.InstallID,
		fileBytes: shard.FileBytes, needleCount: shard.NeedleCount, needleBytes: shard.NeedleBytes, excludedBytes: shard.ExcludedBytes,
		directoryIndex: shard.DirectoryIndex, isVerified: shard.IsVerified, excludedCount: shard.ExcludedCount,
		surplusDeletedCount: report.SurplusDeletedCount, isSurplusUnknown: report.IsSurplusUnknown, isGarbageUnchecked: report.IsGarbageUnchecked,
		journalDigest: report.JournalDigest,
	}
}

// unpackReport returns a report whose Shards is shards, which must have length 1.
func (p *packedReport) unpackReport(volume clustermap.VolumeID, shards []protocol.ShardReport) protocol.VolumeReport {
	shards[0] = protocol.ShardReport{
		ShardCopy: protocol.ShardCopy{Generation: p.generation, ShardIndex: int(p.shardIndex), InstallID: p.installID},
		FileBytes: p.fileBytes, NeedleCount: p.needleCount, NeedleBytes: p.needleBytes, ExcludedBytes: p.excludedBytes,
		DirectoryIndex: p.directoryIndex, IsVerified: p.isVerified, ExcludedCount: p.excludedCount,
	}
	return protocol.VolumeReport{
		Volume: volume, Epoch: p.epoch, SyncedEpoch: p.syncedEpoch, DeletedBytes: p.deletedBytes, DeletedCount: p.deletedCount, HasUploadMark: p.hasUploadMark, Shards: shards,
		SurplusDeletedCount: p.surplusDeletedCount, IsSurplusUnknown: p.isSurplusUnknown, IsGarbageUnchecked: p.isGarbageUnchecked, JournalDigest: p.journalDigest,
	}
}

type reportKey struct {
	server clustermap.ServerID
	volume clustermap.VolumeID
}

// reportTable holds at most one report per volume and server.
type reportTable struct {
	packed map[clustermap.VolumeID][]packedReport
	// overflow holds the reports that do not fit in a packedReport.
	overflow map[reportKey]protocol.VolumeReport
	// reportBuffer and shardBuffer hold the last result of listReports.
	reportBuffer []lifecycle.Report
	shardBuffer  []protocol.ShardReport
}

func newReportTable() reportTable {
	return reportTable{packed: map[clustermap.VolumeID][]packedReport{}, overflow: map[reportKey]protocol.VolumeReport{}}
}

// addReport requires that the table has no report of the volume from server.
func (t *reportTable) addReport(server clustermap.ServerID, report *protocol.VolumeReport) {
	packed := packReport(server, report)
	if packed.isOverflow {
		t.overflow[reportKey{server, report.Volume}] = *report
	}
	row := t.packed[report.Volume]
	if len(row) == cap(row) {
		// append would double the row for the one report of a move target.
		row = append(slices.Grow([]packedReport(nil), max(len(row)+1, clustermap.ShardCount)), row...)
	}
	t.packed[report.Volume] = append(row, packed)
}

// removeReport removes and returns the report of volume from server, which must exist.
func (t *reportTable) removeReport(server clustermap.ServerID, volume clustermap.VolumeID, shards []protocol.ShardReport) protocol.VolumeReport {
	row := t.packed[volume]
	index := slices.IndexFunc(row, func(packed packedReport) bool { return packed.server == server })
	report := t.loadReport(volume, &row[index], shards)
	delete(t.overflow, reportKey{server, volume})
	if t.packed[volume] = slices.Delete(row, index, index+1); len(row) == 1 {
		delete(t.packed, volume)
	}
	return report
}

// listReports returns a slice that is valid until its next call.
func (t *reportTable) listReports(volume clustermap.VolumeID) []lifecycle.Report {
	row := t.packed[volume]
	if len(row) > len(t.reportBuffer) {
		t.reportBuffer, t.shardBuffer = make([]lifecycle.Report, len(row)), make([]protocol.ShardReport, len(row))
	}
	for index := range row {
		t.reportBuffer[index].Server = row[index].server
		t.reportBuffer[index].VolumeReport = t.loadReport(volume, &row[index], t.shardBuffer[index:][:1:1])
	}
	return t.reportBuffer[:len(row)]
}

// loadReport may use shards, which must have length 1, as the storage of its result.
func (t *reportTable) loadReport(volume clustermap.VolumeID, packed *packedReport, shards []protocol.ShardReport) protocol.VolumeReport {
	if packed.isOverflow {
		return t.overflow[reportKey{packed.server, volume}]
	}
	return packed.unpackReport(volume, shards)
}
