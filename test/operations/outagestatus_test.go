package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// waitForDashboardStatus returns the first status of master that matches.
func waitForDashboardStatus(cluster *harness.Cluster, master *localcluster.Node, matches func(*protocol.ClusterStatus) bool) (status *protocol.ClusterStatus) {
	cluster.T.Helper()
	cluster.WaitUntil(func() error {
		status = &protocol.ClusterStatus{}
		code, body, err := cluster.SendRequest(master, http.MethodGet, "/dashboard/api/status", nil)
		if err != nil || code != http.StatusOK || json.Unmarshal(body, status) != nil || !matches(status) {
			return fmt.Errorf("status %d, error %q, photo count %d, samples %+v", code, fmt.Sprint(err), status.PhotoCount, status.Samples)
		}
		return nil
	})
	return status
}

func requireVerdict(cluster *harness.Cluster, photoID fmt.Stringer, expected string) {
	cluster.T.Helper()
	_, body, err := cluster.SendRequest(cluster.Masters()[0], http.MethodPost, "/dashboard/api/placement", []byte(photoID.String()))
	require.NoError(cluster.T, err)
	require.Contains(cluster.T, string(body), `"verdict":"`+expected+`"`)
}

func TestStatusCountsLivePhotosAndASharedDiskOnce(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{KeyFile: generateKeyFile(t)}, 100)
	cluster.DeletePhotos(photos[:7]...)
	cluster.DeletePhotos(cluster.UploadPhotos(10)[:3]...)
	status := waitForDashboardStatus(cluster, cluster.Masters()[0], func(status *protocol.ClusterStatus) bool { return status.PhotoCount == 100 })
	assert.Equal(t, status.Servers[0].Directories[0].CapacityBytes, status.CapacityBytes)

	mistypedID, err := photoid.Parse(photos[99].ID.String())
	require.NoError(t, err)
	mistypedID.Cookie++
	requireVerdict(cluster, photos[99].ID, "readable")
	requireVerdict(cluster, mistypedID, "unknown_id")
	requireVerdict(cluster, photos[0].ID, "deleted")
	cluster.RunCommand("compact", "--all", "--wait")
	requireVerdict(cluster, photos[0].ID, "deleted")
	assert.Contains(t, cluster.RunCommand("status"), " 100 live photos")
}

func TestOutageShowsInSamplesThatSurviveAChangeOfLeader(t *testing.T) {
	// A spare server could heal the volume before the leader has noticed the fifth failure, because an empty shard needs no source.
	cluster, photos := harness.StartSealed(t, localcluster.Config{ServerCount: clustermap.ShardCount}, 20)
	photo, members, leader := photos[0], cluster.ListMembers(photos[0]), findLeader(cluster)
	// With a read quorum, a cached reconstruction would still be served.
	failed := members[:clustermap.ShardCount-clustermap.ReadQuorumSize+1]
	survivors := cluster.ListServersExcept(failed...)
	waitForSample := func(master *localcluster.Node, matches func(protocol.TrafficSample) bool) protocol.TrafficSample {
		samples := waitForDashboardStatus(cluster, master, func(status *protocol.ClusterStatus) bool { return slices.ContainsFunc(status.Samples, matches) }).Samples
		return samples[slices.IndexFunc(samples, matches)]
	}

	const readCount = 50
	cluster.Apply(cluster.Kill, members[0])
	for range readCount {
		require.NoError(t, cluster.CheckHTTPRead(survivors[0], photo))
	}
	running := cluster.ListServersExcept(members[0])
	assert.Positive(t, cluster.SumCounter("bellstore_reconstruction_cache_hits_total", running...))
	assert.Greater(t, cluster.SumCounter("bellstore_degraded_replies_total", running...), float64(readCount/2))
	degradedSample := waitForSample(leader, func(sample protocol.TrafficSample) bool { return sample.DegradedReadsPerSecond > 0 })
	assert.Zero(t, degradedSample.FailedHTTPReadsPerSecond)

	cluster.KillNodes(failed[1:]...)
	cluster.WaitUntil(func() error {
		if code, _, err := cluster.SendRequest(survivors[0], http.MethodGet, photo.Path(), nil); code != http.StatusServiceUnavailable {
			return fmt.Errorf("status %d and error %q, expected 503", code, fmt.Sprint(err))
		}
		return nil
	})
	failedSample := waitForSample(leader, func(sample protocol.TrafficSample) bool { return sample.FailedHTTPReadsPerSecond > 0 })
	assert.Positive(t, failedSample.FailedHTTPMeanMilliseconds)
	waitForSample(leader, func(sample protocol.TrafficSample) bool { return sample.FailedAttemptsPerSecond > 0 })
	_, metrics, err := cluster.SendRequest(survivors[0], http.MethodGet, "/metrics", nil)
	require.NoError(t, err)
	assert.Contains(t, string(metrics), "\nbellstore_failed_read_duration_seconds_count{kind=\"http\"} 1\n")
	requireVerdict(cluster, photo.ID, "unreadable")
	output, _ := cluster.TryCommand("status") // The exit status is 4.
	assert.Regexp(t, `Do not erase .*\nBRING BACK FIRST .*\n127\.`, output)

	// The followers have had one sampling interval to copy failedSample.
	waitForSample(leader, func(sample protocol.TrafficSample) bool { return sample.Time.After(failedSample.Time) })
	cluster.Apply(cluster.Kill, leader)
	follower := cluster.Masters()[slices.IndexFunc(cluster.Masters(), func(master *localcluster.Node) bool { return master != leader })]
	waitForSample(follower, func(sample protocol.TrafficSample) bool {
		return sample.Time.Equal(failedSample.Time) && sample.FailedHTTPReadsPerSecond == failedSample.FailedHTTPReadsPerSecond
	})
}
