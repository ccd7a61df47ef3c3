package gossip

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// unjoinedTimeout is the time without a heartbeat after which a server without a cluster has stopped, or has joined one.
	unjoinedTimeout = 3 * protocol.HeartbeatInterval
	// senderTimeout is the time without a heartbeat after which a server of a cluster has stopped, or has found its leader.
	// It exceeds a pass over the addresses of masters that hang.
	senderTimeout = 10 * protocol.HeartbeatInterval
)

// heartbeatPeriod is a series of heartbeats without a gap of senderTimeout.
type heartbeatPeriod struct{ startTime, endTime time.Time }

func (p heartbeatPeriod) hasEnded() bool { return time.Since(p.endTime) > senderTimeout }

// Rendezvous holds, in a master's memory, the addresses of the servers that have called it. Through it,
// servers and readers find each other while the masters have no leader or no state. It is safe for concurrent use.
type Rendezvous struct {
	mutex sync.Mutex
	// addressBooks is by cluster, because a master without state cannot tell which servers are its own.
	addressBooks map[clustermap.ClusterID]*clustermap.Map
	// senders holds, by cluster, the servers of RecordServer. An address book also has those that a caller only knows of.
	senders map[clustermap.ClusterID]map[clustermap.ServerID]bool
	// periods holds the last period of each cluster's senders.
	periods map[clustermap.ClusterID]heartbeatPeriod
	// peerHeartbeatTimes holds, by cluster, the time of the last heartbeat that another master has received.
	peerHeartbeatTimes map[clustermap.ClusterID]time.Time
	// pluralityCluster is the first cluster to have reached the highest count of senders.
	pluralityCluster clustermap.ClusterID
	// unjoinedTimes holds the time of the last heartbeat of each sender without a cluster.
	unjoinedTimes map[clustermap.ServerID]time.Time
}

// NewRendezvous returns a rendezvous that knows no server.
func NewRendezvous() *Rendezvous {
	return &Rendezvous{
		addressBooks:  map[clustermap.ClusterID]*clustermap.Map{},
		senders:       map[clustermap.ClusterID]map[clustermap.ServerID]bool{},
		periods:       map[clustermap.ClusterID]heartbeatPeriod{},
		unjoinedTimes: map[clustermap.ServerID]time.Time{},

		peerHeartbeatTimes: map[clustermap.ClusterID]time.Time{},
	}
}

// RecordServer merges the entry of the sender of a heartbeat, unless it has joined no cluster.
func (r *Rendezvous) RecordServer(cluster clustermap.ClusterID, server clustermap.Server) {
	if cluster != 0 {
		r.getAddressBook(cluster).MergeServers(server)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cluster == 0 {
		r.unjoinedTimes[server.ID] = time.Now()
		return
	}
	delete(r.unjoinedTimes, server.ID)
	if r.senders[cluster] == nil {
		r.senders[cluster] = map[clustermap.ServerID]bool{}
	}
	r.senders[cluster][server.ID] = true
	period := r.periods[cluster]
	if period.hasEnded() {
		period.startTime = time.Now()
	}
	r.periods[cluster] = heartbeatPeriod{period.startTime, time.Now()}
	if len(r.senders[cluster]) > len(r.senders[r.pluralityCluster]) {
		r.pluralityCluster = cluster
	}
}

// GetPluralityCluster returns the cluster of which the most servers have sent a heartbeat, or zero if none has.
func (r *Rendezvous) GetPluralityCluster() clustermap.ClusterID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pluralityCluster
}

// ListSenders returns the servers of cluster that have sent a heartbeat.
func (r *Rendezvous) ListSenders(cluster clustermap.ClusterID) []clustermap.ServerID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.senders[cluster]))
}

// GetHeartbeatDuration returns the length of the last series of heartbeats from the servers of cluster.
func (r *Rendezvous) GetHeartbeatDuration(cluster clustermap.ClusterID) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.periods[cluster].endTime.Sub(r.periods[cluster].startTime)
}

// ResetHeartbeatDuration starts a new series for GetHeartbeatDuration.
func (r *Rendezvous) ResetHeartbeatDuration(cluster clustermap.ClusterID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.periods[cluster] = heartbeatPeriod{time.Now(), time.Now()}
}

