package router

import (
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// unsyncedExpiry is the time for which a server that had no lease is the last choice as a coordinator.
const unsyncedExpiry = 2 * readRetryWindow

// unsyncedServers remembers who has replied errcode.NotSynced. A server that is cut off from its peers refuses as fast as
// others answer, so its estimate would not keep each read from paying for that refusal. The zero value is empty.
type unsyncedServers struct {
	// expiryTimes maps a clustermap.ServerID to a time.Time.
	expiryTimes sync.Map
}

func (u *unsyncedServers) addServer(id clustermap.ServerID) {
	u.expiryTimes.Store(id, time.Now().Add(unsyncedExpiry))
}

func (u *unsyncedServers) hasServer(id clustermap.ServerID, now time.Time) bool {
	expiryTime, found := u.expiryTimes.Load(id)
	return found && now.Before(expiryTime.(time.Time))
}

// postponeOptions moves the options at those servers to the end, and keeps the order otherwise.
func (u *unsyncedServers) postponeOptions(options []readOption) {
	now := time.Now()
	getRank := func(option readOption) int {
		if u.hasServer(option.Key.peer.ID, now) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(options, func(a, b readOption) int { return getRank(a) - getRank(b) })
}
