// Package registry holds what the leader learns from heartbeats: the liveness, inventory and traffic
// of the servers. It uses no I/O and no clock.
package registry

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// Server is the leader's view of one server. Its embedded state may be ahead of the committed one.
type Server struct {
	masterstate.Server
	// IsLive is set while the server is usable: it sends heartbeats, the registry has its whole inventory,
	// its peers reach it and it reaches them, and it has a directory in service. It may be full.
	IsLive      bool
	IsReady     bool
	Directories []clustermap.DirectoryReport
	Inventory   InventoryTotals

	// maxFileBytes is the free space of the emptiest directory that is in service.
	maxFileBytes  int64
	heartbeatTime time.Time
	// sequenceTime is when the heartbeat with sequence was applied, and reportTime is lifecycle.ServerState.ReportTime.
	sequenceTime, reportTime time.Time
	// clockOffset is the server's wall clock less the leader's, and less the delay of the last heartbeat. It is zero if unknown.
	clockOffset time.Duration
	// answerTime is a time after which the server has answered a probe under bootID.
	answerTime time.Time
	// startFailureReason is the Reason of that report. A new leader has none until the next one.
	startFailureReason string
	// startFailureTime is when UnusableDirectory was last reported, or when the registry was created.
	startFailureTime time.Time
	// isReporting is set while the server sends heartbeats and the registry has its whole inventory.
	isReporting bool
	// isInventoryRequested is set from the first heartbeat that the registry cannot apply until one that it can.
	isInventoryRequested bool
	reachability         reachability
	links                links
	bootID               clustermap.BootID
	sequence             uint64
	// reports is nil until the registry has had the whole inventory.
	reports  *inventory
	transfer transfer
}

// Changes is what happened to the servers since the last call of Registry.TakeChanges.
type Changes struct {
	// Servers holds the servers whose state changed, with true if the change must be committed.
	Servers map[clustermap.ServerID]bool
	Events  []protocol.Event
}

// Registry is not safe for concurrent use.
type Registry struct {
	Traffic Traffic
	// RegistrationTime is when a server last registered for the first time.
	RegistrationTime time.Time
	// RackChangeTime is when a server last registered or changed its rack.
	RackChangeTime time.Time
	// RepairHoldTime is the value for lifecycle.Environment.
	RepairHoldTime time.Time

	servers               map[clustermap.ServerID]*Server
	reports               *reportTable
	reportBuffer          ReportBuffer
	changes               Changes
	startTime, expiryTime time.Time
	// firstInventoryTime is when the first inventory of any server last made progress.
	firstInventoryTime time.Time
	// latestStartFailure covers a server that fails on a new address, under which no entry matches it.
	latestStartFailure     protocol.StartFailure
	latestStartFailureTime time.Time
	// probeQueue holds the servers whose next probe waits for a witness.
	probeQueue []*Server
	// rotation orders the targets of the routine link probes.
	rotation []clustermap.ServerID
	// witnessCount is the number of peers that can probe a server, as of the last call of ExpireServers.
	witnessCount   int
	onReportChange func(clustermap.VolumeID)
}

// New returns a registry that expects a heartbeat from each committed server that is not known to be
// down. It calls onReportChange for each volume whose reports change.
func New(committed []masterstate.Server, now time.Time, onReportChange func(clustermap.VolumeID)) *Registry {
	r := &Registry{
		Traffic:        Traffic{startTime: now},
		servers:        map[clustermap.ServerID]*Server{},
		reports:        newReportTable(),
		startTime:      now,
		expiryTime:     now,
		onReportChange: onReportChange,
	}
	for _, state := range committed {
		r.servers[state.Entry.ID] = &Server{Server: state, heartbeatTime: now.Add(leaderDiscoveryDelay), startFailureTime: now}
	}
	return r
}

// GetServer returns the server with id, or nil.
func (r *Registry) GetServer(id clustermap.ServerID) *Server { return r.servers[id] }

// ListServers returns every server, sorted by rack and address.
func (r *Registry) ListServers() []*Server {
	return slices.SortedFunc(maps.Values(r.servers), func(a, b *Server) int {
		return cmp.Or(cmp.Compare(a.Entry.Rack, b.Entry.Rack), cmp.Compare(a.Entry.Address, b.Entry.Address), cmp.Compare(a.Entry.ID, b.Entry.ID))
	})
}

// ListUnregistered describes those of ids that never registered, sorted by ID. A placement that was adopted
// from the servers can name one. It counts as down since the registry's last registration.
func (r *Registry) ListUnregistered(ids []clustermap.ServerID) (servers []*Server) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		if r.servers[id] == nil {
			servers = append(servers, &Server{Server: masterstate.Server{Entry: clustermap.Server{ID: id}, DownTime: r.GetServerState(id).DownTime}})
		}
	}
	return servers
}

// GetServerState returns the planner's view of a server, which need not be registered.
func (r *Registry) GetServerState(id clustermap.ServerID) lifecycle.ServerState {
	server := r.servers[id]
	if server == nil {
		return lifecycle.ServerState{DownTime: cmp.Or(r.RegistrationTime, r.startTime), HasUnknownFiles: true}
	}
	state := lifecycle.ServerState{IsLive: server.IsLive, IsDraining: server.IsDraining, IsReplaced: server.IsReplaced, DownTime: server.DownTime, FreeBytes: server.maxFileBytes}
	state.Rack, state.Fault, state.ReportTime = NormalizeRack(server.Entry.Rack), server.Fault, server.reportTime
	state.HasUnknownFiles, state.CutPeers = !server.HasReported(), server.links.cutPeers
	state.DirectoryCount = server.CountShardDirectories()
	state.HasFailedDirectory = slices.ContainsFunc(server.Directories, func(directory clustermap.DirectoryReport) bool { return directory.Failure != "" })
	if state.DownTime.IsZero() {
		state.DownTime = server.heartbeatTime
	}
	return state
}

// TakeChanges returns and clears the accumulated changes.
func (r *Registry) TakeChanges() Changes {
	changes := r.changes
	r.changes = Changes{}
	return changes
}

func (r *Registry) markChanged(server *Server, needsCommit bool) {
	if r.changes.Servers == nil {
		r.changes.Servers = map[clustermap.ServerID]bool{}
	}
	r.changes.Servers[server.Entry.ID] = r.changes.Servers[server.Entry.ID] || needsCommit
}

// recordEvent marks server for a commit, with an event that starts with the server's name.
func (r *Registry) recordEvent(server *Server, now time.Time, message, reason string) {
	r.markChanged(server, true)
	message = "server " + server.Entry.ID.String() + " at " + server.Entry.Address + " " + message
	r.changes.Events = append(r.changes.Events, protocol.Event{Time: now, Kind: "server", Message: message, Reason: reason})
}

// NormalizeRack returns one name for all spellings of a rack. Two spellings that counted as two racks would overstate the tolerance.
func NormalizeRack(name string) string { return strings.ToLower(strings.TrimSpace(name)) }
