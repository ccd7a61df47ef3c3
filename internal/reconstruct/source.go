package reconstruct

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

type sourceState uint8

const (
	sourceUnused sourceState = iota
	sourcePending
	// sourceSlow is pending too, but a spare replaces it.
	sourceSlow
	sourceFinished
)

// source is one holder of a shard. During a move two sources have the same shardIndex.
type source struct {
	peer       transport.Peer
	shardIndex int
	cost       int

	state     sourceState
	startTime time.Time
	// contents and epoch are set once the source has returned its range.
	contents *buffer.Buffer
	epoch    clustermap.Epoch
}

// rankSources returns the holders in order of preference: the local one, the others by load with ties
// in random order, and last the needle's own shard, whose holder has already failed the reader.
func (r *Reconstructor) rankSources(request Request) []*source {
	sources := make([]*source, 0, clustermap.ShardCount+1)
	for shardIndex, id := range request.View.Placement.Holders() {
		holder := &source{peer: request.View.Addresses.GetPeer(id), shardIndex: shardIndex}
		switch {
		case holder.peer.Address == "":
			continue
		case shardIndex == request.ID.Key.ShardIndex():
			holder.cost = math.MaxInt
		case id == r.config.ServerID:
			holder.cost = math.MinInt
		default:
			holder.cost = r.config.Transport.GetLoad(holder.peer.Address)
		}
		sources = append(sources, holder)
	}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.cost, b.cost) })
	return sources
}

// filterRanges returns the received ranges of the accepted sources, one per shard, and their number.
func filterRanges(sources []*source, isAccepted func(*source) bool) (ranges [clustermap.ShardCount][]byte, count int) {
	for _, source := range sources {
		if source.contents != nil && ranges[source.shardIndex] == nil && isAccepted(source) {
			ranges[source.shardIndex] = source.contents.Bytes
			count++
		}
	}
	return ranges, count
}
