// Package shardoffer tells the members of a volume of its shards on other servers, such as a rebuilt shard whose
// server has not joined, or that of a former member. A reconstruction can then use them without a master.
package shardoffer

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A server repeats its offers, because the members keep them only in memory. Many volumes lengthen the interval.
	minInterval       = time.Second
	intervalPerVolume = 100 * time.Microsecond

	callTimeout            = time.Second
	maxConcurrentCallCount = 32
)

// Shards is implemented by shardstore.Store.
type Shards interface {
	ListVolumes() []clustermap.VolumeID
	FillReport(report *protocol.VolumeReport)
}

// Service sends the offers of one server, and keeps those of the others. It is safe for concurrent use.
type Service struct {
	node   *node.Node
	shards Shards

	mutex sync.RWMutex
	// received holds the latest offers of each sender, by volume. An outdated one costs a failed request for a range.
	received map[clustermap.ServerID]map[clustermap.VolumeID]protocol.ShardOffer
}

// New registers the RPC handler.
func New(n *node.Node, shards Shards) *Service {
	s := &Service{node: n, shards: shards, received: map[clustermap.ServerID]map[clustermap.VolumeID]protocol.ShardOffer{}}
	protocol.OfferShards.Handle(n.Server, s.handleOffers)
	return s
}

// Run sends offers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var previousMembers []clustermap.ServerID
	for interval := minInterval; wait.Sleep(ctx, interval); {
		volumes := s.shards.ListVolumes()
		offers := s.listOffers(volumes)
		members := slices.Collect(maps.Keys(offers))
		// A member without further offers gets one empty list.
		receivers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(members, previousMembers))))
		// The next round repeats a failed call.
		_ = parallel.RunAll(receivers, maxConcurrentCallCount, func(member clustermap.ServerID) error {
			request := &protocol.OfferShardsRequest{Sender: s.node.Self(), Offers: offers[member]}
			_, err := protocol.OfferShards.CallWithTimeout(ctx, callTimeout, s.node.Client, s.node.GetPeer(member), request)
			return err
		})
		previousMembers, interval = members, max(minInterval, time.Duration(len(volumes))*intervalPerVolume)
	}
}

// listOffers returns the offers for each member.
func (s *Service) listOffers(volumes []clustermap.VolumeID) map[clustermap.ServerID][]protocol.ShardOffer {
	offers := map[clustermap.ServerID][]protocol.ShardOffer{}
	for _, volume := range volumes {
		placement := s.node.Map.GetPlacement(volume)
		if placement == nil || placement.HasMember(s.node.ID) {
			continue
		}
		report := protocol.VolumeReport{Volume: volume}
		s.shards.FillReport(&report)
		index := slices.IndexFunc(report.Shards, func(shard protocol.ShardReport) bool {
			return shard.Generation == placement.Generation && !shard.IsCorrupt
		})
		if index < 0 {
			continue
		}
		for _, member := range placement.Holders() {
			offers[member] = append(offers[member], protocol.ShardOffer{Volume: volume, Generation: placement.Generation, ShardIndex: report.Shards[index].ShardIndex})
		}
	}
	return offers
}

func (s *Service) handleOffers(_ context.Context, _ *transport.Call, request *protocol.OfferShardsRequest) (*protocol.Empty, error) {
	offers := make(map[clustermap.VolumeID]protocol.ShardOffer, len(request.Offers))
	for _, offer := range request.Offers {
		if offer.ShardIndex < 0 || offer.ShardIndex >= clustermap.ShardCount {
			return nil, errcode.InvalidArgument.Errorf("shard index is %d, expected 0 to %d", offer.ShardIndex, clustermap.ShardCount-1)
		}
		offers[offer.Volume] = offer
	}
	s.node.Map.MergeServers(request.Sender)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.received[request.Sender.ID] = offers; len(offers) == 0 {
		delete(s.received, request.Sender.ID)
	}
	return &protocol.Empty{}, nil
}

// ListHolders yields the shard index and the server of each offer of placement's generation that is not from a member.
func (s *Service) ListHolders(placement *clustermap.Placement) iter.Seq2[int, clustermap.ServerID] {
	return func(yield func(int, clustermap.ServerID) bool) {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		for sender, offers := range s.received {
			offer, found := offers[placement.Volume]
			if found && offer.Generation == placement.Generation && !placement.HasMember(sender) && !yield(offer.ShardIndex, sender) {
				return
			}
		}
	}
}
