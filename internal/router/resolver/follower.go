package resolver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// placementsPerMiss placements of a snapshot cost about as much CPU as one lookup. A reader fetches
	// the whole map when its misses have cost as much. See journal/reader-map.md.
	placementsPerMiss = 64
	// minSnapshotMissCount keeps a short-lived reader of a small cluster from fetching the map.
	minSnapshotMissCount = 8
	minFetchInterval     = time.Second
	fetchTimeout         = 10 * time.Second
	// maxFetchCount bounds the running fetches of a resolver and its clones, which reach their miss counts together.
	maxFetchCount = 4
)

type mapFollower struct {
	// missCount counts the lookups and redirects since the last fetch.
	missCount atomic.Int64
	// cursor is nil until the first snapshot.
	cursor atomic.Pointer[clustermap.Cursor]
	// isBusy is set during a fetch and for minFetchInterval after it.
	isBusy atomic.Bool
}

// FollowMap fetches the map of peer, or its changes, in the background if response shows that this is
// cheaper than further misses. A server has the map stream instead.
func (r *Resolver) FollowMap(peer transport.Peer, response *protocol.ReadResponse) {
	if r.config.Map != nil || !r.follower.shouldFetch(response) || !r.follower.isBusy.CompareAndSwap(false, true) {
		return
	}
	select {
	case r.fetchSlots <- struct{}{}:
		go r.fetchMap(peer)
	default:
		r.follower.isBusy.Store(false) // A later read tries again.
	}
}

func (f *mapFollower) shouldFetch(response *protocol.ReadResponse) bool {
	missCount, cursor := int(f.missCount.Load()), f.cursor.Load()
	if cursor == nil || cursor.Incarnation != response.MapCursor.Incarnation {
		return missCount >= max(minSnapshotMissCount, response.VolumeCount/placementsPerMiss)
	}
	return missCount > 0 && response.MapCursor.Revision > cursor.Revision
}

func (r *Resolver) fetchMap(peer transport.Peer) {
	defer func() { <-r.fetchSlots }()
	defer time.AfterFunc(minFetchInterval, func() { r.follower.isBusy.Store(false) })
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	var since clustermap.Cursor
	if cursor := r.follower.cursor.Load(); cursor != nil {
		since = *cursor
	}
	r.counters.mapFetchCount.Add(1)
	delta, encodedSize, err := maptransfer.FetchDelta(ctx, r.config.Transport, protocol.GetMap, peer, since)
	// After a failure, too, only new misses justify another fetch.
	r.follower.missCount.Store(0)
	if err != nil {
		return
	}
	r.counters.mapBytes.Add(uint64(encodedSize))
	r.Routes.MergeEntries(delta.Servers, delta.Placements...)
	r.follower.cursor.Store(new(delta.Cursor))
}
