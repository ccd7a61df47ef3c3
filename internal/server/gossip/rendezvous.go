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

// unjoinedTimeout is the time without a heartbeat after which a server without a cluster has stopped, or has joined one.
const unjoinedTimeout = 3 * protocol.HeartbeatInterval

// Rendezvous holds, in a master's memory, the addresses of the servers that have called it. Through it,
// servers and readers find each other while the masters have no leader or no state. It is safe for concurrent use.
type Rendezvous struct {
	mutex sync.Mutex
	// addressBooks is by cluster, because a master without state cannot tell which servers are its own.
	addressBooks map[clustermap.ClusterID]*clustermap.Map
	// senders holds, by cluster, the servers of RecordServer. An address book also has those that a caller only knows of.
	senders map[clustermap.ClusterID]map[clustermap.ServerID]bool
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
		unjoinedTimes: map[clustermap.ServerID]time.Time{},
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

// HasNewClusterServers reports whether the servers that wait to join a cluster suffice for a volume, and outnumber the senders of each cluster.
func (r *Rendezvous) HasNewClusterServers() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.unjoinedTimes, func(_ clustermap.ServerID, heartbeatTime time.Time) bool {
		return time.Since(heartbeatTime) > unjoinedTimeout
	})
	return len(r.unjoinedTimes) >= clustermap.ShardCount && len(r.unjoinedTimes) > len(r.senders[r.pluralityCluster])
}

// CompleteServers returns committed with the newer and the further entries of cluster. If cluster is zero,
// it uses GetPluralityCluster, or else the largest address book.
func (r *Rendezvous) CompleteServers(cluster clustermap.ClusterID, committed []clustermap.Server) []clustermap.Server {
	addressBook := r.getAddressBook(cluster)
	addressBook.MergeServers(committed...)
	return addressBook.ListServers()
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
