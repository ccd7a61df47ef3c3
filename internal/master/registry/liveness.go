package registry

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// HeartbeatTimeout is the time without a heartbeat after which a server is down.
	HeartbeatTimeout = 3 * protocol.HeartbeatInterval
	// maxExpiryGap is the most that the time between two calls of ExpireServers counts. It is below the 400 ms of HeartbeatTimeout
	// that remain when a server has found a proxy for its heartbeats.
	maxExpiryGap = protocol.HeartbeatInterval / 4
	// maxHeartbeatDelay replaces HeartbeatTimeout while the server answers its peers. It is then only slow, or is
	// finding another route to the leader.
	maxHeartbeatDelay = 15 * time.Second
	// leaderDiscoveryDelay is the extra time that servers get to find a new leader.
	leaderDiscoveryDelay = protocol.HeartbeatInterval
	// If more than one in massOutageDivisor servers was down when one returns, the others are probably
	// about to return too, as after a partition of the leader.
	massOutageDivisor = 4
)

// ApplyHeartbeat records a heartbeat of this cluster or of a server that has not joined one. A page before the
// last one shows only that the server runs.
func (r *Registry) ApplyHeartbeat(request *protocol.HeartbeatRequest, now time.Time) (needsInventory bool) {
	server := r.servers[request.Server.ID]
	if server == nil {
		server = r.registerServer(request, now)
	}
	isSameBoot := server.bootID == request.BootID
	if isSameBoot && request.Sequence <= server.sequence || server.transfer.isOutdated(request) || server.Supersedes(request.Server) {
		return false
	}
	if request.Server.Version > server.Entry.Version {
		if request.Server.Rack != server.Entry.Rack {
			r.RackChangeTime = now
		}
		r.markChanged(server, true)
		server.Entry = request.Server
	}
	baseSequence := request.GetBaseSequence()
	isDelta := baseSequence != 0
	if request.Cluster == 0 || isDelta && (!isSameBoot || server.sequence < baseSequence) || !server.transfer.acceptsPage(request) {
		// A new leader waits for each inventory, so a server that cannot send one must time out.
		if !server.isInventoryRequested {
			server.heartbeatTime, server.isInventoryRequested = now, true
		}
		return true
	}
	r.Traffic.addReport(&request.Traffic)
	if server.transfer.addPage(request, now) || !request.HasMorePages() {
		server.heartbeatTime = now
		if !server.HasReported() {
			r.firstInventoryTime = now
		}
	}
	if request.HasMorePages() {
		server.IsReady = server.IsReady && isSameBoot
		return false
	}
	server.isInventoryRequested = false
	if !server.HasReported() {
		adoptLinkVerdict(server, &request.Links)
	} else if !isSameBoot {
		r.resetLinks(server)
		server.links = links{}
	}
	if !isSameBoot || !server.isReporting {
		server.resetReachability(now)
	}
	// A heartbeat may be delayed by any time, but it was built after the reply to its base.
	if isDelta && baseSequence == server.sequence {
		server.reportTime = server.sequenceTime
	}
	if server.sequenceTime = now; request.ClockTime != 0 {
		server.clockOffset = time.UnixMilli(request.ClockTime).Sub(now)
	}
	server.bootID, server.sequence, server.IsReady = request.BootID, request.Sequence, request.IsReady
	r.applyDirectories(server, request.Directories, now)
	r.applyReports(server, server.transfer.takeReports(), isDelta)
	for index := range request.ProbeResults {
		r.applyProbeResult(server, &request.ProbeResults[index], now)
	}
	r.updateUsability(server, now)
	for _, peer := range request.UnresponsivePeers {
		r.suspectLink(server, peer)
	}
	return false
}

// Supersedes reports whether s has a later boot than entry, which learns of it from the map stream.
func (s *Server) Supersedes(entry clustermap.Server) bool { return s.Entry.Version > entry.Version }

