package wholecluster

import (
	"time"

	"github.com/stretchr/testify/require"
)

func init() {
	scenarios["cut-links-outlast-the-leader"] = (*cluster).restartMastersWithCutLinks
}

func (c *cluster) restartMastersWithCutLinks(_, sealed roles) {
	c.blockLinks(sealed.members[:1], sealed.members[1:6])
	time.Sleep(30 * time.Second)
	for range 2 {
		status, err := c.fetchStatus()
		require.NoError(c.t, err)
		require.Equal(c.t, 10, status.CountCutLinks())
		require.Zero(c.t, status.CountServersWithUnknownLinks())
		require.Less(c.t, c.fetchVolumeStatus(sealed.volume).FailureTolerance, 4)
		c.stopNodes(kill, c.masters...)
		c.startNodes(c.masters...)
	}
	c.network.SetPartition(nil)
}
