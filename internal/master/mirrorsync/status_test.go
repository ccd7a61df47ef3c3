package mirrorsync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

type page = protocol.ListSiteVolumesResponse

// compareVolumes runs a round without jobs, and reports whether it has a covered time.
func compareVolumes(t *testing.T, c *Coordinator, local, peer page) bool {
	c.attachment, c.jobCount = attachment, maxJobCount
	c.storePeerPage(&peer)
	c.storeLocalPage(&local)
	c.planVolumes(t.Context(), time.Now(), &peer)
	_, isKnown := c.inbound.GetCoveredTime(time.Now())
	return isKnown
}

func newPage(summary protocol.SiteVolume) page { return page{Volumes: []protocol.SiteVolume{summary}} }

func TestVolumeWithoutProofIsNamedAndEndsTheCoveredTime(t *testing.T) {
	for name, change := range map[string]func(*volume){
		"unreadable":                     func(pair *volume) { pair.local.IsUnreadable = true },
		"retired":                        func(pair *volume) { pair.local.State = clustermap.Retired },
		"incomplete":                     func(pair *volume) { pair.local.IsIncomplete = true },
		"unmerged":                       func(pair *volume) { pair.local.MergedAttachment-- },
		"detached by the peer":           func(pair *volume) { pair.peer.Attachment++ },
		"unmerged, and its peer retired": func(pair *volume) { pair.local.MergedAttachment, pair.peer.State = attachment-1, clustermap.Retired },
	} {
		t.Run(name, func(t *testing.T) {
			c, equal, changed := New(Config{}), newSealedPair(), newSealedPair()
			require.True(t, compareVolumes(t, c, newPage(equal.local), newPage(equal.peer)))
			change(changed)
			require.False(t, compareVolumes(t, c, newPage(changed.local), newPage(changed.peer)))
			require.Contains(t, c.inbound.DescribeObstacle(time.Hour), "volume 00000001")
			require.True(t, compareVolumes(t, c, newPage(equal.local), newPage(equal.peer)))
		})
	}
}

func TestNewLeaderHasNoCoveredTimeWhileAnEarlierVolumeIsUnknown(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.peer.State = clustermap.Writable, clustermap.Writable
	for name, first := range map[string]page{
		"missing": newPage(pair.peer), "skipped": {SkippedVolumes: []clustermap.VolumeID{pair.peer.Volume}}, "unknown to the peer's leader": {MayLackVolumes: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := New(Config{})
			require.False(t, compareVolumes(t, c, page{}, first))
			require.False(t, compareVolumes(t, c, newPage(pair.local), newPage(pair.peer)))
			c.recordProgress("", []protocol.MirrorProgress{{Volume: pair.local.Volume, IsKnown: true, Lag: time.Hour}}, startTime)
			require.True(t, compareVolumes(t, c, page{}, page{}))
			require.Equal(t, startTime.Add(-time.Hour), c.coveredTime)
		})
	}
}

func TestNewVolumeOfThePeerKeepsTheCoveredTimeUnlessItIsRestored(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c, created := New(Config{}), newSealedPair().peer
		require.True(t, compareVolumes(t, c, page{}, page{}))
		pollTime := c.pollTime
		created.IsImported = isRestored
		require.Equal(t, !isRestored, compareVolumes(t, c, page{}, newPage(created)))
		require.Equal(t, pollTime, c.coveredTime)
	}
}
