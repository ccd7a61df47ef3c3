package scheduler

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// maxNamedServerCount bounds the server IDs in one error.
const maxNamedServerCount = 32

// peerSet holds the entries of the address books that servers have reported. After a loss of the log, they are
// the only evidence of servers that share no volume with those.
type peerSet map[clustermap.ServerID]clustermap.Server

func (p peerSet) mergeEntries(entries []clustermap.Server) {
	for _, entry := range entries {
		if entry.Version >= p[entry.ID].Version {
			p[entry.ID] = entry
		}
	}
}

// listAbsentServers returns the servers that may store volumes and do not report, except drained ones, and those
// that were replaced while all volumes were known. Neither counts if it is from a log that has proved outdated.
func (s *Scheduler) listAbsentServers() peerSet {
	absent := maps.Clone(s.peers)
	for _, id := range s.state.ListHolders() {
		absent.mergeEntries([]clustermap.Server{{ID: id}})
	}
	for _, server := range s.registry.ListServers() {
		if absent[server.Entry.ID] = server.Entry; server.IsReporting() || (server.IsDraining || server.IsReplaced) && !server.MayHoldUnknownVolumes {
			delete(absent, server.Entry.ID)
		}
	}
	return absent
}

// confirmVolumes commits that the log has every volume, so that later outages and leaders leave no doubt about it.
// A quorum has persisted each volume that has acknowledged an upload, so fewer absent servers hide none.
func (s *Scheduler) confirmVolumes(current *batch) {
	if s.state.HasAllVolumes() {
		s.registry.ConfirmReplacements()
	}
	// Masters without volumes may still take the ID of another cluster.
	if !s.state.HasAllVolumes() && s.state.Map.CountVolumes() > 0 && len(s.listAbsentServers()) < clustermap.QuorumSize && !s.hasPendingAdoption() {
		current.command.ConfirmedIncarnation = s.state.Incarnation()
	}
}

// CheckVolumeSet fails if the map may lack a volume that has acknowledged an upload.
func (s *Scheduler) CheckVolumeSet() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if absent := slices.Sorted(maps.Keys(s.listAbsentServers())); !s.state.HasAllVolumes() && len(absent) >= clustermap.QuorumSize {
		return fmt.Errorf("%d servers have been absent since the masters started, and may store unknown volumes: start or drain all but %d of them; the first IDs are %v",
			len(absent), clustermap.QuorumSize-1, absent[:min(len(absent), maxNamedServerCount)])
	}
	if !s.IsSettled() || !s.state.HasAllVolumes() || s.hasPendingAdoption() {
		return errors.New("the leader is still collecting the reports of the servers")
	}
	// Servers that do not report here may follow masters that have created further volumes.
	holders := s.state.ListHolders()
	holderCount := len(holders)
	silent := slices.DeleteFunc(holders, func(id clustermap.ServerID) bool {
		server := s.registry.GetServer(id)
		return server != nil && server.IsReporting()
	})
	if len(silent) >= clustermap.QuorumSize && 2*len(silent) >= holderCount {
		return fmt.Errorf("%d of the %d servers that hold slots do not report to the leader, expected fewer than half", len(silent), holderCount)
	}
	return nil
}

// registerAbsentServer lets an operator drain, by its ID, a server that only other servers remember.
func (s *Scheduler) registerAbsentServer(name string) {
	for id, entry := range s.listAbsentServers() {
		if strings.EqualFold(id.String(), strings.TrimSpace(name)) && s.registry.GetServer(id) == nil {
			s.registry.RegisterDownServer(entry, time.Now())
		}
	}
}