func (r *Registry) registerServer(request *protocol.HeartbeatRequest, now time.Time) *Server {
	server := &Server{Server: masterstate.Server{Entry: request.Server}}
	r.endRenewal(request.Server, now)
	if request.IsEmpty || request.Cluster == 0 {
		for _, other := range r.servers {
			if other.Entry.Address == request.Server.Address && !other.IsReplaced {
				other.IsReplaced = true
				r.markDown(other, now, fmt.Sprintf("the new server %s has taken its address", request.Server.ID))
			}
		}
	}
	r.servers[request.Server.ID], r.RegistrationTime, r.RackChangeTime = server, now, now
	r.recordEvent(server, now, "has registered", "first heartbeat")
	return server
}

func (r *Registry) applyDirectories(server *Server, directories []clustermap.DirectoryReport, now time.Time) {
	server.maxFileBytes = 0
	for _, directory := range directories {
		if directory.AcceptsShards() {
			server.maxFileBytes = max(server.maxFileBytes, directory.FreeBytes)
		}
		wasInService := func(old clustermap.DirectoryReport) bool { return old.Path == directory.Path && old.Failure == "" }
		if directory.Failure != "" && slices.ContainsFunc(server.Directories, wasInService) {
			r.recordEvent(server, now, fmt.Sprintf("has lost directory %q", directory.Path), directory.Failure)
		}
	}
	server.Directories = directories
}

func (r *Registry) markDown(server *Server, now time.Time, reason string) {
	server.isReporting, server.IsReady = false, false
	r.markUnusable(server, now, protocol.FaultDown, reason)
}

// ExpireServers marks the unresponsive servers as down, and queues the probes that are due. Call it more often than
// maxExpiryGap: a longer gap means that the leader itself was paused, which does not count against the servers.
func (r *Registry) ExpireServers(now time.Time) {
	if gap := now.Sub(r.expiryTime); gap > protocol.HeartbeatInterval {
		r.extendTimeouts(gap, now)
	} else if gap > maxExpiryGap {
		r.extendTimeouts(gap-maxExpiryGap, now) // A leader that is always so slow must still find the failed servers.
	}
	r.expiryTime = now
	reportingCount := 0
	for _, server := range r.servers {
		server.transfer.expirePages(now)
		silence := now.Sub(server.heartbeatTime)
		if server.isInventoryRequested && !server.HasReported() {
			// Its next page may wait behind those of the other servers, which a new leader receives all at once.
			silence = min(silence, now.Sub(r.firstInventoryTime))
		}
		isRunning := silence <= maxHeartbeatDelay && now.Sub(server.answerTime) <= HeartbeatTimeout
		if fault, _ := server.GetFault(); fault != protocol.FaultDown && silence > HeartbeatTimeout && !isRunning {
			format := "no heartbeat for %s"
			if server.isInventoryRequested {
				format = "no inventory for %s: it has stopped, or cannot store the cluster ID"
			}
			r.markDown(server, now, fmt.Sprintf(format, silence.Truncate(time.Second)))
		}
		r.expireStartFailure(server, now)
		if server.isReporting {
			reportingCount++
			r.queueProbe(server, now)
		}
	}
	r.witnessCount = reportingCount - 1
}

// extendTimeouts keeps the pauseDuration before now from counting against the servers.
func (r *Registry) extendTimeouts(pauseDuration time.Duration, now time.Time) {
	extendTime := func(lastTime time.Time) time.Time {
		return lastTime.Add(max(min(pauseDuration, now.Sub(lastTime)), 0))
	}
	for _, server := range r.servers {
		server.heartbeatTime, server.startFailureTime = extendTime(server.heartbeatTime), extendTime(server.startFailureTime)
		server.answerTime = extendTime(server.answerTime)
	}
}

// CountServers returns the numbers of servers that are live, and that are neither live nor down yet.
func (r *Registry) CountServers() (liveCount, awaitedCount int) {
	for _, server := range r.servers {
		if server.IsLive {
			liveCount++
		} else if server.DownTime.IsZero() {
			awaitedCount++
		}
	}
	return liveCount, awaitedCount
}
