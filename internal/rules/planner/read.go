package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// A read of unknown size is late only if a photo of largeSizeFactor times the mean size would be.
	largeSizeFactor = 4
	// MaxPlannedSize is the most that a coordinator decodes in one step. It refuses a larger record with its size, unless the
	// request expects it.
	MaxPlannedSize = 2 << 20
	// Up to an estimate of negligibleEstimate, a holder keeps its rank. A popular photo has a higher limit
	// and keeps its order more firmly, because each further holder must make a copy.
	negligibleEstimate        = 2 * time.Millisecond
	negligiblePopularEstimate = 25 * time.Millisecond
)

// PeerState is what a process knows of one peer.
type PeerState struct {
	IsUnresponsive bool
	// HasJustReturned is set briefly after an unresponsive period, until the peers that have returned with this one have replied too.
	HasJustReturned bool
	// Delay is the time until a reply starts, and ByteTime the nanoseconds per byte of its body.
	Delay     time.Duration
	ByteTime  float64
	CallCount int
	Windows   [ClassCount]WindowState
}

// EstimateCompletion returns the time in which the peer would deliver size bytes, behind the calls in flight to it.
func (s *PeerState) EstimateCompletion(size int) time.Duration {
	return (s.Delay + time.Duration(s.ByteTime*float64(size))) * time.Duration(s.CallCount+1)
}

// Peers returns the states of peers. That of the empty address has typical estimates, and the windows of work in this process.
type Peers interface {
	GetState(address string) PeerState
}

// Server is a server and its address. It converts to and from transport.Peer.
type Server struct {
	Address string
	ID      clustermap.ServerID
}

// Method is the way in which a server provides a photo.
type Method uint8

const (
	// Direct asks an owner or a replica for its copy.
	Direct Method = iota
	// Coordinated asks a member to reconstruct the photo, or for its cached copy.
	Coordinated
	// Local reconstructs the photo in this process, and has no server.
	Local
)

// Target identifies one option of a read.
type Target struct {
	Method Method
	Server Server
}

// Read lists the options of one read, which a Plan of kind Reading then chooses from.
type Read struct {
	// Self is the server that this process is, or zero.
	Self                clustermap.ServerID
	IsSealed, IsPopular bool
	// MeanSize is that of recent records. RecordSize is the number of bytes that an attempt would replace, or zero until a reply has told it.
	MeanSize, RecordSize int
	// IsLarge is set if the record exceeds MaxPlannedSize. A coordinator decodes one range of such records at a time.
	IsLarge bool
	// EstimateReconstruction returns the time to reconstruct size bytes, if one source delivers that many in sourceDuration.
	EstimateReconstruction func(sourceDuration time.Duration, size int) time.Duration
	// HasUnsyncedReply is set once a member has failed its read barrier.
	HasUnsyncedReply bool
}

// Survey is the result of Read.SurveyPeers.
type Survey struct {
	Options []Option[Target]
	Load    Load
	// LacksSources is set if too few members respond for a reconstruction. A new route may help.
	LacksSources bool
}

// holder is an option and the state of its peer.
type holder struct {
	Option[Target]
	PeerState
	// A holder that isPostponed follows all others. The lower cost precedes otherwise.
	isPostponed bool
	cost        time.Duration
}

func (r *Read) getPlannedSize() int { return cmp.Or(r.RecordSize, largeSizeFactor*r.MeanSize) }

func (r *Read) getAddress(server Server) string {
	if server.ID == r.Self {
		return ""
	}
	return server.Address
}

// getLateTime returns the wait for a source that a typical reconstruction would end sooner.
func (r *Read) getLateTime(typical *PeerState) time.Duration {
	estimate := typical.EstimateCompletion(r.getPlannedSize())
	return min(GetLateTime(estimate+r.EstimateReconstruction(estimate, r.getPlannedSize())), StallTimeout)
}

// isSlow reports whether a new direct read of the peer would be late from its start. A peer without calls gets one, as a trial.
func (s *PeerState) isSlow(lateTime time.Duration) bool {
	window := s.Windows[DirectCall]
	return window.IsBusy && (window.HasRefused || window.HasLost || window.Wait > lateTime)
}

