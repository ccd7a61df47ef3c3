package reconstruct

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

const (
	// stripeSize bounds the bytes of one range, and so the memory of a reconstruction beside its result.
	stripeSize = planner.MaxPlannedSize
	// A reconstruction requests windowBytes at once, but at least minWindow ranges. More would only queue
	// on its own link, ahead of the server's other traffic.
	windowBytes = 1 << 20
	minWindow   = 3
	// On a link that is faster than 2 Gbit/s it requests the bytes of windowDuration, so that the sources' disks seek together.
	windowDuration = 4 * time.Millisecond
)

// source is one holder of a shard. During a move two sources have the same shardIndex.
type source struct {
	peer       transport.Peer
	shardIndex int
	// isRepetition marks a second request to peer.
	isRepetition bool
}

// getWindow takes the bytes that the distance keeps in flight, which queue nowhere.
func getWindow(rangeSize, bytesInFlight int) int {
	return min(max((windowBytes+bytesInFlight)/max(rangeSize, 1), minWindow), clustermap.DataShardCount)
}

func (r *Reconstructor) chooseWindow(rangeSize int) int {
	rangeCount := int(windowDuration / max(r.estimateTransferTime(rangeSize), 1))
	return max(getWindow(rangeSize, r.config.Planner.Peers.EstimateBytesInFlight()), min(rangeCount, clustermap.DataShardCount))
}

// GetMemorySize returns the bytes that the reconstruction of a record holds.
func GetMemorySize(recordSize int) int64 {
	return int64(recordSize + clustermap.DataShardCount*min(recordSize, stripeSize))
}

// EstimateDuration returns the time to reconstruct size bytes, if one source delivers that many in sourceDuration.
func EstimateDuration(sourceDuration time.Duration, size int) time.Duration {
	return sourceDuration * clustermap.DataShardCount / time.Duration(getWindow(size, 0))
}

// rankSources returns the holders by their estimates for size bytes, with ties in random order. The local one needs no
// transfer, and so is first unless its disk is slow. The needle's own shard is last: its holder has already failed the reader.
func (r *Reconstructor) rankSources(request Request, size int) []planner.Option[source] {
	options := make([]planner.Option[source], 0, clustermap.ShardCount+1)
	addSource := func(shardIndex int, id clustermap.ServerID) {
		peer := request.View.Addresses.GetPeer(id)
		option := planner.Option[source]{Key: source{peer: peer, shardIndex: shardIndex}, Class: planner.DirectCall, Cost: planner.GetCost(1, size)}
		if id != r.config.ServerID {
			option.Address, option.Estimate = peer.Address, r.config.Planner.Peers.EstimateCompletion(peer.Address, size)
		} else {
			option.Estimate = r.config.Planner.Peers.GetState("").Windows[planner.DirectCall].Wait
		}
		if peer.Address != "" {
			options = append(options, option)
		}
	}
	for shardIndex, id := range request.View.Placement.Holders() {
		addSource(shardIndex, id)
	}
	getRank := func(option planner.Option[source]) int {
		if option.Key.shardIndex == request.ID.Key.ShardIndex() {
			return 1
		}
		return 0
	}
	rand.Shuffle(len(options), func(i, j int) { options[i], options[j] = options[j], options[i] })
	slices.SortStableFunc(options, func(a, b planner.Option[source]) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.Estimate, b.Estimate))
	})
	if r.config.ListOtherHolders != nil {
		for shardIndex, id := range r.config.ListOtherHolders(request.View.Placement) {
			addSource(shardIndex, id)
		}
	}
	return options
}

// CheckDuration returns errcode.Overloaded if the 10 fastest sources are not expected to deliver the record of
// request within maxDuration. Optional work thus uses only spare capacity. Zero is no limit.
func (r *Reconstructor) CheckDuration(request Request, maxDuration time.Duration) error {
	if maxDuration == 0 {
		return nil
	}
	size := request.GetSize()
	options := slices.DeleteFunc(r.rankSources(request, size), func(option planner.Option[source]) bool { return r.config.Planner.Peers.IsUnresponsive(option.Address) })
	if len(options) < clustermap.DataShardCount {
		return describeFailure(request, nil)
	}
	if estimate := EstimateDuration(options[clustermap.DataShardCount-1].Estimate, size); estimate > maxDuration {
		return errcode.Overloaded.Errorf("the sources are busy: a reconstruction would take %v, and helps only within %v", estimate, maxDuration)
	}
	return nil
}
