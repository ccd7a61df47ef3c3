package replication

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestRolledBackLogsAreIncompleteOnlyIfNoLogMayBeCurrent(t *testing.T) {
	needles := make([]protocol.NeedleSummary, 1)
	restarted := protocol.ListNeedlesResponse{Needles: needles}
	rolledBack := protocol.ListNeedlesResponse{Needles: needles, IsRolledBack: true}
	// A new log has already copied the needles of its peers.
	created := protocol.ListNeedlesResponse{Needles: needles, IsNew: true}
	for name, testCase := range map[string]struct {
		logs                         []protocol.ListNeedlesResponse
		hasUploadMark, mayLackUpload bool
	}{
		"one rollback":                   {[]protocol.ListNeedlesResponse{rolledBack, restarted, restarted}, true, false},
		"two rollbacks":                  {[]protocol.ListNeedlesResponse{rolledBack, rolledBack, restarted}, true, false},
		"one rollback and a new log":     {[]protocol.ListNeedlesResponse{rolledBack, created, restarted}, true, false},
		"three rollbacks":                {[]protocol.ListNeedlesResponse{rolledBack, rolledBack, rolledBack}, true, true},
		"one rollback and two new logs":  {[]protocol.ListNeedlesResponse{rolledBack, created, created}, true, true},
		"three rollbacks with no upload": {[]protocol.ListNeedlesResponse{rolledBack, rolledBack, rolledBack}, false, false},
		"logs without revisions":         {[]protocol.ListNeedlesResponse{created, created, created}, true, false},
	} {
		var listings []*protocol.ListNeedlesResponse
		for _, listing := range testCase.logs {
			listings = append(listings, &listing)
		}
		assert.Equal(t, testCase.mayLackUpload, mayAllLackAnUpload(listings, testCase.hasUploadMark), name)
	}
}
