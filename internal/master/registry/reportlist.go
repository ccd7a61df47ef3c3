package registry

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// reportList holds reports of distinct volumes.
type reportList struct {
	packed []protocol.PackedReport
	// overflow holds the reports that are not usual.
	overflow map[clustermap.VolumeID]protocol.VolumeReport
}

func (l *reportList) appendReport(report *protocol.VolumeReport) {
	packed, isUsual := protocol.PackReport(report)
	if !isUsual {
		if l.overflow == nil {
			l.overflow = map[clustermap.VolumeID]protocol.VolumeReport{}
		}
		l.overflow[report.Volume] = *report
	}
	l.packed = append(l.packed, packed)
}

// appendStoredReport appends the report at index of source, without unpacking a usual one.
func (l *reportList) appendStoredReport(source *reportList, index int) {
	if packed := &source.packed[index]; packed.IsUsual() {
		l.packed = append(l.packed, *packed)
	} else {
		l.appendReport(new(source.overflow[packed.GetVolume()]))
	}
}

// loadReport may use shards, which must have length 1, as the storage of its result.
func (l *reportList) loadReport(index int, shards []protocol.ShardReport) protocol.VolumeReport {
	packed := &l.packed[index]
	if !packed.IsUsual() {
		return l.overflow[packed.GetVolume()]
	}
	return packed.Unpack(shards)
}
