package backupsync

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

func TestIsCopied(t *testing.T) {
	type volume struct {
		placement clustermap.Placement
		// reports are those of the first 6 members, of which the first has the log.
		reports []lifecycle.Report
	}
	for name, test := range map[string]struct {
		change   func(*volume)
		expected bool
	}{
		"no change":                        {func(*volume) {}, true},
		"too few journals":                 {func(v *volume) { v.reports = v.reports[:5] }, false},
		"another tombstone":                {func(v *volume) { v.reports[5].JournalDigest += 2 }, false},
		"a server without a backup":        {func(v *volume) { v.reports[5].JournalDigest = 0 }, false},
		"a journal that has not caught up": {func(v *volume) { v.reports[5].SyncedEpoch = clustermap.Epoch{} }, false},
		"a former member":                  {func(v *volume) { v.placement.Members[5] = 99 }, false},
		"an upload":                        {func(v *volume) { v.reports[0].Replica.NeedleCount++ }, false},
		"a log that has not caught up":     {func(v *volume) { v.reports[0].Replica.IsCaughtUp = false }, false},
		"another log of the same length":   {func(v *volume) { v.reports[0].Replica.BootID++ }, false},
		"a seal":                           {func(v *volume) { v.placement.Generation = 1 }, false},
	} {
		var v volume
		for slot := range v.placement.Members {
			v.placement.Members[slot] = clustermap.ServerID(slot + 1)
		}
		for _, server := range v.placement.Members[:clustermap.MinIntactJournalCount] {
			v.reports = append(v.reports, lifecycle.Report{Server: server, VolumeReport: protocol.VolumeReport{SyncedEpoch: clustermap.Epoch{Counter: 1}, JournalDigest: 3}})
		}
		v.reports[0].Replica = &protocol.ReplicaReport{IsCaughtUp: true, NeedleCount: 4, BootID: 5}
		test.change(&v)
		assert.Equal(t, test.expected, isCopied(metadata.Version{JournalDigest: 3, LogServer: 1, LogNeedleCount: 4, LogBootID: 5}, &v.placement, v.reports), name)
	}
}
