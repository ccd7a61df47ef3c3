package registry

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// drawReport fills every field by reflection, so a field that packedReport lacks fails the test.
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
		const volume = 7
		table, expected := newReportTable(), map[clustermap.ServerID]protocol.VolumeReport{}
		for range 50 {
			server := clustermap.ServerID(rapid.IntRange(1, 3*clustermap.ShardCount).Draw(t, "server"))
			if report, found := expected[server]; found {
				require.Equal(t, report, table.removeReport(server, volume, make([]protocol.ShardReport, 1)))
				delete(expected, server)
			} else {
				expected[server] = drawReport(t, volume)
				table.addReport(server, new(expected[server]))
			}
			reports := table.listReports(volume)
			require.Len(t, reports, len(expected))
			for _, report := range reports {
				require.Equal(t, expected[report.Server], report.VolumeReport)
			}
		}
	})
}
