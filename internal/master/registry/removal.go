package registry

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// IsReporting reports whether the server sends heartbeats and the registry has its whole inventory.
func (s *Server) IsReporting() bool { return s.isReporting }

// RegisterDownServer returns the server of entry, which it registers if that has sent no heartbeat.
func (r *Registry) RegisterDownServer(entry clustermap.Server, now time.Time) *Server {
	if r.servers[entry.ID] == nil {
		state := masterstate.Server{Entry: entry, DownTime: now, Fault: protocol.FaultDown, FaultReason: "no heartbeat since the masters started"}
		r.servers[entry.ID] = &Server{Server: state}
		r.markChanged(r.servers[entry.ID], true)
	}
	return r.servers[entry.ID]
}

// RemoveServer excludes the ID of server from every later placement.
func (r *Registry) RemoveServer(server *Server) {
	if !server.IsRemoved {
		// No operator has asked to take a replaced server out of service, so it may work again if its disks return.
		server.IsRemoved, server.IsDraining, server.IsRenewalRequested = true, true, !server.IsDraining && server.IsReplaced
		r.markChanged(server, true)
	}
}

// SetDraining changes whether a registered server is excluded from new placements. A removed one always is.
func (r *Registry) SetDraining(id clustermap.ServerID, isDraining bool) {
	server := r.servers[id]
	server.IsDraining, server.IsRenewalRequested = isDraining || server.IsRemoved, server.IsRenewalRequested && !isDraining
	r.markChanged(server, true)
}

// ReturnToService lets server take slots again, under a new ID if it is removed.
func (r *Registry) ReturnToService(server *Server) {
	r.SetDraining(server.Entry.ID, false)
	server.IsRenewalRequested = server.IsRemoved
}

// endRenewal marks the removed ID that successor has given up as down, so that its address names only successor.
func (r *Registry) endRenewal(successor clustermap.Server, now time.Time) {
	for _, server := range r.servers {
		if server.IsRenewalRequested && server.IsLive && server.Entry.Address == successor.Address {
			server.IsReplaced, server.IsRenewed, server.IsRenewalRequested = true, true, false
			r.markDown(server, now, "it has taken the new ID "+successor.ID.String())
		}
	}
}
