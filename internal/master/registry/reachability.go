package registry

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// probeInterval is the mean time between the probes of a server whose verdict is not suspect.
	probeInterval = 5 * time.Second
	// voteInterval is that time while it is suspect. With decisiveMargin, it sets the shortest outage that counts.
	voteInterval = 400 * time.Millisecond
	// decisiveMargin is the lead in witnesses that changes a verdict. In a small cluster, a majority does too.
	decisiveMargin = 8
	// closingMargin is the lead for the verdict that ends a round. Until then its voters are not asked again, so the
	// few peers on a server's own side of a partition cannot end every round, whatever the phases of their heartbeats.
	closingMargin = 3
	// maxVoteCount ends a round in which neither side gets a lead.
	maxVoteCount = 8 * decisiveMargin
	// maxProbesPerHeartbeat lets the witnesses keep up while every verdict is suspect.
	maxProbesPerHeartbeat = 4
	// requiredWitnessCount witnesses get a required probe without a delay. It exceeds the cut links that a member tolerates.
	requiredWitnessCount = clustermap.ParityShardCount + 1
	// maxWitnessIdleTime bounds the time until a server that reaches no peer has a failed probe.
	maxWitnessIdleTime = 4 * probeInterval
	// lateHeartbeatDelay is the time without a heartbeat from which peers are asked whether the server runs.
	lateHeartbeatDelay = protocol.HeartbeatInterval * 3 / 2
)

// reachability is the verdict of the witnesses on one server. A probe result that contradicts the verdict
// starts a round, in which each witness has one vote. So no single witness can change a verdict.
type reachability struct {
	isUnreachable bool
	// failure is that of the last failed probe.
	failure string
	voters  []clustermap.ServerID
	// margin is the number of votes against the verdict, minus those for it. It is 0 outside a round.
	margin int

	// resetTime is the earliest request time of a probe that counts.
	resetTime time.Time
	// reachedTime is the request time of the last successful probe. Probes repeat until it is after requiredTime.
	reachedTime, requiredTime time.Time
	// requestTime is that of the last probe, and dueTime that of the next routine one.
	requestTime, dueTime time.Time
	isQueued             bool
	// askedWitnesses have got a probe since RequireProbes, and get no second one before rotationEndTime. A probe over a
	// cut link hangs and casts no vote, so the phases of the heartbeats could give every probe to that one witness.
	askedWitnesses  []clustermap.ServerID
	rotationEndTime time.Time

	// The other fields describe the server as a witness. assignmentTime is when it last got a probe.
	assignmentTime time.Time
	// failedProbes has at most decisiveMargin probes of distinct live servers since its last successful one.
	failedProbes []failedProbe
	isIsolated   bool
}

type failedProbe struct {
	target     *Server
	reportTime time.Time
}

// resetReachability discards the votes, and keeps only a verdict that is in effect.
func (s *Server) resetReachability(now time.Time) {
	s.reachability = reachability{
		isUnreachable: s.Fault == protocol.FaultUnreachable, isIsolated: s.Fault == protocol.FaultIsolated,
		resetTime: now, requiredTime: now, assignmentTime: now, isQueued: s.reachability.isQueued,
	}
}

// WasReached reports whether a peer has connected to the server after startTime, and no round has a lead against it.
func (s *Server) WasReached(startTime time.Time) bool {
	return s.reachability.margin <= 0 && !s.reachability.reachedTime.Before(startTime)
}

// GetUsabilityVerdict returns the verdict for the response to a heartbeat of the server id.
func (r *Registry) GetUsabilityVerdict(id clustermap.ServerID) protocol.UsabilityVerdict {
	server := r.servers[id]
	verdict := protocol.UsabilityVerdict{IsUnusable: !server.IsLive}
	if r.witnessCount <= 0 {
		liveCount, awaitedCount := r.CountServers()
		verdict.HasNoPeer = liveCount+awaitedCount <= 1
	}
	verdict.AwaitsProbe = !verdict.HasNoPeer && server.reachability.reachedTime.Before(server.reachability.resetTime)
	return verdict
}

// RequireProbes makes the witnesses probe each live server until WasReached(now) is true.
func (r *Registry) RequireProbes(now time.Time) {
	for _, server := range r.servers {
		state := &server.reachability
		state.requiredTime, state.askedWitnesses, state.rotationEndTime = now, nil, now.Add(probeInterval)
	}
}

// queueProbe queues the next probe of server if that is due.
func (r *Registry) queueProbe(server *Server, now time.Time) {
	state := &server.reachability
	if len(state.voters) >= min(r.witnessCount, maxVoteCount) {
		state.voters, state.margin = nil, 0
	}
	isInDoubt := state.margin > 0 || !state.isUnreachable && (!server.WasReached(state.requiredTime) || now.Sub(server.heartbeatTime) > lateHeartbeatDelay)
	if isDue := !now.Before(state.dueTime) || isInDoubt && now.Sub(state.requestTime) >= voteInterval; isDue && !state.isQueued {
		state.isQueued, r.probeQueue = true, append(r.probeQueue, server)
	}
}

