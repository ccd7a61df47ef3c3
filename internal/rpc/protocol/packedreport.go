package protocol

import (
	"encoding/binary"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// PackedReport is the usual VolumeReport: one intact shard and no log. A new leader receives and keeps up to
// 11 million, so it needs no reflection to decode, and has no pointers. New fields go at the end.
type PackedReport [16]uint64

// The first field of a PackedReport has the volume in its low 32 bits, and these above them.
const (
	packedDirectoryShift = 32
	packedShardShift     = 48
	packedFlagsShift     = 56
)

// PackReport returns false if report has a field that a PackedReport lacks. The result then has only the volume.
func PackReport(report *VolumeReport) (packed PackedReport, isUsual bool) {
	if len(report.Shards) != 1 || report.Replica != nil || report.Discard != nil || report.HasUnreadableLog || report.HasDamagedJournal || report.HasRolledBackJournal || report.HasStalledFile {
		return PackedReport{uint64(report.Volume)}, false
	}
	shard := &report.Shards[0]
	if report.GarbageGeneration != 0 || report.AcknowledgedGeneration != nil || len(shard.RetainedGenerations) > 0 || shard.IsIrreplaceable || shard.AwaitsReadBack ||
		shard.IsCorrupt || shard.IsIncomplete || uint(shard.ShardIndex) >= clustermap.ShardCount {
		return PackedReport{uint64(report.Volume)}, false
	}
	first := uint64(report.Volume) | uint64(shard.DirectoryIndex)<<packedDirectoryShift | uint64(shard.ShardIndex)<<packedShardShift
	for index, isSet := range [...]bool{true, report.HasUploadMark, shard.IsVerified, report.IsSurplusUnknown, report.IsGarbageUnchecked} {
		if isSet {
			first |= 1 << (packedFlagsShift + index)
		}
	}
	return PackedReport{
		first, report.Epoch.Incarnation, report.Epoch.Counter, report.SyncedEpoch.Incarnation, report.SyncedEpoch.Counter,
		uint64(report.DeletedBytes), uint64(report.DeletedCount), uint64(report.SurplusDeletedCount), report.JournalDigest,
		uint64(shard.Generation), uint64(shard.InstallID), uint64(shard.FileBytes), uint64(shard.NeedleCount), uint64(shard.NeedleBytes),
		uint64(shard.ExcludedBytes), uint64(shard.ExcludedCount),
	}, true
}

// GetVolume returns VolumeReport.Volume.
func (p *PackedReport) GetVolume() clustermap.VolumeID { return clustermap.VolumeID(p[0]) }

// IsUsual returns the second result of PackReport.
func (p *PackedReport) IsUsual() bool { return p.hasFlag(0) }

func (p *PackedReport) hasFlag(index int) bool { return p[0]>>(packedFlagsShift+index)&1 != 0 }

// Unpack returns a report whose Shards is shards, which must have length 1.
func (p *PackedReport) Unpack(shards []ShardReport) VolumeReport {
	shards[0] = ShardReport{
		ShardCopy: ShardCopy{Generation: clustermap.Generation(p[9]), ShardIndex: int(uint8(p[0] >> packedShardShift)), InstallID: clustermap.InstallID(p[10])},
		FileBytes: int64(p[11]), NeedleCount: int64(p[12]), NeedleBytes: int64(p[13]), ExcludedBytes: int64(p[14]), ExcludedCount: int64(p[15]),
		DirectoryIndex: uint16(p[0] >> packedDirectoryShift), IsVerified: p.hasFlag(2),
	}
	return VolumeReport{
		Volume: p.GetVolume(), Epoch: clustermap.Epoch{Incarnation: p[1], Counter: p[2]}, SyncedEpoch: clustermap.Epoch{Incarnation: p[3], Counter: p[4]},
		DeletedBytes: int64(p[5]), DeletedCount: int64(p[6]), SurplusDeletedCount: int64(p[7]), JournalDigest: p[8],
		HasUploadMark: p.hasFlag(1), IsSurplusUnknown: p.hasFlag(3), IsGarbageUnchecked: p.hasFlag(4), Shards: shards,
	}
}

// PackedReports holds usual reports. Its encoding is the number of fields of a report, and then each field, all as varints.
type PackedReports []PackedReport

// MarshalBinary never fails.
func (reports PackedReports) MarshalBinary() ([]byte, error) {
	const typicalSize = 80
	encoded := append(make([]byte, 0, 1+typicalSize*len(reports)), byte(len(PackedReport{})))
	for index := range reports {
		for _, field := range &reports[index] {
			encoded = binary.AppendUvarint(encoded, field)
		}
	}
	return encoded, nil
}

// UnmarshalBinary accepts up to MaxPageReportCount reports.
func (reports *PackedReports) UnmarshalBinary(encoded []byte) error {
	const fieldCount = len(PackedReport{})
	if len(encoded) == 0 || int(encoded[0]) != fieldCount {
		return errcode.InvalidArgument.Errorf("packed reports start with %x, expected the field count %d", encoded[:min(len(encoded), 1)], fieldCount)
	}
	encoded = encoded[1:]
	*reports = make(PackedReports, 0, min(len(encoded)/fieldCount, MaxPageReportCount))
	for len(encoded) > 0 {
		var packed PackedReport
		for index := range packed {
			field, size := binary.Uvarint(encoded)
			if size <= 0 {
				return errcode.InvalidArgument.Errorf("field %d of packed report %d is not a varint", index, len(*reports))
			}
			packed[index], encoded = field, encoded[size:]
		}
		if !packed.IsUsual() || len(*reports) == MaxPageReportCount {
			return errcode.InvalidArgument.Errorf("packed report %d lacks its first flag, or exceeds the limit of %d", len(*reports), MaxPageReportCount)
		}
		*reports = append(*reports, packed)
	}
	return nil
}
