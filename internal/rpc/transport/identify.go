package transport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

// lateAnswerTimeout is the time for which unresponsive endpoints are awaited after the first has answered.
const lateAnswerTimeout = time.Second

// ErrMixedClusters means that a client without a cluster ID has endpoints of several clusters.
var ErrMixedClusters = errcode.Unavailable.Errorf("the endpoints belong to different clusters")

// IdentifyCluster returns the cluster of c if it has one, and otherwise the one that all answering endpoints name,
// or zero if none names one. It fails if they disagree, or if none answers.
func (c *Client) IdentifyCluster(ctx context.Context, endpoints []string) (clustermap.ClusterID, error) {
	endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
	if cluster := c.GetCluster(); cluster != 0 || len(endpoints) < 2 {
		return cluster, nil
	}
	probeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		address string
		cluster clustermap.ClusterID
	}
	addressesByCluster := map[clustermap.ClusterID][]string{}
	var failure error
	for result := range parallel.Stream(endpoints, func(address string) (answer, error) {
		call := probeMethod.newCall(Peer{Address: address}, nil, new(struct{}))
		err := c.executeCall(probeCtx, &call)
		call.replyBody.Release()
		return answer{address, call.replyCluster}, err
	}) {
		if result.Err != nil {
			// A refusal of the credentials says more than a closed port.
			if failure == nil || errcode.Classify(result.Err) == errcode.Unauthorized {
				failure = result.Err
			}
			continue
		}
		if len(addressesByCluster) == 0 {
			defer time.AfterFunc(lateAnswerTimeout, cancel).Stop()
		}
		addressesByCluster[result.Value.cluster] = append(addressesByCluster[result.Value.cluster], result.Value.address)
	}
	cluster, err := requireOneCluster(addressesByCluster)
	if err == nil && (len(addressesByCluster) == 0 || ctx.Err() != nil) {
		return 0, cmp.Or(failure, ctx.Err())
	}
	return cluster, err
}

func requireOneCluster(addressesByCluster map[clustermap.ClusterID][]string) (cluster clustermap.ClusterID, _ error) {
	var groups []string
	for _, cluster = range slices.Sorted(maps.Keys(addressesByCluster)) {
		if cluster != 0 {
			groups = append(groups, fmt.Sprintf("%s to %s", strings.Join(slices.Sorted(slices.Values(addressesByCluster[cluster])), " and "), cluster))
		}
	}
	if len(groups) > 1 {
		return 0, fmt.Errorf("%w (%s); set the cluster ID, or list the nodes of one cluster only", ErrMixedClusters, strings.Join(groups, ", "))
	}
	return cluster, nil
}