// GetHeartbeatAges returns the time since the last heartbeat of each cluster whose servers still call this master.
func (r *Rendezvous) GetHeartbeatAges() map[clustermap.ClusterID]time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ages := map[clustermap.ClusterID]time.Duration{}
	for cluster, period := range r.periods {
		if !period.hasEnded() {
			ages[cluster] = time.Since(period.endTime)
		}
	}
	return ages
}

// MergeHeartbeatAges takes GetHeartbeatAges of another master, whose address may be the only one that the servers of a recovery know.
func (r *Rendezvous) MergeHeartbeatAges(ages map[clustermap.ClusterID]time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cluster, age := range ages {
		if heartbeatTime := time.Now().Add(-age); heartbeatTime.After(r.peerHeartbeatTimes[cluster]) {
			r.peerHeartbeatTimes[cluster] = heartbeatTime
		}
	}
}

// HasOtherClusterSenders reports whether the servers of another cluster than own still call this master, or one of MergeHeartbeatAges.
func (r *Rendezvous) HasOtherClusterSenders(own clustermap.ClusterID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cluster, period := range r.periods {
		if cluster != own && !period.hasEnded() {
			return true
		}
	}
	for cluster, heartbeatTime := range r.peerHeartbeatTimes {
		if cluster != own && time.Since(heartbeatTime) <= senderTimeout {
			return true
		}
	}
	return false
}

// CountUnjoinedServers returns the number of servers that wait to join a cluster.
func (r *Rendezvous) CountUnjoinedServers() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.unjoinedTimes, func(_ clustermap.ServerID, heartbeatTime time.Time) bool {
		return time.Since(heartbeatTime) > unjoinedTimeout
	})
	return len(r.unjoinedTimes)
}

// HasNewClusterServers reports whether the servers that wait to join a cluster suffice for a volume, and outnumber the senders
// of each cluster that still calls.
func (r *Rendezvous) HasNewClusterServers() bool {
	unjoinedCount := r.CountUnjoinedServers()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cluster, senders := range r.senders {
		if len(senders) >= unjoinedCount && !r.periods[cluster].hasEnded() {
			return false
		}
	}
	return unjoinedCount >= clustermap.ShardCount
}

// CompleteServers returns committed with the newer and the further entries of cluster. If cluster is zero,
// it uses GetPluralityCluster, or else the largest address book.
func (r *Rendezvous) CompleteServers(cluster clustermap.ClusterID, committed []clustermap.Server) []clustermap.Server {
	addressBook := r.getAddressBook(cluster)
	addressBook.MergeServers(committed...)
	return addressBook.ListServers()
}

// AddCallingClusters returns servers with the address book of each cluster whose servers still call.
func (r *Rendezvous) AddCallingClusters(servers []clustermap.Server) []clustermap.Server {
	merged := clustermap.NewMap()
	merged.MergeServers(servers...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cluster, addressBook := range r.addressBooks {
		if !r.periods[cluster].hasEnded() {
			merged.MergeServers(addressBook.ListServers()...)
		}
	}
	return merged.ListServers()
}

// HandleExchange implements protocol.ExchangeAddresses.
func (r *Rendezvous) HandleExchange(_ context.Context, call *transport.Call, request *protocol.AddressExchange) (*protocol.AddressExchange, error) {
	if call.GetCluster() == 0 {
		return nil, errcode.InvalidArgument.Errorf("address exchange has no cluster ID")
	}
	return buildResponse(request, r.CompleteServers(call.GetCluster(), request.Servers)), nil
}

func (r *Rendezvous) getAddressBook(cluster clustermap.ClusterID) *clustermap.Map {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if addressBook := r.addressBooks[cmp.Or(cluster, r.pluralityCluster)]; addressBook != nil {
		return addressBook
	}
	selected := clustermap.NewMap()
	if cluster != 0 {
		r.addressBooks[cluster] = selected
		return selected
	}
	for _, addressBook := range r.addressBooks {
		if addressBook.CountServers() > selected.CountServers() {
			selected = addressBook
		}
	}
	return selected
}
