package masterlink

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// mapTransferTimeout allows for a snapshot of the whole map.
	mapTransferTimeout = 10 * time.Second
	watchRetryInterval = 200 * time.Millisecond
	// Placements do not change without a master, so pulls from other servers become rare.
	maxPullInterval = 30 * time.Second
)

// FollowedMap is the part of a clustermap.Map that FollowMap uses.
type FollowedMap interface {
	Cursor() clustermap.Cursor
	ApplyDelta(*clustermap.Delta)
	ListServers() []clustermap.Server
}

// FollowMap keeps clusterMap current until ctx ends. It follows any master, and pulls the map from
// other servers while the masters are down or busy, so that a restarted server can route without them.
func FollowMap(ctx context.Context, client *transport.Client, masters *leaderclient.Client, clusterMap FollowedMap) {
	var lastPullTime time.Time
	pullInterval := watchRetryInterval
	for ctx.Err() == nil {
		addresses := masters.Addresses()
		for _, index := range rand.Perm(len(addresses)) {
			for watchMaster(ctx, client, addresses[index], clusterMap) == nil {
				pullInterval = watchRetryInterval
			}
		}
		if time.Since(lastPullTime) >= pullInterval {
			lastPullTime, pullInterval = time.Now(), min(pullInterval*5/4, maxPullInterval)
			go pullFromServer(ctx, client, clusterMap)
		}
		wait.Sleep(ctx, watchRetryInterval)
	}
}

func watchMaster(ctx context.Context, client *transport.Client, address string, clusterMap FollowedMap) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.WatchMapTimeout+mapTransferTimeout)
	defer cancel()
	go cancelWhenIsolated(ctx, cancel, client, address)
	delta, _, err := maptransfer.FetchDelta(ctx, client, protocol.WatchMap, transport.Peer{Address: address}, clusterMap.Cursor())
	if err == nil {
		clusterMap.ApplyDelta(delta)
	}
	return err
}

// cancelWhenIsolated ends a watch on a silent or leaderless master, which looks like one that has no changes.
func cancelWhenIsolated(ctx context.Context, cancel context.CancelFunc, client *transport.Client, address string) {
	defer cancel()
	for wait.Sleep(ctx, protocol.HeartbeatInterval) {
		probeCtx, cancelProbe := context.WithTimeout(ctx, protocol.HeartbeatInterval)
		state, err := protocol.GetMasterState.Call(probeCtx, client, transport.Peer{Address: address}, &protocol.Empty{})
		cancelProbe()
		if err != nil || !state.IsCaughtUp || !state.HasLeader {
			return
		}
	}
}

func pullFromServer(ctx context.Context, client *transport.Client, clusterMap FollowedMap) {
	servers := clusterMap.ListServers()
	if len(servers) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, mapTransferTimeout)
	defer cancel()
	server := servers[rand.N(len(servers))]
	delta, _, err := maptransfer.FetchDelta(ctx, client, protocol.GetMap, transport.Peer{Address: server.Address, ID: server.ID}, clusterMap.Cursor())
	if err == nil {
		clusterMap.ApplyDelta(delta)
	}
}
