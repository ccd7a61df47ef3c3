package tolerance

import (
	"iter"
	"math/bits"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// maxServerCount is the width of a serverSet.
const maxServerCount = 32

// serverSet has one bit for each index of Volume.Servers.
type serverSet uint32

func (s serverSet) countServers() int  { return bits.OnesCount32(uint32(s)) }
func (s serverSet) getFirstIndex() int { return bits.TrailingZeros32(uint32(s)) }

func (s serverSet) iterateIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(s.getFirstIndex()); s &= s - 1 {
		}
	}
}

// model is a Volume as bit sets. Each method takes the set of the servers that have not failed.
type model struct {
	*Volume
	all, serving, shards, journals, logs serverSet
	// sharedSlot holds the two holders of one slot, or is empty.
	sharedSlot  serverSet
	hasCutLinks bool
	// cutTargets[i] holds the servers that server i cannot call, and cutSources[i] those that cannot call it.
	cutTargets, cutSources [maxServerCount]serverSet
}

func newModel(volume *Volume) model {
	m := model{Volume: volume, all: 1<<min(len(volume.Servers), maxServerCount) - 1}
	m.serving = m.selectServers(m.all, func(server *Server) bool { return server.IsServing })
	m.shards = m.selectServers(m.serving, func(server *Server) bool { return server.HasShard })
	m.journals = m.selectServers(m.all, func(server *Server) bool { return server.HasIntactJournal })
	m.logs = m.selectServers(m.all, func(server *Server) bool { return server.HasCompleteLog })
	var holders [clustermap.ShardCount]serverSet
	for index := range m.all.iterateIndexes() {
		if slot := m.Servers[index].Slot; slot != NoSlot {
			if holders[slot] |= 1 << index; holders[slot].countServers() > 1 {
				m.sharedSlot = holders[slot]
			}
		}
	}
	return m
}

func (m *model) selectServers(servers serverSet, matches func(*Server) bool) (selected serverSet) {
	for index := range servers.iterateIndexes() {
		if matches(&m.Servers[index]) {
			selected |= 1 << index
		}
	}
	return selected
}

func (m *model) applyCutLinks() {
	for source := range m.all.iterateIndexes() {
		if len(m.Servers[source].CutPeers) == 0 {
			continue
		}
		m.cutTargets[source] = m.selectServers(m.all&^(1<<source), func(peer *Server) bool { return m.Servers[source].isCutFrom(peer.ID) })
		for target := range m.cutTargets[source].iterateIndexes() {
			m.cutSources[target], m.hasCutLinks = m.cutSources[target]|1<<source, true
		}
	}
}

func (m *model) countSlots(servers serverSet) int {
	if m.sharedSlot != 0 && servers&m.sharedSlot == m.sharedSlot {
		return servers.countServers() - 1
	}
	return servers.countServers()
}

// getMargin returns the smallest surplus of any kind of copy on the servers.
func (m *model) getMargin(servers serverSet) int {
	margin := min(m.countSlots(servers&m.serving)-clustermap.QuorumSize, m.countSlots(servers&m.journals)-clustermap.MinIntactJournalCount)
	if m.NeedsShards {
		margin = min(margin, m.countSlots(servers&m.shards)-clustermap.DataShardCount)
	}
	if m.NeedsLog {
		margin = min(margin, (servers&m.logs).countServers()-1)
	}
	return margin
}

// selectSynced returns the members that reach a full quorum, which keeps their contact.
func (m *model) selectSynced(servers serverSet) (synced serverSet) {
	serving := servers & m.serving
	for index := range serving.iterateIndexes() {
		if m.countSlots(serving&^m.cutTargets[index]) >= clustermap.QuorumSize {
			synced |= 1 << index
		}
	}
	return synced
}

// hasCoordinator reports whether a synced member reaches enough shards to decode any photo, and a log if one is needed.
func (m *model) hasCoordinator(servers, synced serverSet) bool {
	for index := range synced.iterateIndexes() {
		reached := servers &^ m.cutTargets[index]
		if (!m.NeedsShards || m.countSlots(reached&m.shards) >= clustermap.DataShardCount) && (!m.NeedsLog || reached&m.logs != 0) {
			return true
		}
	}
	return false
}

// isCertainlyReadable counts a member without a read quorum as failed, although its files can be a coordinator's sources.
// Readers beside a cut link may not find one of a few coordinators in time.
func (m *model) isCertainlyReadable(servers serverSet) bool {
	if !m.hasCutLinks {
		return m.getMargin(servers) >= 0
	}
	synced := m.selectSynced(servers)
	return m.getMargin(servers&^m.serving|synced) >= 0 && m.hasCoordinator(servers, synced)
}

// searchTolerance returns the failure tolerance, which is at most limit. Servers with equal copies and links are
// interchangeable, so it fails them only in the order of their indexes.
func (m *model) searchTolerance(limit int) int {
	var predecessors [maxServerCount]serverSet
	for index := range m.all.iterateIndexes() {
		for earlier := range index {
			if m.areInterchangeable(earlier, index) {
				predecessors[index] |= 1 << earlier
			}
		}
	}
	var failServers func(failed serverSet, firstIndex int)
	failServers = func(failed serverSet, firstIndex int) {
		if !m.isCertainlyReadable(m.all &^ failed) {
			limit = failed.countServers() - 1
		}
		for index := firstIndex; index < m.all.countServers() && failed.countServers() < limit; index++ {
			if predecessors[index]&^failed == 0 {
				failServers(failed|1<<index, index+1)
			}
		}
	}
	failServers(0, 0)
	return limit
}

func (m *model) areInterchangeable(first, second int) bool {
	for _, set := range [...]serverSet{m.serving, m.shards, m.journals, m.logs, m.sharedSlot} {
		if set>>first&1 != set>>second&1 {
			return false
		}
	}
	return m.cutTargets[first] == m.cutTargets[second] && m.cutSources[first] == m.cutSources[second]
}
