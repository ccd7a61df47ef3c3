package resolver

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// MaxSourceCount is the most direct sources that a photo has: an owner, a move target and the replicas.
const MaxSourceCount = 2 + clustermap.ReplicaCount

// View selects the peers of a placement. Its lists omit servers whose address is unknown.
type View struct {
	Placement *clustermap.Placement
	Addresses AddressBook
}

// AddressBook resolves server IDs. The address of an unknown ID is empty.
type AddressBook interface {
	GetPeer(id clustermap.ServerID) transport.Peer
}

type serverList []clustermap.Server

func (l serverList) GetPeer(id clustermap.ServerID) transport.Peer {
	for _, server := range l {
		if server.ID == id {
			return transport.Peer{ID: id, Address: server.Address}
		}
	}
	return transport.Peer{ID: id}
}

// NewView returns the view of route.
func NewView(route *clustermap.Route) View { return View{route.Placement, serverList(route.Servers)} }

// GetView returns the cached view of volume. If the volume is unknown, its Placement is nil and its
// lists are empty.
func (c *Cache) GetView(volume clustermap.VolumeID) View { return View{c.GetPlacement(volume), c} }

// AppendSources appends the servers that store the needle key whole and are not in peers yet, in order
// of preference. Of the replicas, only the primary writes through its page cache.
func (v View) AppendSources(peers []transport.Peer, key photoid.Key) []transport.Peer {
	if v.Placement == nil {
		return peers
	}
	if v.Placement.State == clustermap.Sealed {
		peers = v.appendPeer(peers, v.Placement.Members[key.ShardIndex()])
		if v.Placement.MoveTarget != 0 && int(v.Placement.MoveSlot) == key.ShardIndex() {
			peers = v.appendPeer(peers, v.Placement.MoveTarget)
		}
	}
	for _, replica := range v.Placement.Replicas {
		peers = v.appendPeer(peers, replica)
	}
	return peers
}

// ListMembers returns the members in slot order, the move target last.
func (v View) ListMembers() []transport.Peer {
	if v.Placement == nil {
		return nil
	}
	peers := make([]transport.Peer, 0, clustermap.ShardCount+1)
	for _, id := range v.Placement.Holders() {
		peers = v.appendPeer(peers, id)
	}
	return peers
}

// ListReplicas returns the replicas, the primary first.
func (v View) ListReplicas() []transport.Peer {
	peers := make([]transport.Peer, 0, clustermap.ReplicaCount)
	for _, id := range v.Placement.Replicas {
		peers = v.appendPeer(peers, id)
	}
	return peers
}

// RankCoordinators returns the members in rendezvous hash order for key. Readers with different
// placements agree on the order of the members that they have in common.
func (v View) RankCoordinators(key photoid.Key) []transport.Peer {
	computeScore := func(peer transport.Peer) uint64 { return rand.NewPCG(uint64(peer.ID), uint64(key)).Uint64() }
	peers := v.ListMembers()
	slices.SortFunc(peers, func(a, b transport.Peer) int { return cmp.Compare(computeScore(a), computeScore(b)) })
	return peers
}

// AppendCoordinators appends the members that are not in peers yet, in the order of RankCoordinators.
func (v View) AppendCoordinators(peers []transport.Peer, key photoid.Key) []transport.Peer {
	return append(peers, slices.DeleteFunc(v.RankCoordinators(key), func(member transport.Peer) bool { return slices.Contains(peers, member) })...)
}

func (v View) appendPeer(peers []transport.Peer, id clustermap.ServerID) []transport.Peer {
	if peer := v.Addresses.GetPeer(id); peer.Address != "" && !slices.Contains(peers, peer) {
		return append(peers, peer)
	}
	return peers
}
