package registry

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// rotationProbeCount is the number of peers that a server probes in turn per protocol.HeartbeatInterval.
	rotationProbeCount = 2
	// pendingRotationCount bounds the probes in turn that await their result. A probe times out after 2 s.
	pendingRotationCount = 3 * rotationProbeCount
	// linkRetryInterval is the least time between the probes of a suspect link.
	linkRetryInterval = protocol.HeartbeatInterval * 3 / 2
	// minCutDuration keeps a stopped target from causing cut links in the time that it stays live.
	minCutDuration = HeartbeatTimeout
)

// links describes the links from one server to the others. It outlasts a time in which either end is down: a path that loses
// large packets also stops some heartbeats, and is no better when the next small one arrives.
type links struct {
	// suspects holds the targets that the server has found unresponsive, or whose last probe has failed.
	suspects map[clustermap.ServerID]*suspectLink
	// cutPeers is sorted, and is replaced on a change. After a loss of the log, it may name servers that have not registered yet.
	// failure is that of the last probe of any of them.
	cutPeers []clustermap.ServerID
	failure  string
	// isComplete is protocol.LinkVerdict.IsComplete.
	isComplete bool
	// rotationCount is the number of probes in turn since the server's start, and rotationTime when the next ones are due.
	rotationCount uint64
	rotationTime  time.Time
}

// suspectLink holds the request times of the last probe, and of the first failed one or zero.
type suspectLink struct{ requestTime, failureTime time.Time }

func (r *Registry) isLive(id clustermap.ServerID) bool {
	return r.servers[id] != nil && r.servers[id].IsLive
}

// ListCutPeers returns the live servers that a live server cannot call, and the last failure.
func (r *Registry) ListCutPeers(server *Server) (peers []clustermap.ServerID, failure string) {
	for _, id := range server.links.cutPeers {
		if server.IsLive && r.isLive(id) {
			peers, failure = append(peers, id), server.links.failure
		}
	}
	return peers, failure
}

// HasUnknownLinks reports whether a live server may have a cut link that no probe has reached yet.
func (s *Server) HasUnknownLinks() bool { return s.IsLive && !s.links.isComplete }

// GetLinkVerdict returns the value for protocol.HeartbeatResponse.Links.
func (s *Server) GetLinkVerdict() protocol.LinkVerdict {
	if len(s.links.cutPeers) == 0 {
		return protocol.LinkVerdict{IsComplete: s.links.isComplete}
	}
	return protocol.LinkVerdict{CutPeers: s.links.cutPeers, Failure: s.links.failure, IsComplete: s.links.isComplete}
}

// adoptLinkVerdict continues with the verdict of the previous leader. It precedes the first reports of source, which replan its volumes.
func adoptLinkVerdict(source *Server, verdict *protocol.LinkVerdict) {
	source.links = links{suspects: map[clustermap.ServerID]*suspectLink{}, failure: verdict.Failure, isComplete: verdict.IsComplete}
	for _, id := range verdict.CutPeers {
		source.links.suspects[id] = &suspectLink{}
	}
	source.links.cutPeers = slices.Sorted(maps.Keys(source.links.suspects))
}

// suspectLink returns nil unless both servers are live.
func (r *Registry) suspectLink(source *Server, targetID clustermap.ServerID) *suspectLink {
	if target := r.servers[targetID]; target == nil || target == source || !target.IsLive || !source.IsLive {
		return nil
	}
	if source.links.suspects == nil {
		source.links.suspects = map[clustermap.ServerID]*suspectLink{}
	}
	if source.links.suspects[targetID] == nil {
		source.links.suspects[targetID] = &suspectLink{}
	}
	return source.links.suspects[targetID]
}

