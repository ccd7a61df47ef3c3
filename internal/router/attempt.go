package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/peerhealth"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// stallFactor times the silence timeout is the least time after which a responsive server is hedged even
	// with an empty budget.
	stallFactor = 3
	// noLeaseStallTimeout replaces that time once a member has reported that it has no lease, because
	// each further member may take most of a second to report the same.
	noLeaseStallTimeout = 100 * time.Millisecond
	// coordinatorDelayFactor lengthens the hedge delay of a coordinator, which hedges its own sources.
	coordinatorDelayFactor = 4
	// maxFaultyMemberCount is the number of members that a read bypasses for being slow, overloaded or
	// without a lease. More than that share one cause, and further attempts would only add load.
	maxFaultyMemberCount = clustermap.ParityShardCount
	// maxLargeHedgeCount bounds the hedges in flight of a photo over protocol.MaxHedgedRecordSize. It reaches every replica.
	maxLargeHedgeCount = clustermap.ReplicaCount - 1
	// negligibleDelay is the reply delay up to which a coordinator keeps its rank.
	negligibleDelay = 2 * time.Millisecond
	// negligibleRepeatDelay replaces it for a repeated read, which is probably a cache hit.
	negligibleRepeatDelay = 100 * time.Millisecond
	// One in sourceSampleInterval reads of a cached photo asks its source in any case, to measure the delay anew.
	sourceSampleInterval = 8
)

type attemptKind uint8

const (
	// directAttempt asks an owner or a replica for its copy.
	directAttempt attemptKind = iota
	// coordinatorAttempt asks a member to reconstruct the photo.
	coordinatorAttempt
	// localAttempt reconstructs the photo in this process.
	localAttempt
)

// localPeer is the peer of a localAttempt.
var localPeer transport.Peer

// attempt identifies one way to get the photo.
type attempt struct {
	kind attemptKind
	peer transport.Peer
	// sourceCount is the number of sources named in a coordinatorAttempt. A coordinator that has
	// redirected the read to another source is therefore asked again.
	sourceCount int
}

func (a attempt) newRequest(id photoid.ID, sources []transport.Peer) *protocol.ReadRequest {
	request := &protocol.ReadRequest{ID: id}
	if a.kind == coordinatorAttempt {
		request.Reconstruct, request.MayDecline, request.KnownSources = true, true, append([]transport.Peer(nil), sources...)
		if len(sources) == 0 {
			request.KnownSources = []transport.Peer{{}} // An empty list would turn redirects off.
		}
	}
	return request
}

// rankCoordinators sorts the members by their reply delay times their position in the photo's hash order.
// Readers thus agree on a coordinator, and share its cache, unless it is much busier than the next ones.
// A reader has few samples of each server in a large cluster, so the half with the higher poll delay ranks last.
func (o readOperation) rankCoordinators(view resolver.View) []transport.Peer {
	members := view.RankCoordinators(o.id.Key)
	if len(members) == 0 {
		return nil
	}
	minDelay := negligibleDelay
	if o.cachedPhotos.hasPhoto(o.id) {
		minDelay = negligibleRepeatDelay
	}
	pollDelays := make([]time.Duration, len(members))
	for index, member := range members {
		pollDelays[index] = o.config.Transport.GetReportedDelay(member.Address)
	}
	medianPollDelay := slices.Sorted(slices.Values(pollDelays))[len(members)/2]
	costs := make(map[clustermap.ServerID]time.Duration, len(members))
	for index, member := range members {
		costs[member.ID] = time.Duration(index+1) * max(o.config.Transport.EstimateDelay(member.Address), minDelay)
		if pollDelays[index] > max(medianPollDelay, minDelay) {
			costs[member.ID] *= clustermap.ShardCount
		}
	}
	slices.SortStableFunc(members, func(a, b transport.Peer) int { return cmp.Compare(costs[a.ID], costs[b.ID]) })
	return members
}

// chooseFirstAttempt returns the first direct source that is not suspect, or else the first such coordinator.
// It also prefers a coordinator that has probably cached the photo to a source with a much higher delay.
func (o readOperation) chooseFirstAttempt(view resolver.View, sources []transport.Peer) (first attempt, found bool) {
	isUsable := func(peer transport.Peer) bool { return !o.prober.IsSuspect(peer.Address) }
	if index := slices.IndexFunc(sources, isUsable); index >= 0 {
		first, found = attempt{kind: directAttempt, peer: sources[index]}, true
	}
	if found && (o.isHeaderOnly || !o.cachedPhotos.hasPhoto(o.id) || rand.N(sourceSampleInterval) == 0) {
		return first, true
	}
	coordinators, estimateDelay := o.rankCoordinators(view), o.config.Transport.EstimateDelay
	index := slices.IndexFunc(coordinators, isUsable)
	if index < 0 || found && estimateDelay(first.peer.Address) <= 2*estimateDelay(coordinators[index].Address)+negligibleRepeatDelay {
		return first, found
	}
	return attempt{kind: coordinatorAttempt, peer: coordinators[index], sourceCount: len(sources)}, true
}

// chooseAttempt returns the best attempt that the round has not made: the direct sources, then the
// coordinators. Without a lease, local reconstruction follows the first coordinator.
func (r *recovery) chooseAttempt(view resolver.View, coordinators []transport.Peer) (next attempt, found bool) {
	for _, source := range r.sources {
		if next = (attempt{kind: directAttempt, peer: source}); r.isCandidate(next) {
			return next, true
		}
	}
	local := attempt{kind: localAttempt, peer: localPeer}
	mayReconstruct := len(r.peersWithoutLease) > 0 && !r.wasOverloaded && view.Placement.State == clustermap.Sealed
	if mayReconstruct && r.round.hasAskedCoordinator && r.isCandidate(local) {
		return local, true
	}
	for _, member := range coordinators {
		if next = (attempt{kind: coordinatorAttempt, peer: member, sourceCount: len(r.sources)}); r.isCandidate(next) {
			return next, true
		}
	}
	return attempt{}, false
}

