package reconstruct

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/peerhealth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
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
	cost       time.Duration

	state sourceState
	peerhealth.Transfer
	// contents is set once the source has returned its range.
	contents *buffer.Buffer
}

// rankSources returns the holders in order of preference: the local one, the others by delay with ties
// in random order, and last the needle's own shard, whose holder has already failed the reader.
func (r *Reconstructor) rankSources(request Request) []*source {
	sources := make([]*source, 0, clustermap.ShardCount+1)
	for shardIndex, id := range request.View.Placement.Holders() {
		holder := &source{peer: request.View.Addresses.GetPeer(id), shardIndex: shardIndex}
		switch {
		case holder.peer.Address == "":
			continue
		case shardIndex == request.ID.Key.ShardIndex():
			holder.cost = math.MaxInt64
		case id == r.config.ServerID:
			holder.cost = math.MinInt64
		default:
			holder.cost = r.config.Transport.EstimateDelay(holder.peer.Address)
		}
		sources = append(sources, holder)
	}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.cost, b.cost) })
	return sources
}
