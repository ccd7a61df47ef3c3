package readbarrier

import (
	"cmp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// Member is the protocol state of one server process, for all of its volumes.
//
// The routes and tombstones of every received message are handled first, in three steps: PlanUpdate,
// a durable write of its result, and ObserveJournal. Member therefore only sees durable state,
// except for the first placement of a volume: see ObserveCreation.
type Member struct {
	boot       *Boot
	id         clustermap.ServerID
	bootID     clustermap.BootID
	buildRoute func(*clustermap.Placement) *clustermap.Route

	volumes map[clustermap.VolumeID]*volume
	peers   map[clustermap.ServerID]*peer
	// nextSequence numbers the polls to all peers. It orders polls and reads without a clock.
	nextSequence uint64
	syncs        readSyncs
	late         latePeers
	epochSyncs   epochSyncs
	pacing       pollPacing
	takeovers    takeovers
	// deferredPollTime is the latest peer.deferredPollTime.
	deferredPollTime Instant
	actions          Actions
	// pendingFence is the fence that must be durable before a volume catches up, or zero.
	pendingFence uint64
	// isSuperseded is set once the process has left its volumes to a later boot.
	isSuperseded        bool
	hasReportedRollback bool
	refusalWait         refusalWait
}

// Actions lists what the caller must do after an event. Entries may repeat.
type Actions struct {
	// DigestPolls must be sent.
	DigestPolls []AddressedPoll
	// PollPeers may have a poll due earlier than StartPoll last said.
	PollPeers []clustermap.ServerID
	// LatePeers, if set, replaces the list of the peers that readers should check before they use them.
	LatePeers *[]clustermap.ServerID
	// WakeReads names the volumes for which the result of CheckRead may have changed.
	WakeReads []clustermap.VolumeID
	// ReportVolumes have a new epoch, SyncedEpoch or condition, or their first deletes.
	ReportVolumes []clustermap.VolumeID
	// QueueReports names the volumes with a change that can wait for the next heartbeat, such as further tombstones.
	QueueReports []clustermap.VolumeID
	// ExpediteWrites names the volumes whose new placement a read on a peer waits for.
	ExpediteWrites []clustermap.VolumeID
	// MarkIntact names the damaged journals that have caught up.
	MarkIntact []clustermap.VolumeID
}

// Status describes a server's membership of one volume.
type Status struct {
	// Placement is nil if the server has no journal. It may have other members only.
	Placement  *clustermap.Placement
	IsCaughtUp bool
	// IsClaimed is set once no earlier process of the server can confirm a delete that this one lacks.
	IsClaimed bool
	// IsDamaged is set if the journal may lack tombstones that it once confirmed.
	IsDamaged bool
	// IsRolledBack is set from the detection of a rollback until the catch-up.
	IsRolledBack bool
	// SyncedEpoch is the highest epoch under which the process has completed a full sync.
	SyncedEpoch  clustermap.Epoch
	DeletedBytes int64
	DeletedCount int64
	// LossCount is that of the journal to which IsCaughtUp applies.
	LossCount int
}

// GetMemberEpoch returns the epoch under which server self holds slot, or zero if it does not or has not claimed it.
// It is also zero under an epoch that allows no read.
func (s Status) GetMemberEpoch(self clustermap.ServerID, slot int) clustermap.Epoch {
	if s.IsClaimed && !s.Placement.NeedsTombstones {
		if heldSlot, _ := s.Placement.FindSlot(self); heldSlot == slot {
			return s.Placement.Epoch
		}
	}
	return clustermap.Epoch{}
}

// NewMember returns a member with no volumes. buildRoute adds addresses to an outgoing placement.
func NewMember(boot *Boot, buildRoute func(*clustermap.Placement) *clustermap.Route) *Member {
	return &Member{
		boot: boot, id: boot.RefreshEntry().ID, bootID: boot.id, buildRoute: buildRoute, nextSequence: 1,
		syncs: readSyncs{wakeTime: Never}, deferredPollTime: -idlePollInterval,
		volumes: map[clustermap.VolumeID]*volume{},
		peers:   map[clustermap.ServerID]*peer{},
	}
}

// TakeActions moves the actions of the preceding events to destination, whose memory it reuses for later ones.
func (m *Member) TakeActions(destination *Actions) {
	*destination, m.actions = m.actions, Actions{
		DigestPolls: destination.DigestPolls[:0], PollPeers: destination.PollPeers[:0], WakeReads: destination.WakeReads[:0],
	}
}

// GetStatus returns the status of a volume.
func (m *Member) GetStatus(id clustermap.VolumeID) Status {
	v := m.volumes[id]
	if v == nil || v.Condition == tombstone.Dropped || v.isCreationPending {
		return Status{}
	}
	return Status{
		Placement: v.Placement, IsCaughtUp: v.isCaughtUp, IsClaimed: v.isClaimed, IsDamaged: v.isDamaged(), SyncedEpoch: v.syncedEpoch,
		DeletedBytes: v.Log.DeletedBytes, DeletedCount: v.Log.DeletedCount, LossCount: v.LossCount, IsRolledBack: m.isRolledBack(v),
	}
}

// IsCaughtUp reports whether the server has caught up on every volume of which it is a member.
func (m *Member) IsCaughtUp() bool {
	for _, v := range m.volumes {
		if v.isMember && !v.isCaughtUp {
			return false
		}
	}
	return true
}

// NeedsFence reports whether the server must persist the fence of response, because an old disk may have
// lost it. The caller does so, or calls SuspendCatchUp, before FinishPoll.
func (m *Member) NeedsFence(response *protocol.SyncResponse, ownFence uint64) bool {
	return response.Fence > ownFence && !m.IsCaughtUp()
}

// SuspendCatchUp keeps volumes from catching up until fence is durable. It reports whether no write of fence is pending yet.
func (m *Member) SuspendCatchUp(fence uint64) (isNew bool) {
	isNew, m.pendingFence = fence > m.pendingFence, max(m.pendingFence, fence)
	return isNew
}

// ResumeCatchUp records that fence is durable.
func (m *Member) ResumeCatchUp(fence uint64) {
	if fence < m.pendingFence {
		return
	}
	m.pendingFence = 0
	m.updateCatchUps()
}

// HasJoiningMembers reports whether the epoch is recent, and a member has yet to catch up.
func (m *Member) HasJoiningMembers(id clustermap.VolumeID, now Instant) bool {
	v := m.volumes[id]
	return v != nil && now < v.syncedEpochStart+joinTimeout && slices.ContainsFunc(v.links, (*link).isPeerJoining)
}

// PlanUpdate returns what the server must persist of a received placement, which may be nil, and tombstones.
// A replica that has lost its slot and its journal persists it too, because a complete index needs its log.
func (m *Member) PlanUpdate(id clustermap.VolumeID, placement *clustermap.Placement, tombstones []tombstone.Tombstone) tombstone.Update {
	if v := m.volumes[id]; v != nil && v.isCreationPending {
		return tombstone.Update{Placement: cmp.Or(placement, v.Placement), Tombstones: tombstones}
	}
	if m.GetStatus(id).Placement == nil && (placement == nil || !placement.HasMember(m.id) && !placement.HasReplica(m.id)) {
		return tombstone.Update{}
	}
	return tombstone.Update{Placement: placement, Tombstones: tombstones}
}

// LoadJournal adds a journal that was read at start. Its placement is not sent until a peer lacks it.
func (m *Member) LoadJournal(state tombstone.State) { m.updateVolume(state, false, 0) }

// ObserveJournal records the state of a journal after a write. States must be passed in order.
func (m *Member) ObserveJournal(state tombstone.State, now Instant) { m.updateVolume(state, true, now) }

// ObserveCreation precedes the write of placement to a journal in the state stored. If that write creates the journal of a
// new volume, the server catches up and gives grants without waiting for it. A crash loses nothing that a grant relies on:
// the journal has no tombstone, and no earlier epoch exists. A replica waits, because the volume takes no upload without its disk.
func (m *Member) ObserveCreation(stored tombstone.State, placement *clustermap.Placement, now Instant) {
	isNewJournal := m.volumes[placement.Volume] == nil && stored.Placement == nil && stored.Condition == tombstone.Intact
	if !isNewJournal || !placement.IsInitial() || !placement.HasMember(m.id) || placement.HasReplica(m.id) {
		return
	}
	m.updateVolume(tombstone.State{Placement: placement, Condition: tombstone.Intact}, true, now)
	m.volumes[placement.Volume].isCreationPending = true
}

func (m *Member) updateVolume(state tombstone.State, sendsRoute bool, now Instant) {
	if state.Placement == nil {
		return
	}
	id := state.Placement.Volume
	v := m.volumes[id]
	if v == nil {
		v = &volume{id: id}
		m.volumes[id] = v
	}
	isNewEpoch := v.Placement == nil || v.Placement.Epoch != state.Placement.Epoch
	if isNewEpoch && v.Placement != nil && v.Placement.NeedsTombstones {
		// A sync under that epoch may have ended before a quorum had the tombstones.
		v.barriers[ReadQuorum].syncedSequence, v.barriers[FullQuorum].syncedSequence = 0, 0
	}
	digest, hasLoss := computeDigest(state), state.LossCount != v.LossCount
	isPaced := isNewEpoch && !hasLoss && m.startPacing(v, now)
	switch {
	case isPaced && state.Placement.HasMember(m.id) && state.Condition == v.Condition:
		// The report of the synced epoch follows.
		m.actions.QueueReports = append(m.actions.QueueReports, id)
	case isNewEpoch, hasLoss, v.isCreationPending, state.Condition != v.Condition, digest != v.digest && v.Log.DeletedCount == 0:
		m.actions.ReportVolumes = append(m.actions.ReportVolumes, id)
	case digest != v.digest:
		m.actions.QueueReports = append(m.actions.QueueReports, id)
	}
	for _, l := range v.links {
		l.peer.digest += digest - v.digest
		// The peer may only have had this write earlier.
		l.hasOtherDigest = l.hasOtherDigest && digest == v.digest
	}
	if digest != v.digest {
		v.earlier.addDigest(v.digest, !isNewEpoch)
	}
	v.State, v.digest, v.isCreationPending = state, digest, false
	if hasLoss {
		// The server joins again, and keeps no more of its earlier syncs than it would after a restart.
		v.isMember, v.isCaughtUp, v.isClaimed, v.syncedEpoch = false, false, false, clustermap.Epoch{}
	}
	if isNewEpoch || hasLoss {
		// The leader has usually delivered the route by the time of a paced poll.
		m.enterEpoch(v, sendsRoute && !isPaced, now)
	}
}

// enterEpoch replaces the links of v, and with them its grants.
func (m *Member) enterEpoch(v *volume, sendsRoute bool, now Instant) {
	for _, old := range v.links {
		p, isOld := old.peer, func(l *link) bool { return l == old }
		p.digest -= v.digest
		p.links, p.unsettledLinks, old.isUnsettled = slices.DeleteFunc(p.links, isOld), slices.DeleteFunc(p.unsettledLinks, isOld), true
	}
	oldLinks := v.links
	v.links = nil
	slot, isMember := v.Placement.FindSlot(m.id)
	isMember = isMember && !m.isSuperseded
	if isMember != v.isMember || slot != v.slot {
		v.slot, v.isMember, v.isCaughtUp, v.earlier = slot, isMember, false, earlierDigests{}
		v.joinSequence, v.isClaimed, v.awaitsTakeover = m.nextSequence, false, m.mayHavePredecessor(now)
		m.wakeReads(v)
	}
	if !isMember {
		return
	}
	for peerSlot, id := range v.Placement.Holders() {
		if id == m.id {
			continue
		}
		if m.peers[id] == nil {
			m.peers[id] = &peer{id: id}
		}
		l := &link{volume: v, peer: m.peers[id], slot: peerSlot, firstSequence: m.nextSequence}
		// A new member gives no grant before its catch-up, so reads prefer the others.
		l.hasOtherDigest = v.isClaimed && !slices.ContainsFunc(oldLinks, func(old *link) bool { return old.peer == l.peer })
		v.links = append(v.links, l)
		l.peer.links = append(l.peer.links, l)
		l.peer.digest += v.digest
		if !v.isClaimed {
			l.needsRoute = sendsRoute
			m.requestQuery(l)
		}
	}
	if v.isCaughtUp {
		m.startEpochSync(v, now)
	}
}

// requestQuery makes the next poll of the link's peer due at once, and include the link's volume.
func (m *Member) requestQuery(l *link) { m.raiseQueryPriority(l, urgentQuery) }

func (m *Member) raiseQueryPriority(l *link, priority queryPriority) {
	if l.priority < priority {
		l.raisePriority(priority)
		m.actions.PollPeers = append(m.actions.PollPeers, l.peer.id)
	}
}

// getNewerRoute returns the route of v if it is newer than epoch. v may be nil.
func (m *Member) getNewerRoute(v *volume, epoch clustermap.Epoch) *clustermap.Route {
	if v == nil || !v.Placement.Epoch.IsAfter(epoch) {
		return nil
	}
	return m.buildRoute(v.Placement)
}

// ConfirmTombstone answers one round of a delete, after the request's route and tombstones are persisted.
func (m *Member) ConfirmTombstone(request *protocol.TombstoneRequest) *protocol.TombstoneResponse {
	v := m.volumes[request.Route.Placement.Volume]
	response := &protocol.TombstoneResponse{BootID: m.bootID, Route: m.getNewerRoute(v, request.Route.Placement.Epoch)}
	if v != nil && v.isCaughtUp && !v.awaitsTakeover {
		// A loss between the two rounds of a delete counts as a restart.
		response.Epoch, response.BootID = v.Placement.Epoch, m.bootID+clustermap.BootID(v.LossCount)
		response.Versions = m.listVersions(v.Placement)
	}
	return response
}