// TakeProbes returns the probes for the response to a heartbeat of witness.
func (r *Registry) TakeProbes(witness clustermap.ServerID, now time.Time) (probes []protocol.Probe) {
	addProbe := func(target *Server) {
		probes = append(probes, protocol.Probe{Target: transport.NewPeer(target.Entry), RequestTime: now.Sub(r.startTime)})
	}
	r.probeQueue = slices.DeleteFunc(r.probeQueue, func(target *Server) bool {
		if len(probes) == maxProbesPerHeartbeat || target.Entry.ID == witness || slices.Contains(target.reachability.voters, witness) {
			return false
		}
		state := &target.reachability
		state.isQueued = false
		if now.Before(state.rotationEndTime) {
			if state.isQueued = slices.Contains(state.askedWitnesses, witness); state.isQueued {
				return false
			}
			state.askedWitnesses = append(state.askedWitnesses, witness)
			state.isQueued = len(state.askedWitnesses) < requiredWitnessCount && !target.WasReached(state.requiredTime)
		}
		// The jitter keeps the phases of the heartbeats from selecting the same witness each time.
		state.requestTime, state.dueTime = now, now.Add(probeInterval/2+rand.N(probeInterval))
		addProbe(target)
		return !state.isQueued
	})
	state := &r.servers[witness].reachability
	if len(probes) == 0 && now.Sub(state.assignmentTime) >= state.getMaxIdleTime() {
		// The iteration starts at a random server.
		for id, target := range r.servers {
			if target.IsLive && id != witness {
				addProbe(target)
				break
			}
		}
	}
	if len(probes) > 0 {
		state.assignmentTime = now
	}
	return append(probes, r.takeLinkProbes(r.servers[witness], now)...)
}

// getMaxIdleTime returns the time after which a witness gets a probe that no target needs, to test the witness itself.
func (s *reachability) getMaxIdleTime() time.Duration {
	if s.isIsolated || len(s.failedProbes) > 0 {
		return voteInterval
	}
	return maxWitnessIdleTime
}

func (r *Registry) applyProbeResult(witness *Server, result *protocol.ProbeResult, now time.Time) {
	target, requestTime := r.servers[result.Target.ID], r.startTime.Add(result.RequestTime)
	if target == nil || !target.isReporting || requestTime.Before(target.reachability.resetTime) || requestTime.After(now) {
		return
	}
	if result.IsPooled {
		r.recordLinkResult(witness, target, result, requestTime)
		return
	}
	if result.Failure != "" {
		target.reachability.failure = result.Failure
		r.recordFailedProbe(witness, target, now)
	} else {
		if witness.reachability.isIsolated {
			r.resetLinks(witness)
		}
		witness.reachability.failedProbes, witness.reachability.isIsolated = nil, false
		if requestTime.After(target.reachability.reachedTime) {
			target.reachability.reachedTime = requestTime
		}
		if result.BootID == target.bootID && requestTime.After(target.answerTime) {
			target.answerTime = requestTime
		}
	}
	wasUnreachable := target.reachability.isUnreachable
	if r.recordVote(&target.reachability, witness.Entry.ID, result.Failure != ""); wasUnreachable && !target.reachability.isUnreachable {
		r.resetLinks(target)
	}
}

func (r *Registry) recordVote(state *reachability, witness clustermap.ServerID, isUnreachable bool) {
	if slices.Contains(state.voters, witness) || len(state.voters) == 0 && isUnreachable == state.isUnreachable {
		return
	}
	if state.voters = append(state.voters, witness); isUnreachable == state.isUnreachable {
		state.margin--
	} else {
		state.margin++
	}
	if opposingCount := (len(state.voters) + state.margin) / 2; state.margin >= decisiveMargin || r.isMajority(opposingCount) {
		state.isUnreachable, state.voters, state.margin = !state.isUnreachable, nil, 0
	} else if state.margin <= -closingMargin {
		state.voters, state.margin = nil, 0
	}
}

// isMajority reports whether count is more than one, and more than half of a server's peers.
func (r *Registry) isMajority(count int) bool { return count > max(r.witnessCount/2, 1) }

// recordFailedProbe finds a witness that reaches no peer. A failure counts once another witness has reached its target.
func (r *Registry) recordFailedProbe(witness, target *Server, now time.Time) {
	state := &witness.reachability
	state.failedProbes = slices.DeleteFunc(state.failedProbes, func(probe failedProbe) bool { return !probe.target.IsLive })
	isRepeated := slices.ContainsFunc(state.failedProbes, func(probe failedProbe) bool { return probe.target == target })
	if target.IsLive && !isRepeated && len(state.failedProbes) < decisiveMargin {
		state.failedProbes = append(state.failedProbes, failedProbe{target, now})
	}
	refutedCount := 0
	for _, probe := range state.failedProbes {
		if probe.target.WasReached(probe.reportTime) {
			refutedCount++
		}
	}
	state.isIsolated = state.isIsolated || refutedCount >= decisiveMargin || r.isMajority(refutedCount)
}
