package registry

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
)

// IsReporting reports whether the server sends heartbeats and the registry has its whole inventory.
func (s *Server) IsReporting() bool { return s.isReporting }

// RegisterDownServer registers a server that has sent no heartbeat.
func (r *Registry) RegisterDownServer(entry clustermap.Server, now time.Time) {
	r.servers[entry.ID] = &Server{Server: masterstate.Server{Entry: entry}}
	r.markDown(r.servers[entry.ID], now, "no heartbeat since the masters started")
}

// ConfirmReplacements records that the log has every volume of the replaced servers.
func (r *Registry) ConfirmReplacements() {
	for _, server := range r.servers {
		if server.MayHoldUnknownVolumes {
			server.MayHoldUnknownVolumes = false
			r.markChanged(server, true)
		}
	}
}

// DistrustRemovals records that the log is outdated, so that a drained or replaced server may have been in service since.
func (r *Registry) DistrustRemovals() {
	for _, server := range r.servers {
		if (server.IsDraining || server.IsReplaced) && !server.MayHoldUnknownVolumes {
			server.MayHoldUnknownVolumes = true
			r.markChanged(server, true)
		}
	}
}
