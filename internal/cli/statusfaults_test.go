package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestStatusNamesFailedDisksCutLinksAndUnknownSizes(t *testing.T) {
	status := &protocol.ClusterStatus{
		Servers: []protocol.ServerStatus{
			{Server: clustermap.Server{ID: 1, Address: "a:1"}, Directories: []clustermap.DirectoryReport{{Path: "/disk0"}, {Path: "/disk1", Failure: "read-only"}}},
			{Server: clustermap.Server{ID: 2, Address: "b:1", Rack: "r"}, CutPeers: []clustermap.ServerID{1, 3}, CutReason: "timeout"},
		},
		VolumeCounts: protocol.VolumeCounts{UnknownSize: 2},
	}
	assert.Regexp(t, `REASON\n/disk1 +0+1 +a:1 +read-only\n$`, formatFailedDirectories(status.ListFailedDirectories(), 5))
	assert.Regexp(t, `b:1 +r +a:1 and 1 more +timeout`, formatCutLinks(status.Servers, 5))
	assert.Contains(t, formatSummary(status), "an unknown number more in 2 volumes")
}
