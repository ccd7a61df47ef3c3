package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// A read of unknown size is late only if a photo of largeSizeFactor times the mean size would be.
	largeSizeFactor = 4
	// Up to an estimate of negligibleEstimate, a coordinator keeps its rank. A popular photo has a higher limit
	// and keeps its order more firmly, because each further holder must make a copy.
	negligibleEstimate        = 2 * time.Millisecond
	negligiblePopularEstimate = 25 * time.Millisecond
)

type targetKind uint8

const (
	// directTarget asks an owner or a replica for its copy.
	directTarget targetKind = iota
	// coordinatorTarget asks a member to reconstruct the photo, or for its cached copy.
	coordinatorTarget
	// localTarget reconstructs the photo in this process, and has no peer.
	localTarget
)

// target identifies one way to get the photo.
type target struct {
	kind targetKind
	peer transport.Peer
}

type readOption = attempt.Option[target]

// newOption takes the size of the record, or zero if it is unknown.
func (o readOperation) newOption(kind targetKind, peer transport.Peer, size int) readOption {
	peers, meanSize := o.planner.Peers, o.getMeanSize()
	option := readOption{Key: target{kind, peer}, Address: peer.Address, IsLastResort: kind == directTarget}
	if kind == localTarget || o.config.ReadLocal != nil && peer.ID == o.config.ServerID {
		option.Address = ""
	}
	plannedSize, requestCount := cmp.Or(size, largeSizeFactor*meanSize), 1
	option.Estimate = peers.EstimateCompletion(option.Address, plannedSize)
	if kind != directTarget {
		option.Estimate += reconstruct.EstimateDuration(peers.EstimateCompletion("", plannedSize), plannedSize)
		requestCount = clustermap.DataShardCount
	}
	option.Cost = attempt.GetCost(requestCount, cmp.Or(size, meanSize))
	return option
}

// rankOptions sorts options by their estimates for size bytes, each raised by its position divided by positionDivisor.
// Readers thus agree on a holder, and share its cache, unless it is slower than the next ones.
func (o readOperation) rankOptions(options []readOption, size int, minEstimate, positionDivisor time.Duration) {
	costs := make(map[target]time.Duration, len(options))
	for index, option := range options {
		costs[option.Key] = (positionDivisor + time.Duration(index)) * max(o.planner.Peers.EstimateCompletion(option.Address, size), minEstimate)
	}
	slices.SortStableFunc(options, func(a, b readOption) int { return cmp.Compare(costs[a.Key], costs[b.Key]) })
}

// listCoordinators returns the members in the photo's hash order, without its sources.
func (o readOperation) listCoordinators(view resolver.View, sources []transport.Peer, size int) []readOption {
	members := view.RankCoordinators(o.id.Key)
	options := make([]readOption, 0, len(members))
	for _, member := range members {
		if !slices.Contains(sources, member) {
			options = append(options, o.newOption(coordinatorTarget, member, size))
		}
	}
	return options
}

// rankCoordinators returns the coordinators in order of preference. The sources come last: they have already failed the read.
func (o readOperation) rankCoordinators(view resolver.View, sources []transport.Peer, size int) []readOption {
	options := o.listCoordinators(view, sources, size)
	o.rankOptions(options, largeSizeFactor*o.getMeanSize(), negligibleEstimate, clustermap.DataShardCount)
	o.unsyncedServers.postponeOptions(options)
	for _, member := range view.ListMembers() {
		if slices.Contains(sources, member) {
			options = append(options, o.newOption(coordinatorTarget, member, size))
		}
	}
	return options
}

// chooseFirstOption returns the first direct source that is not silent, or else the first such coordinator.
// The holders of a popular photo are its sources and then its coordinators, each of which caches a copy at
// its first read. So the more reads queue at its holders, the more of them it has.
func (o readOperation) chooseFirstOption(view resolver.View, sources []transport.Peer) (first readOption, found bool) {
	isPopular := !o.isHeaderOnly && o.popularPhotos.hasPhoto(o.id)
	isSilent := func(option readOption) bool { return o.planner.Peers.IsSilent(option.Address) }
	var options []readOption
	for _, source := range sources {
		if first = o.newOption(directTarget, source, 0); !isPopular && !isSilent(first) {
			return first, true
		}
		options = append(options, first)
	}
	if isPopular {
		options = slices.DeleteFunc(append(options, o.listCoordinators(view, sources, 0)...), isSilent)
		o.rankOptions(options, o.getMeanSize(), negligiblePopularEstimate, 1)
	} else {
		options = slices.DeleteFunc(o.rankCoordinators(view, sources, 0), isSilent)
	}
	if len(options) == 0 {
		return first, false
	}
	return options[0], true
}