// chooseSuspectSource returns a direct attempt that ignores the suspect marks, which may all be wrong.
func (r *recovery) chooseSuspectSource() (next attempt, found bool) {
	for _, source := range r.sources {
		if next = (attempt{kind: directAttempt, peer: source}); r.isUntried(next) {
			return next, true
		}
	}
	return attempt{}, false
}

func (r *recovery) isCandidate(next attempt) bool {
	return r.isUntried(next) && !r.prober.IsSuspect(next.peer.Address)
}

func (r *recovery) isUntried(next attempt) bool {
	_, isPending := r.pending[next.peer]
	return !isPending && !r.round.started[next]
}

// mayStart reports whether next is due, and charges the budget for it if it is optional work. isWaiting
// means that a responsive server is working on the read.
func (r *recovery) mayStart(next attempt, isWaiting bool) bool {
	if next.kind == coordinatorAttempt && max(len(r.peersWithoutLease), r.countResponsivePeers(), r.round.overloadCount) > maxFaultyMemberCount {
		return !isWaiting && r.round.overloadCount == 0 && (!r.round.hasAskedCoordinator || r.spendBudget(next))
	}
	// An overloaded owner counts as a slow one, because a reconstruction would multiply the load that it shed.
	isOwnerOverloaded := r.round.overloadCount > 0 && next.kind != directAttempt && !r.round.hasAskedCoordinator
	if !isWaiting && !isOwnerOverloaded || r.isReplacementDue {
		return true
	}
	if r.largeRecordSize > 0 {
		return isWaiting && r.mayHedgeLargePhoto()
	}
	elapsed, minTimeout := time.Since(r.lastStart), stallFactor*r.prober.GetSilenceTimeout()
	if !isWaiting {
		elapsed = time.Since(r.startTime)
	}
	if len(r.peersWithoutLease) > 0 {
		minTimeout = noLeaseStallTimeout
	}
	delay, stallTimeout := r.hedges.GetHedgeDelay(), r.hedges.GetStallTimeout()
	if r.lastAttempt.kind != directAttempt {
		delay, stallTimeout = delay*coordinatorDelayFactor, stallTimeout*coordinatorDelayFactor
	}
	return elapsed >= max(minTimeout, stallTimeout) || elapsed >= delay && r.spendBudget(next)
}

// mayHedgeLargePhoto reports whether every attempt at a responsive peer has stalled and is behind schedule.
// It ignores the budget, which one reconstruction of such a photo would empty.
func (r *recovery) mayHedgeLargePhoto() bool {
	hedgeCount := 0
	for peer, transfer := range r.pending {
		if r.prober.IsSuspect(peer.Address) {
			continue
		}
		factor := time.Duration(coordinatorDelayFactor)
		if slices.Contains(r.sources, peer) {
			factor = 1
		}
		stallTimeout := max(stallFactor*r.prober.GetSilenceTimeout(), factor*r.hedges.GetStallTimeout())
		if time.Since(transfer.StartTime) < stallTimeout || transfer.IsOnSchedule(r.largeRecordSize, float64(factor)) {
			return false
		}
		if transfer.StartTime.After(r.refusalTime) {
			hedgeCount++
		}
	}
	return hedgeCount < maxLargeHedgeCount
}

// countResponsivePeers returns the number of servers that are working on the read and are not suspect.
func (r *recovery) countResponsivePeers() (count int) {
	for peer := range r.pending {
		if peer != localPeer && !r.prober.IsSuspect(peer.Address) {
			count++
		}
	}
	return count
}

// spendBudget charges for a photo of the mean size, because a reader learns the size only with the content.
func (r *recovery) spendBudget(next attempt) bool {
	requestCount := clustermap.DataShardCount
	if next.kind == directAttempt {
		requestCount = 1
	}
	return r.hedges.SpendBudget(requestCount, r.hedges.GetMeanSize())
}

func (r *recovery) recordStart(started attempt, transfer *peerhealth.Transfer) {
	if len(r.pending) > 0 {
		r.hedgeCount.Add(1)
	}
	r.round.started[started] = true
	r.round.hasAskedCoordinator = r.round.hasAskedCoordinator || started.kind == coordinatorAttempt
	r.pending[started.peer] = transfer
	r.lastAttempt, r.lastStart, r.isReplacementDue = started, transfer.StartTime, false
}

func (r *recovery) startAttempt(ctx context.Context, next attempt, view resolver.View, isHedge bool) {
	transfer := &peerhealth.Transfer{StartTime: time.Now()}
	r.recordStart(next, transfer)
	request := next.newRequest(r.id, r.sources)
	request.IsHedge, request.MayDecline = isHedge && r.largeRecordSize == 0, request.MayDecline && !r.wasDeclined
	go func() {
		result := &attemptResult{attempt: next, placement: view.Placement}
		if next.kind == localAttempt {
			result.photo, result.err = r.reconstructPhoto(ctx, view)
		} else {
			result.photo, result.err = r.requestPhoto(ctx, next.peer, request, transfer)
		}
		deliverResult(ctx, r.results, result)
	}()
}
