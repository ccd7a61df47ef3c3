package tolerance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestEachFaultOutsideTheVolumesDegradesTheVerdict(t *testing.T) {
	for expectedText, status := range map[string]protocol.ClusterStatus{
		"1 failed disk":               {Servers: []protocol.ServerStatus{{Directories: []clustermap.DirectoryReport{{}, {Failure: "read-only"}}}}},
		"read succeeds on 2 servers":  {Site: &protocol.SiteStatus{UnconfirmedServerCount: 2}},
		"between the sites lags":      {Site: &protocol.SiteStatus{Attachment: 1, Mirror: protocol.MirrorStatus{Inbound: protocol.MirrorLag{IsKnown: true}, Outbound: protocol.MirrorLag{IsKnown: true, LagSeconds: 61}}}},
		"backup is failing":           {Backup: &protocol.BackupStatus{CoveredTime: time.Unix(1, 0), Failure: "not mounted"}},
		"backup covers no known time": {Backup: &protocol.BackupStatus{}, NeedleCount: 1},
		"changes of the last 2m1s":    {Backup: &protocol.BackupStatus{CoveredTime: time.Unix(1, 0), AgeSeconds: 121}},
		"2 cut links":                 {Servers: []protocol.ServerStatus{{CutPeers: []clustermap.ServerID{2, 3}}}},
		"one rack can make 3 volumes": {Racks: protocol.RackStatus{DependentVolumeCount: 3, IsToleranceAttainable: true}},
	} {
		status.Health = protocol.Healthy
		verdict := JudgeCluster(&status)
		assert.Equal(t, protocol.Degraded, verdict.Health)
		assert.Contains(t, verdict.Summary, expectedText)

		status.Health, status.VolumeCounts = protocol.Unreadable, protocol.VolumeCounts{Unreadable: 8, UnreadableEmpty: 7}
		verdict = JudgeCluster(&status)
		assert.Equal(t, "8 volumes cannot be read until servers return. That includes 7 empty volumes.", verdict.Summary)
		assert.Contains(t, verdict.Notes[0], expectedText)
	}
}

func TestUnknownLinksAreNamedAndAreNoFault(t *testing.T) {
	verdict := JudgeCluster(&protocol.ClusterStatus{Health: protocol.Healthy, Servers: []protocol.ServerStatus{{HasUnknownLinks: true}, {}}})
	assert.Equal(t, protocol.Healthy, verdict.Health)
	assert.Equal(t, []string{"The links of 1 server are not all probed yet. The failure tolerance assumes that they work."}, verdict.Notes)
}
