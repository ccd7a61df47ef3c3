package saturation

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

// maxFailoverDuration is the documented 750 ms at one coordinator, and a margin for the rounds of the next.
const maxFailoverDuration = time.Second

// measureDeleteAfterLinkFault deletes a volume's photos, 5 s after injectFault has changed the link of their first coordinator.
func measureDeleteAfterLinkFault(t *testing.T, injectFault func(*cluster, *server)) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, clustermap.ShardCount, 1, photoservice.Config{})
		target := c.volumes[1]
		injectFault(c, c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.node.ID == target.placement.Members[0] })])
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		require.NoError(t, errors.Join(c.readers[0].DeleteBatch(t.Context(), target.photos)...))
		duration = time.Since(startTime)
	})
	return duration
}

func TestDeletePassesACoordinatorThatIsCutFromItsPeers(t *testing.T) {
	duration := measureDeleteAfterLinkFault(t, func(c *cluster, coordinator *server) {
		c.network.SetPartition(func(sender, receiver string) bool {
			return sender == coordinator.node.Self().Address && slices.ContainsFunc(c.servers, func(s *server) bool { return s.node.Self().Address == receiver })
		})
	})
	require.LessOrEqual(t, duration, maxFailoverDuration)
}

func TestDeletePassesACoordinatorWhoseLinkCarriesOnlyPolls(t *testing.T) {
	duration := measureDeleteAfterLinkFault(t, func(_ *cluster, coordinator *server) { coordinator.machine.DropLargeSegments(1400) })
	require.LessOrEqual(t, duration, maxFailoverDuration)
}

func TestDeletePassesACoordinatorThatIsPausedRepeatedly(t *testing.T) {
	const minPauseDuration, maxPauseDuration, runDuration = 200 * time.Millisecond, 1500 * time.Millisecond, 100 * time.Microsecond
	var maxDuration time.Duration
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, clustermap.ShardCount, 1, photoservice.Config{})
		target := c.volumes[1]
		coordinator := c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.node.ID == target.placement.Members[0] })]
		go func() {
			for t.Context().Err() == nil {
				pauseDuration := minPauseDuration + time.Duration(c.random.Int64N(int64(maxPauseDuration-minPauseDuration)))
				coordinator.machine.Stall(pauseDuration)
				time.Sleep(pauseDuration + runDuration)
			}
		}()
		for _, id := range target.photos[:3*clustermap.DataShardCount] {
			// The delay of this read raises the silence timeout of the coordinator.
			if photo, err := c.readers[0].Read(t.Context(), target.photos[len(target.photos)-clustermap.DataShardCount]); err == nil {
				photo.Release()
			}
			startTime := time.Now()
			require.NoError(t, c.readers[0].Delete(t.Context(), id))
			maxDuration = max(maxDuration, time.Since(startTime))
		}
	})
	require.LessOrEqual(t, maxDuration, maxFailoverDuration)
}