func (r *Read) newHolder(method Method, server Server, state PeerState, typical *PeerState) holder {
	size := r.getPlannedSize()
	option := Option[Target]{Key: Target{method, server}, Address: r.getAddress(server), Class: DirectCall, Estimate: state.EstimateCompletion(size)}
	requestCount := 1
	if method != Direct {
		option.Estimate += r.EstimateReconstruction(typical.EstimateCompletion(size), size)
		option.Class, requestCount = CoordinatorCall, clustermap.DataShardCount
	}
	// A coordinator of an unsealed volume waits for the replicas that have failed the reader, and cannot replace them.
	if method == Local || r.IsLarge || method == Coordinated && !r.IsSealed {
		option.Class = LongCall
	}
	option.Cost = GetCost(requestCount, cmp.Or(r.RecordSize, r.MeanSize))
	return holder{Option: option, PeerState: state}
}

// CheckFirstSource returns the option of source if nothing speaks against it, so that a healthy read needs no survey.
func (r *Read) CheckFirstSource(peers Peers, source Server) (first Option[Target], isUsable bool) {
	state, typical := peers.GetState(r.getAddress(source)), peers.GetState("")
	if window := state.Windows[DirectCall]; r.IsPopular || state.IsUnresponsive || window.HasFailed || window.HasLost || state.isSlow(r.getLateTime(&typical)) {
		return first, false
	}
	return r.newHolder(Direct, source, state, &typical).Option, true
}

// CheckBacklog refuses a read that would wait for a slot of address and class while the process has openCount other reads.
// A waiting read costs a timer, a goroutine and surveys, so an unbounded backlog takes the CPU that the replies need.
func CheckBacklog(peers Peers, address string, class Class, openCount int) error {
	if openCount > maxQueueLength {
		if state := peers.GetState(address); state.Windows[class].IsFull && !state.IsUnresponsive {
			return ErrBacklog
		}
	}
	return nil
}

