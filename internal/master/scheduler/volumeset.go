package scheduler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// maxNamedServerCount bounds the server IDs in one error.
	maxNamedServerCount = 32
	// masterSetPollTimeout allows for a call that is embedded in the next heartbeat's response.
	masterSetPollTimeout = 2 * protocol.HeartbeatInterval
)

// peerSet holds the entries of the address books that servers have reported, or that a recovery has imported. After a
// loss of the log, they are the only evidence of servers that share no volume with the running ones.
type peerSet map[clustermap.ServerID]clustermap.Server

func newPeerSet(recovery *masterstate.Recovery) peerSet {
	peers := peerSet{}
	if recovery != nil {
		peers.mergeEntries(recovery.Servers)
	}
	return peers
}

func (p peerSet) mergeEntries(entries []clustermap.Server) {
	for _, entry := range entries {
		if entry.Version >= p[entry.ID].Version {
			p[entry.ID] = entry
		}
	}
}

// mergeAddressBook records entries, which may name servers with volumes that the log lacks.
func (s *Scheduler) mergeAddressBook(entries []clustermap.Server) {
	if len(entries) > 0 {
		s.peers.mergeEntries(entries)
		s.startup.hasKnownAllVolumes.Store(false)
	}
}

// listUnmergedServers returns the servers that may store volumes which the log lacks: every known one that is
// not removed, and whose inventory no leader has merged under the current incarnation.
func (s *Scheduler) listUnmergedServers() peerSet {
	unmerged, incarnation := maps.Clone(s.peers), s.state.Incarnation()
	for _, id := range s.state.ListHolders() {
		unmerged.mergeEntries([]clustermap.Server{{ID: id}})
	}
	for _, server := range s.state.ListServers() {
		if unmerged[server.Entry.ID] = server.Entry; server.IsRemoved || server.MergedIncarnation == incarnation {
			delete(unmerged, server.Entry.ID)
		}
	}
	return unmerged
}

// listAbsentServers returns, in order, the unmerged servers that are not live.
func (s *Scheduler) listAbsentServers() []clustermap.ServerID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.listUnmergedServers())), func(id clustermap.ServerID) bool {
		return s.registry.GetServerState(id).IsLive
	})
}

// listUnregisteredServers describes the unmerged servers that only placements and address books name.
func (s *Scheduler) listUnregisteredServers() []*registry.Server {
	unmerged := s.listUnmergedServers()
	servers := s.registry.ListUnregistered(slices.Collect(maps.Keys(unmerged)))
	for _, server := range servers {
		server.Entry = unmerged[server.Entry.ID]
	}
	return servers
}

// recordMergedInventories commits that the log has every volume of the live servers, so that later outages and
// leaders leave no doubt about it.
func (s *Scheduler) recordMergedInventories(current *batch) {
	incarnation := s.state.Incarnation()
	servers := slices.DeleteFunc(s.registry.ListServers(), func(server *registry.Server) bool { return !server.IsLive || server.MergedIncarnation == incarnation })
	if len(servers) == 0 || s.hasPendingAdoption() {
		return
	}
	for _, server := range servers {
		server.MergedIncarnation = incarnation
		current.command.Servers = append(current.command.Servers, server.Server)
	}
}

// hasAllVolumes relies on the upload mark that an upload needs: a quorum of members has persisted its volume, so fewer servers hide none.
func (s *Scheduler) hasAllVolumes() bool {
	return !s.state.AwaitsServerConfirmation() && len(s.listUnmergedServers()) < clustermap.QuorumSize
}

// checkServersAreKnown fails if hasAllVolumes cannot become true without an operator or the return of a server.
func (s *Scheduler) checkServersAreKnown() error {
	if absent := s.listAbsentServers(); len(absent) >= clustermap.QuorumSize {
		return fmt.Errorf("%d servers have been absent since the masters started, and may store unknown volumes: start or drain all but %d of them; the first IDs are %v",
			len(absent), clustermap.QuorumSize-1, absent[:min(len(absent), maxNamedServerCount)])
	}
	if s.state.AwaitsServerConfirmation() {
		return errors.New("the masters were recovered, and may not know every server: once 'bellstore status' names them all, run 'bellstore confirm-servers'")
	}
	return nil
}

