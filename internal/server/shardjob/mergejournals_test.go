package shardjob

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func TestMergeStoresTheTombstonesOfEverySourceOrFails(t *testing.T) {
	for name, changeLast := range map[string]func(*protocol.ExportJournalResponse){
		"all are fenced":     nil,
		"a damaged journal":  func(response *protocol.ExportJournalResponse) { response.IsIntact = false },
		"an outdated member": func(response *protocol.ExportJournalResponse) { response.Report.Epoch = clustermap.Epoch{} },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.placement.Epoch.Counter++
			c.placement.MarksBeforeUpload = true
			var expected []tombstone.Tombstone
			for index, server := range c.servers[:9] {
				expected = append(expected, tombstone.Tombstone{Cookie: uint64(index + 1), RecordSize: 100})
				response := &protocol.ExportJournalResponse{IsIntact: true, Tombstones: tombstone.EncodeList(expected[index:])}
				if response.Report.Epoch = c.placement.Epoch; index == 8 && changeLast != nil {
					changeLast(response)
				}
				protocol.ExportJournal.Handle(server.node.Server, func(context.Context, *transport.Call, *clustermap.Route) (*protocol.ExportJournalResponse, error) {
					return response, nil
				})
			}
			_, err := c.runJob(13, protocol.Job{Kind: protocol.JobMergeJournals, Sources: c.listMembers(0, 9)})
			if changeLast != nil {
				require.ErrorContains(t, err, "is damaged, or lacks epoch")
				return
			}
			require.NoError(t, err)
			require.ElementsMatch(t, expected, *c.journal.replicated.Load())
		})
	}
}