// SurveyPeers returns the options of plan in order of preference, without those at unresponsive peers.
// sources store the photo whole, and members are in the photo's hash order.
func (r *Read) SurveyPeers(peers Peers, plan *Plan[Target], sources, members []Server) (survey Survey) {
	typical := peers.GetState("")
	lateTime := r.getLateTime(&typical)
	coordinators := make([]holder, 0, len(members))
	var slowCount, queueingCount, congestedCount, congestedCoordinatorCount int
	hasAskedCoordinator := false
	for _, member := range members {
		state := peers.GetState(r.getAddress(member))
		hasAskedCoordinator = hasAskedCoordinator || plan.CountAttempts(Target{Coordinated, member}) > 0
		if !state.IsUnresponsive {
			coordinators = append(coordinators, r.newHolder(Coordinated, member, state, &typical))
			slowCount += countIf(state.isSlow(lateTime))
			queueingCount += countIf(state.Windows[DirectCall].IsQueueing && !state.Windows[DirectCall].HasFailed)
			congestedCount += countIf(state.Windows[DirectCall].IsCongested)
			congestedCoordinatorCount += countIf(state.Windows[CoordinatorCall].IsCongested)
		}
	}
	survey.LacksSources = len(coordinators) < clustermap.DataShardCount
	// The faulty members and a few that are slow for a moment are no majority. But a second coordinator would wait for the same
	// sources as the first, unless enough of them have no queue.
	spareCount := max(len(coordinators)-clustermap.DataShardCount, 0)
	switch isBusy := 2*queueingCount > len(coordinators) || hasAskedCoordinator && queueingCount > spareCount; {
	// The first coordinator of a read costs what it would if the owner were dead. Only further ones can add to their overload.
	case isBusy && congestedCount > MaxFaultCount, hasAskedCoordinator && congestedCoordinatorCount > MaxFaultCount:
		survey.Load = Overloaded
	case isBusy:
		survey.Load = Busy
	}
	mayBypassSources := r.IsSealed && survey.Load != Overloaded && !survey.LacksSources && slowCount <= spareCount

	holders := make([]holder, 0, len(sources)+len(coordinators)+1)
	for _, source := range sources {
		if state := peers.GetState(r.getAddress(source)); !state.IsUnresponsive {
			next := r.newHolder(Direct, source, state, &typical)
			// Busy members take only the reads that the source would fail.
			window := state.Windows[DirectCall]
			next.isPostponed = mayBypassSources && state.isSlow(lateTime) && (survey.Load == Idle || window.HasRefused || window.Wait > maxDelayLimit)
			next.IsTrial = mayBypassSources && survey.Load == Idle && window.HasLost
			holders = append(holders, next)
		}
	}
	sourceCount := len(holders)
	if r.HasUnsyncedReply && r.IsSealed && !plan.WasRefused() && (hasAskedCoordinator || len(coordinators) == 0) {
		holders = append(holders, r.newHolder(Local, Server{ID: r.Self}, typical, &typical))
	}
	fixedCount := len(holders)
	for _, next := range coordinators {
		window := next.Windows[CoordinatorCall]
		if survey.LacksSources {
			window = next.Windows[LongCall]
		}
		next.isPostponed = window.HasFailed || window.IsCongested || slices.Contains(sources, next.Key.Server)
		// At the end of an outage, the reads that have waited would otherwise all be reconstructed by the first members to reply.
		if !next.HasJustReturned {
			holders = append(holders, next)
		}
	}
	if r.IsPopular && len(plan.history) == 0 && !survey.LacksSources && (sourceCount == 0 || holders[0].CallCount > 0) {
		// Each coordinator caches a copy at its first read. So the more reads queue at the holders, the more of them there are.
		// A source without calls keeps its turn, because its estimate may be outdated.
		rankHolders(holders, r.MeanSize, negligiblePopularEstimate, 1)
	} else {
		rankHolders(holders[:sourceCount], r.getPlannedSize(), negligibleEstimate, clustermap.DataShardCount)
		rankHolders(holders[fixedCount:], r.getPlannedSize(), negligibleEstimate, clustermap.DataShardCount)
	}
	survey.Options = listOptions(holders, len(coordinators), hasAskedCoordinator, plan)
	return survey
}

// listOptions puts the postponed holders last. A holder that needs more members than the responsiveCount of this process
// may still reach them, so it is asked, but outside the windows of other reads. Of those that have just failed such a call,
// a read asks only its sources and one coordinator, once each.
func listOptions(holders []holder, responsiveCount int, hasAskedCoordinator bool, plan *Plan[Target]) []Option[Target] {
	options := make([]Option[Target], 0, len(holders))
	for _, isPostponed := range [...]bool{false, true} {
		for _, next := range holders {
			isDirect := next.Key.Method == Direct
			// A source needs only the read quorum until its contact with the others ends, which its failed calls show.
			mayHaveContact := isDirect && responsiveCount >= clustermap.ReadQuorumSize && !next.Windows[DirectCall].HasFailed && !next.Windows[LongCall].HasFailed
			if responsiveCount < clustermap.QuorumSize && !mayHaveContact {
				if next.Class = LongCall; next.Windows[LongCall].HasFailed && (!isDirect && hasAskedCoordinator || plan.CountAttempts(next.Key) > 0) {
					continue
				}
			}
			if next.isPostponed == isPostponed {
				options = append(options, next.Option)
			}
		}
	}
	return options
}

// rankHolders sorts holders by their estimates for size bytes, each raised by its position divided by positionDivisor.
// Readers thus agree on a holder, and share its cache, unless it is slower than the next ones.
func rankHolders(holders []holder, size int, minEstimate, positionDivisor time.Duration) {
	position := positionDivisor
	for index := range holders {
		holders[index].cost = position * max(holders[index].EstimateCompletion(size), minEstimate)
		position += time.Duration(countIf(!holders[index].isPostponed))
	}
	slices.SortStableFunc(holders, func(a, b holder) int { return cmp.Compare(a.cost, b.cost) })
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
