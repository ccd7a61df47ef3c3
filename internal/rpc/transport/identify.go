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
)

// lateVoteTimeout is the time for which silent endpoints are awaited after the first has answered.
const lateVoteTimeout = time.Second

type clusterVote struct {
	address string
	cluster clustermap.ClusterID
	err     error
}

// clusterTally lists the endpoints that have named each cluster.
type clusterTally map[clustermap.ClusterID][]string

// IdentifyCluster returns the cluster to which most of the answering endpoints belong, or zero if none has
// joined one. It fails on a tie, if no endpoint answers, or if ctx ends first.
func (c *Client) IdentifyCluster(ctx context.Context, endpoints []string) (clustermap.ClusterID, error) {
	endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
	if cluster := c.GetCluster(); cluster != 0 || len(endpoints) < 2 {
		return cluster, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	votes := make(chan clusterVote, len(endpoints))
	for _, address := range endpoints {
		go func() { votes <- c.requestVote(ctx, address) }()
	}
	tally := clusterTally{}
	var timeout <-chan time.Time
	var failure error
	for range endpoints {
		select {
		case vote := <-votes:
			if vote.err != nil {
				// A refusal of the credentials says more than a closed port.
				if failure == nil || errcode.Classify(vote.err) == errcode.Unauthorized {
					failure = vote.err
				}
				continue
			}
			if tally[vote.cluster] = append(tally[vote.cluster], vote.address); vote.cluster != 0 && 2*len(tally[vote.cluster]) > len(endpoints) {
				return vote.cluster, nil
			}
			if timeout == nil {
				timeout = time.After(lateVoteTimeout)
			}
		case <-timeout:
			return tally.selectCluster()
		}
	}
	if len(tally) == 0 || ctx.Err() != nil {
		return 0, cmp.Or(failure, ctx.Err())
	}
	return tally.selectCluster()
}

func (c *Client) requestVote(ctx context.Context, address string) clusterVote {
	call := outgoingCall{methodID: probeMethod.ID, methodName: probeMethod.Name, peer: Peer{Address: address}, response: new(struct{})}
	err := c.executeCall(ctx, &call)
	call.replyBody.Release()
	return clusterVote{address, call.replyCluster, err}
}

func (t clusterTally) selectCluster() (clustermap.ClusterID, error) {
	delete(t, 0)
	ranked := slices.SortedFunc(maps.Keys(t), func(a, b clustermap.ClusterID) int { return cmp.Or(len(t[b])-len(t[a]), cmp.Compare(a, b)) })
	switch {
	case len(ranked) == 0:
		return 0, nil
	case len(ranked) == 1 || len(t[ranked[0]]) > len(t[ranked[1]]):
		return ranked[0], nil
	}
	var groups []string
	for _, cluster := range ranked {
		groups = append(groups, fmt.Sprintf("%s to %s", strings.Join(t[cluster], " and "), cluster))
	}
	return 0, errcode.Unavailable.Errorf("the endpoints belong to different clusters (%s); list the nodes of one cluster only", strings.Join(groups, ", "))
}
