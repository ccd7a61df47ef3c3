package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func TestOnlyTheFirstDeleteIsReportedAtOnce(t *testing.T) {
	c := newCluster(t)
	server, expected := c.servers[0], []clustermap.VolumeID{testVolume}
	storeDelete := func(key photoid.Key) Actions {
		server.takeActions()
		server.persistUpdate(testVolume, nil, []tombstone.Tombstone{{Key: key, RecordSize: 1000}})
		return server.takeActions()
	}
	require.Equal(t, Actions{ReportVolumes: expected}, storeDelete(1))
	require.Equal(t, Actions{QueueReports: expected}, storeDelete(2))
	require.Zero(t, storeDelete(2))
	c.replaceLastMember()
	require.Equal(t, expected, server.takeActions().ReportVolumes)
}
