package registry

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// packedReport is the usual report: one shard and no log. A leader holds up to 11 million, so it has no
// pointers, which spares the garbage collector from scanning them.
type packedReport struct {
	epoch, syncedEpoch                                 clustermap.Epoch
	deletedBytes, deletedCount, excludedCount          int64
	surplusDeletedCount                                int64
	generation                                         clustermap.Generation
	installID                                          clustermap.InstallID
	fileBytes, needleCount, needleBytes, excludedBytes int64
	journalDigest                                      uint64
	volume                                             clustermap.VolumeID
	directoryIndex                                     uint16
	shardIndex                                         uint8
	hasUploadMark, isVerified                          bool
	isSurplusUnknown, isGarbageUnchecked               bool
	// isOverflow means that the report is in reportList.overflow, and only volume is set.
	isOverflow bool
}

func packReport(report *protocol.VolumeReport) packedReport {
	if len(report.Shards) != 1 || report.Replica != nil || report.Discard != nil || report.HasUnreadableLog || report.HasDamagedJournal || report.HasStalledFile {
		return packedReport{volume: report.Volume, isOverflow: true}
	}
	shard := &report.Shards[0]
	if report.GarbageGeneration != 0 || report.AcknowledgedGeneration != nil || len(shard.RetainedGenerations) > 0 || shard.IsIrreplaceable || shard.AwaitsReadBack ||
		shard.IsCorrupt || shard.IsIncomplete || uint(shard.ShardIndex) >= clustermap.ShardCount {
		return packedReport{volume: report.Volume, isOverflow: true}
	}
	return packedReport{
		volume: report.Volume, epoch: report.Epoch, syncedEpoch: report.SyncedEpoch, deletedBytes: report.DeletedBytes, hasUploadMark: report.HasUploadMark,
		deletedCount: report.DeletedCount, generation: shard.Generation, shardIndex: uint8(shard.ShardIndex), installID: shard.InstallID,
		fileBytes: shard.FileBytes, needleCount: shard.NeedleCount, needleBytes: shard.NeedleBytes, excludedBytes: shard.ExcludedBytes,
		directoryIndex: shard.DirectoryIndex, isVerified: shard.IsVerified, excludedCount: shard.ExcludedCount,
		surplusDeletedCount: report.SurplusDeletedCount, isSurplusUnknown: report.IsSurplusUnknown, isGarbageUnchecked: report.IsGarbageUnchecked,
		journalDigest: report.JournalDigest,
	}
}

// unpackReport returns a report whose Shards is shards, which must have length 1.
func (p *packedReport) unpackReport(shards []protocol.ShardReport) protocol.VolumeReport {
	shards[0] = protocol.ShardReport{
		ShardCopy: protocol.ShardCopy{Generation: p.generation, ShardIndex: int(p.shardIndex), InstallID: p.installID},
		FileBytes: p.fileBytes, NeedleCount: p.needleCount, NeedleBytes: p.needleBytes, ExcludedBytes: p.excludedBytes,
		DirectoryIndex: p.directoryIndex, IsVerified: p.isVerified, ExcludedCount: p.excludedCount,
	}
	return protocol.VolumeReport{
		Volume: p.volume, Epoch: p.epoch, SyncedEpoch: p.syncedEpoch, DeletedBytes: p.deletedBytes, DeletedCount: p.deletedCount, HasUploadMark: p.hasUploadMark, Shards: shards,
		SurplusDeletedCount: p.surplusDeletedCount, IsSurplusUnknown: p.isSurplusUnknown, IsGarbageUnchecked: p.isGarbageUnchecked, JournalDigest: p.journalDigest,
	}
}

// reportList holds reports of distinct volumes.
type reportList struct {
	packed []packedReport
	// overflow holds the reports that do not fit in a packedReport.
	overflow map[clustermap.VolumeID]protocol.VolumeReport
}

func (l *reportList) appendReport(report *protocol.VolumeReport) {
	packed := packReport(report)
	if packed.isOverflow {
		if l.overflow == nil {
			l.overflow = map[clustermap.VolumeID]protocol.VolumeReport{}
		}
		l.overflow[report.Volume] = *report
	}
	l.packed = append(l.packed, packed)
}

// loadReport may use shards, which must have length 1, as the storage of its result.
func (l *reportList) loadReport(index int, shards []protocol.ShardReport) protocol.VolumeReport {
	packed := &l.packed[index]
	if packed.isOverflow {
		return l.overflow[packed.volume]
	}
	return packed.unpackReport(shards)
}
