package masterlink

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// mapTransferTimeout allows for a snapshot of the whole map.
	mapTransferTimeout = 10 * time.Second
	watchRetryInterval = 200 * time.Millisecond
	// Placements do not change without a master, so pulls from other servers become rare.
	maxPullInterval = 30 * time.Second
)

// FollowedMap is the part of a maptransfer.Receiver that FollowMap uses.
type FollowedMap interface {
	Cursor() clustermap.Cursor
	ApplyEncodedDelta(encoded []byte) error
	ListServers() []clustermap.Server
	CountServers() int
	CountVolumes() int
}

// FollowMap keeps clusterMap current until ctx ends. It follows any master, and pulls the map from
// other servers while the masters are down or busy, so that a restarted server can route without them.
func (r *Reporter) FollowMap(ctx context.Context, client *transport.Client, clusterMap FollowedMap) {
	var isFollowing atomic.Bool
	var puller sync.WaitGroup
	defer puller.Wait()
	// Each unresponsive master takes seconds to detect, so the pulls after a start do not wait for the watches.
	puller.Go(func() { runPulls(ctx, client, clusterMap, &isFollowing) })
	for ctx.Err() == nil {
		addresses := r.masters.Addresses()
		for _, index := range rand.Perm(len(addresses)) {
			for watchMaster(ctx, client, addresses[index], clusterMap) == nil {
				isFollowing.Store(true)
				wait.Sleep(ctx, r.drawWatchDelay())
			}
		}
		isFollowing.Store(false)
		wait.Sleep(ctx, watchRetryInterval)
	}
}

// runPulls pulls the map from random servers unless isFollowing is set. When all have restarted, each knows
// only its own volumes and a pull about doubles them, so one that adds volumes starts the next at once.
func runPulls(ctx context.Context, client *transport.Client, clusterMap FollowedMap, isFollowing *atomic.Bool) {
	volumesAdded := wait.NewSignal()
	var dueTime time.Time
	pullInterval, volumeCount := watchRetryInterval, 0
	for volumesAdded.Wait(ctx, watchRetryInterval) {
		// A server that knows only itself has nobody to ask yet.
		needsPull := !isFollowing.Load() && clusterMap.CountServers() > 1
		if !needsPull || clusterMap.CountVolumes() > volumeCount {
			dueTime, pullInterval, volumeCount = time.Time{}, watchRetryInterval, clusterMap.CountVolumes()
		}
		if !needsPull || time.Now().Before(dueTime) {
			continue
		}
		dueTime, pullInterval = time.Now().Add(pullInterval), min(pullInterval*5/4, maxPullInterval)
		go func(previousCount int) {
			if pullFromServer(ctx, client, clusterMap); clusterMap.CountVolumes() > previousCount {
				volumesAdded.Notify()
			}
		}(volumeCount)
	}
}

func watchMaster(ctx context.Context, client *transport.Client, address string, clusterMap FollowedMap) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.WatchMapTimeout+mapTransferTimeout)
	defer cancel()
	go cancelWhenIsolated(ctx, cancel, client, address)
	return applyChanges(ctx, client, protocol.WatchMap, transport.Peer{Address: address}, clusterMap)
}

// applyChanges fetches the changes after the cursor of clusterMap from peer.
func applyChanges(ctx context.Context, client *transport.Client, method protocol.MapMethod, peer transport.Peer, clusterMap FollowedMap) error {
	_, body, err := method.CallWithBody(ctx, client, peer, new(clusterMap.Cursor()), transport.Body{})
	if err != nil {
		return err
	}
	defer body.Release()
	return clusterMap.ApplyEncodedDelta(body.Bytes)
}

// cancelWhenIsolated ends a watch on an unresponsive or leaderless master, which looks like one that has no changes.
func cancelWhenIsolated(ctx context.Context, cancel context.CancelFunc, client *transport.Client, address string) {
	defer cancel()
	for wait.Sleep(ctx, protocol.HeartbeatInterval) {
		state, err := protocol.GetMasterState.CallWithTimeout(ctx, protocol.HeartbeatInterval, client, transport.Peer{Address: address}, &protocol.Empty{})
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
	// After a failure, the next pull asks another server.
	_ = applyChanges(ctx, client, protocol.GetMap, transport.NewPeer(server), clusterMap)
}