// takeLinkProbes returns the due probes of the suspect links of source, and of its next links in turn.
func (r *Registry) takeLinkProbes(source *Server, now time.Time) (probes []protocol.Probe) {
	addProbe := func(target *Server) {
		probes = append(probes, protocol.Probe{Target: transport.NewPeer(target.Entry), RequestTime: now.Sub(r.startTime), IsPooled: true})
	}
	if !source.IsLive {
		return nil
	}
	state := &source.links
	// Half of the interval allows for a heartbeat that is slightly early.
	if now.Add(protocol.HeartbeatInterval / 2).After(state.rotationTime) {
		if len(r.rotation) != len(r.servers) {
			r.rotation = slices.Sorted(maps.Keys(r.servers))
		}
		state.rotationTime = slices.MaxFunc([]time.Time{now, state.rotationTime}, time.Time.Compare).Add(protocol.HeartbeatInterval)
		for range rotationProbeCount {
			state.rotationCount++
			target := r.servers[r.rotation[(uint64(source.Entry.ID)+state.rotationCount)%uint64(len(r.rotation))]]
			if target != source && target.IsLive && state.suspects[target.Entry.ID] == nil {
				addProbe(target)
			}
		}
	}
	for id, suspect := range state.suspects {
		if len(probes) < protocol.MaxLinkProbeCount && r.isLive(id) && now.Sub(suspect.requestTime) >= linkRetryInterval {
			suspect.requestTime = now
			addProbe(r.servers[id])
		}
	}
	return probes
}

// recordLinkResult cuts a link whose probes have failed for minCutDuration, and restores it at the first success.
func (r *Registry) recordLinkResult(source, target *Server, result *protocol.ProbeResult, requestTime time.Time) {
	if result.Failure == "" && !result.IsInconclusive {
		r.restoreLink(source, target)
	} else {
		r.recordLinkFailure(source, target, result, requestTime)
	}
	// Every cut link is a suspect, so equal counts mean that no suspect awaits its verdict.
	if state := &source.links; state.rotationCount >= uint64(len(r.servers))+pendingRotationCount && len(state.suspects) == len(state.cutPeers) {
		state.isComplete = true
	}
}

func (r *Registry) recordLinkFailure(source, target *Server, result *protocol.ProbeResult, requestTime time.Time) {
	suspect := r.suspectLink(source, target.Entry.ID)
	switch {
	case suspect == nil || result.IsInconclusive:
	case suspect.failureTime.Before(target.reachability.resetTime):
		suspect.failureTime = requestTime
	case requestTime.Sub(suspect.failureTime) >= minCutDuration:
		source.links.failure = result.Failure
		if index, found := slices.BinarySearch(source.links.cutPeers, target.Entry.ID); !found {
			r.setCutPeers(source, target, slices.Insert(slices.Clone(source.links.cutPeers), index, target.Entry.ID))
		}
	}
}

func (r *Registry) restoreLink(source, target *Server) {
	delete(source.links.suspects, target.Entry.ID)
	if index, found := slices.BinarySearch(source.links.cutPeers, target.Entry.ID); found {
		r.setCutPeers(source, target, slices.Delete(slices.Clone(source.links.cutPeers), index, index+1))
	}
}

// setCutPeers records a change of the link from source to target.
func (r *Registry) setCutPeers(source, target *Server, cutPeers []clustermap.ServerID) {
	source.links.cutPeers = cutPeers
	for volume := range source.ListVolumes() {
		if target.HasReportOf(volume) {
			r.onReportChange(volume)
		}
	}
}

// forgetLinks ends the suspicion of the links from and to a server that is no longer live, unless they are cut. Its fault explains their failures.
func (r *Registry) forgetLinks(server *Server) {
	for _, source := range r.servers {
		maps.DeleteFunc(source.links.suspects, func(target clustermap.ServerID, _ *suspectLink) bool {
			return (source == server || target == server.Entry.ID) && !slices.Contains(source.links.cutPeers, target)
		})
	}
}

// resetLinks ends every cut from and to a server that has restarted, or whose peers have found its network fault ended.
// That fault has probably caused them. The probes find any that remain.
func (r *Registry) resetLinks(server *Server) {
	for _, peer := range r.servers {
		r.restoreLink(peer, server)
		r.restoreLink(server, peer)
	}
}
