package registry

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// drawReport fills every field by reflection, so a field that protocol.PackedReport lacks fails the test.
func drawReport(t *rapid.T, volume clustermap.VolumeID) protocol.VolumeReport {
	report := rapid.Make[protocol.VolumeReport]().Draw(t, "report")
	report.Volume = volume
	if rapid.Bool().Draw(t, "hasOnlyOneShard") {
		shard := rapid.Make[protocol.ShardReport]().Draw(t, "shard")
		shard.ShardIndex = rapid.IntRange(-1, clustermap.ShardCount).Draw(t, "shardIndex")
		report.Shards, report.Replica = []protocol.ShardReport{shard}, nil
	}
	// Random flags would send nearly every report to the overflow.
	if len(report.Shards) == 1 && rapid.Bool().Draw(t, "isUsual") {
		shard := &report.Shards[0]
		report.Discard, report.AcknowledgedGeneration, report.GarbageGeneration, shard.RetainedGenerations = nil, nil, 0, nil
		report.HasUnreadableLog, report.HasDamagedJournal, report.HasStalledFile = false, false, false
		shard.IsIrreplaceable, shard.AwaitsReadBack, shard.IsCorrupt, shard.IsIncomplete = false, false, false, false
	}
	for index, shard := range report.Shards {
		if len(shard.RetainedGenerations) != 1 {
			report.Shards[index].RetainedGenerations = nil
		}
	}
	return report
}

func TestReportTableReturnsEveryReportUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const serverCount, volumeCount = 2 * clustermap.ShardCount, 3
		table := newReportTable()
		table.rows.expectVolumes([]clustermap.VolumeID{0, 2})
		var expected [volumeCount]map[clustermap.ServerID]protocol.VolumeReport
		for volume := range expected {
			expected[volume] = map[clustermap.ServerID]protocol.VolumeReport{}
		}
		for server := range clustermap.ServerID(serverCount) {
			table.addInventory(server)
		}
		for range 50 {
			owner := table.inventories[rapid.IntRange(0, serverCount-1).Draw(t, "server")]
			volume := clustermap.VolumeID(rapid.IntRange(0, volumeCount-1).Draw(t, "volume"))
			table.rows.seekVolume(clustermap.VolumeID(rapid.IntRange(0, volumeCount).Draw(t, "cursor")))
			expectedReport, isExpected := expected[volume][owner.server]
			report, found := owner.removeReport(volume, make([]protocol.ShardReport, 1))
			require.Equal(t, isExpected, found)
			require.Equal(t, expectedReport, report)
			if delete(expected[volume], owner.server); !found {
				expected[volume][owner.server] = drawReport(t, volume)
				owner.appendReport(new(expected[volume][owner.server]))
				owner.addReferences()
			}
			for volume, expectedReports := range expected {
				reports := table.listReports(clustermap.VolumeID(volume), new(ReportBuffer))
				require.Len(t, reports, len(expectedReports))
				require.Equal(t, len(reports) > 0, slices.Contains(slices.Collect(table.rows.yieldVolumes), clustermap.VolumeID(volume)))
				for _, report := range reports {
					require.True(t, reflect.DeepEqual(expectedReports[report.Server], report.VolumeReport))
				}
			}
		}
	})
}
