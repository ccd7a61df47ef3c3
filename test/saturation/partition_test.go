package saturation

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

// 14 servers are in racks of 4, 4, 3 and 3, with the links 0-1 and 2-3 cut. After a stop in rack 0, its servers
// reach 9 members, too few for a decode. The 6 members in racks 2 and 3 reach 10 shards.
func TestReadPassesCoordinatorsInItsOwnPartition(t *testing.T) {
	// idleTime exceeds the time for which a reader postpones a coordinator without a sync.
	const rackCount, phaseCount, ratePerServer, idleTime = 4, 4, 5, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, clustermap.ShardCount, 2, photoservice.Config{})
		var addresses []string
		for _, s := range c.servers {
			addresses = append(addresses, s.node.Self().Address)
		}
		c.network.SetPartition(func(sender, receiver string) bool {
			senderIndex, receiverIndex := slices.Index(addresses, sender), slices.Index(addresses, receiver)
			return senderIndex >= 0 && receiverIndex >= 0 && senderIndex%rackCount == (receiverIndex%rackCount)^1
		})
		killServer(c.servers[0])
		c.readers = []*router.Router{c.servers[rackCount].service.Reader()}
		for range phaseCount {
			time.Sleep(idleTime)
			result := c.runOpenLoop(ratePerServer, time.Second).waitForResult()
			require.Zero(t, result.missedCount, "last error: %v", result.lastErr)
		}
	})
}
