package registry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// findFault returns why a server that sends heartbeats is unusable. A full disk is no fault.
func (s *Server) findFault() (fault protocol.ServerFault, reason string) {
	isInService := func(directory clustermap.DirectoryReport) bool { return directory.Failure == "" && !directory.IsLog }
	switch {
	case len(s.Directories) > 0 && !slices.ContainsFunc(s.Directories, isInService):
		return protocol.FaultUnwritable, "no data directory is in service: " + s.Directories[0].Failure
	case s.reachability.isUnreachable:
		return protocol.FaultUnreachable, "its peers cannot connect to it: " + s.reachability.failure
	case s.reachability.isIsolated:
		return protocol.FaultIsolated, "it cannot connect to peers that other servers reach"
	}
	return "", ""
}

// updateUsability runs only on a heartbeat of server, so that the failed probes of a dead one do not make it unreachable.
func (r *Registry) updateUsability(server *Server, now time.Time) {
	server.isReporting = true
	switch fault, reason := server.findFault(); {
	case fault == "" && !server.IsLive:
		r.markLive(server, now)
	case fault != "" && (fault != server.Fault || server.DownTime.IsZero()):
		server.IsReplaced = false
		r.markUnusable(server, now, fault, reason)
	}
}

func (r *Registry) markLive(server *Server, now time.Time) {
	r.markChanged(server, server.Fault != "")
	if !server.DownTime.IsZero() {
		fault, _ := server.GetFault()
		r.recordEvent(server, now, "is live", fmt.Sprintf("usable after %s %s", now.Sub(server.DownTime).Round(time.Second), fault))
		liveCount, _ := r.CountServers()
		if holdTime := now.Add(HeartbeatTimeout); (len(r.servers)-liveCount)*massOutageDivisor > len(r.servers) && holdTime.After(r.RepairHoldTime) {
			r.RepairHoldTime = holdTime
		}
	}
	server.IsLive, server.IsReplaced, server.DownTime, server.Fault, server.FaultReason = true, false, time.Time{}, "", ""
}

// markUnusable keeps the DownTime of a server that has another fault already.
func (r *Registry) markUnusable(server *Server, now time.Time, fault protocol.ServerFault, reason string) {
	server.IsLive, server.DownTime, server.Fault, server.FaultReason = false, cmp.Or(server.DownTime, now), fault, reason
	r.forgetLinks(server)
	r.recordEvent(server, now, "is "+string(fault), reason)
}

// GetFault returns why the server has been unusable since DownTime. It returns no fault for a live server,
// and for one whose first inventory is still awaited.
func (s *Server) GetFault() (fault protocol.ServerFault, reason string) {
	if s.DownTime.IsZero() {
		return "", ""
	}
	// A stored server may have only a DownTime.
	if fault = cmp.Or(s.Fault, protocol.FaultDown); fault == protocol.FaultDown && s.UnusableDirectory != "" && !s.IsReplaced {
		return fault, "it cannot start: " + describeStartFailure(s.startFailureReason)
	}
	return fault, cmp.Or(s.FaultReason, "no heartbeat")
}

// FindFailedDirectory describes a data directory that a server with current heartbeats has taken out of service,
// or that has recently failed a start. It returns "" if there is none.
func (r *Registry) FindFailedDirectory() string {
	for _, server := range r.ListServers() {
		// A heartbeat from before the failed start may be recent enough for isReporting.
		hasStartedSince := server.isReporting && server.sequenceTime.After(server.startFailureTime)
		if server.UnusableDirectory != "" && !server.IsReplaced && !hasStartedSince {
			return fmt.Sprintf("a directory of server %s at %s, which cannot start,", server.Entry.ID, server.Entry.Address)
		}
		for _, directory := range server.Directories {
			if server.isReporting && directory.Failure != "" {
				return fmt.Sprintf("directory %q of server %s at %s", directory.Path, server.Entry.ID, server.Entry.Address)
			}
		}
	}
	return r.describeLatestStartFailure()
}