// CheckVolumeSet fails if the map may lack a volume that has acknowledged an upload.
func (s *Scheduler) CheckVolumeSet() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkServersAreKnown(); err != nil {
		return err
	}
	if !s.IsSettled() || !s.hasAllVolumes() || s.hasPendingAdoption() {
		return errors.New("the leader is still collecting the reports of the servers")
	}
	// A backup from before the first server is indistinguishable from a new cluster.
	if s.state.Map.CountVolumes() == 0 {
		return errors.New("the masters know no volume yet")
	}
	return s.checkReportingHolders()
}

// checkReportingHolders needs the mutex.
func (s *Scheduler) checkReportingHolders() error {
	holders := s.state.ListHolders()
	holderCount := len(holders)
	unresponsive := slices.DeleteFunc(holders, func(id clustermap.ServerID) bool {
		server := s.registry.GetServer(id)
		return server != nil && server.IsReporting()
	})
	return checkUnresponsiveHolders(len(unresponsive), holderCount)
}

// checkUnresponsiveHolders fails if enough servers are unresponsive to follow other masters, which may have created further volumes.
func checkUnresponsiveHolders(unresponsiveCount, holderCount int) error {
	if unresponsiveCount >= clustermap.QuorumSize && 2*unresponsiveCount >= holderCount {
		return fmt.Errorf("%d of the %d servers that hold slots do not report to the leader, expected fewer than half", unresponsiveCount, holderCount)
	}
	return nil
}

// VerifyVolumeSet is CheckVolumeSet with evidence from after the start of the call. Raft does not depose a leader that
// "master recover" has replaced, and after a pause its heartbeats are of any age. So it asks the servers for their
// master sets, and fails if isSuperseded is true for one.
func (s *Scheduler) VerifyVolumeSet(ctx context.Context, isSuperseded func(protocol.MasterSet) bool) error {
	if err := s.CheckVolumeSet(); err != nil {
		return err
	}
	holders := s.state.ListHolders()
	unresponsiveCount := len(holders)
	for reply := range parallel.Stream(holders, func(server clustermap.ServerID) (*protocol.MasterSetReport, error) {
		// The remaining calls outlast an early result, because a canceled call closes its connection.
		callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), masterSetPollTimeout)
		defer cancel()
		return s.config.Servers.GetMasterSet(callCtx, s.getPeer(server))
	}) {
		if reply.Err != nil {
			continue
		}
		if isSuperseded(reply.Value.MasterSet) {
			return fmt.Errorf("server %s follows the newer masters %v", reply.Item, reply.Value.MasterSet.Addresses)
		}
		if unresponsiveCount--; checkUnresponsiveHolders(unresponsiveCount, len(holders)) == nil {
			break
		}
	}
	return checkUnresponsiveHolders(unresponsiveCount, len(holders))
}

// confirmServers commits an operator's statement that the status names every server.
func (s *Scheduler) confirmServers(current *batch) {
	if recovery := s.state.GetRecovery(); recovery != nil {
		current.command.Recovery = &masterstate.Recovery{Version: recovery.Version, Servers: recovery.Servers, IsConfirmed: true}
	}
}

// registerAbsentServer lets an operator drain a server that only other servers remember, by its ID or its address.
func (s *Scheduler) registerAbsentServer(name string) {
	name = strings.TrimSpace(name)
	for id, entry := range s.listUnmergedServers() {
		if strings.EqualFold(id.String(), name) || name != "" && strings.EqualFold(entry.Address, name) {
			s.registry.RegisterDownServer(entry, time.Now())
		}
	}
}

// registerPredecessors registers the other IDs that the address books have at the address of successor, so that the
// registry marks them as replaced even if the log has lost them.
func (s *Scheduler) registerPredecessors(successor clustermap.Server) {
	for id, entry := range s.peers {
		if id != successor.ID && entry.Address == successor.Address {
			s.registry.RegisterDownServer(entry, time.Now())
		}
	}
}
