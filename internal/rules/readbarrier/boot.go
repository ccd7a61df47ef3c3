package readbarrier

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// A version is a sequence number times versionSpread, plus the remainder of the random boot ID. Neither of two
	// boots with equal versions would supersede the other.
	versionSpread = 1 << 20
	// minEstablishmentIncrement is the least rise of the sequence number at the first catch-up. A start adds only 1,
	// so the disks of an earlier boot stay below an established one for at least that many starts.
	minEstablishmentIncrement = 1000
	// maxEarlierVersionCount bounds the chance that a boot of other disks has the remainder of an own one.
	maxEarlierVersionCount = 32
)

// Boot is the claim of one process to its server ID. Of two boots of one ID, the one whose address book
// entry has the higher version is current. It is safe for concurrent use.
type Boot struct {
	id            clustermap.BootID
	addressBook   *clustermap.Map
	readWallClock func() int64
	// previousVersion is that of the last boot that the disks record, or zero.
	previousVersion uint64
	// earlierVersions has those of the boots on these disks that may have ended before they stored their establishment.
	earlierVersions []uint64
	// version and isSuperseded are written with mutex held. isSuperseded never reverts.
	version      atomic.Uint64
	isSuperseded atomic.Bool
	// isRolledBack never reverts, because the disks may not know of every volume. hasRolledBackJournals does.
	isRolledBack, hasRolledBackJournals atomic.Bool
	// earlierVolumes is nil until RecordEarlierVolumes has stored the volumes that a rollback can have affected.
	earlierVolumes atomic.Pointer[map[clustermap.VolumeID]bool]

	mutex sync.Mutex
	entry clustermap.Server
	// completeCursor is the position that the map must reach before earlierVolumes is stored.
	completeCursor clustermap.Cursor
	// isEstablished is set by the first catch-up. From then on the version is fixed, because the process
	// holds state that a later boot can make stale.
	isEstablished bool
}

// NewBoot enters self into addressBook, which must hold only what the disks of the server record. Its version is the
// least that exceeds the recorded one, so any peer that knows a boot which those disks have missed refuses it.
// readWallClock returns Unix nanoseconds. earlierVersions is the stored result of ListEarlierVersions.
func NewBoot(addressBook *clustermap.Map, self clustermap.Server, id clustermap.BootID, readWallClock func() int64, earlierVersions ...uint64) *Boot {
	previous, _ := addressBook.GetServer(self.ID)
	b := &Boot{id: id, addressBook: addressBook, readWallClock: readWallClock, previousVersion: previous.Version, entry: self}
	if previous.Version != 0 {
		b.earlierVersions = append(slices.Clone(earlierVersions[max(0, len(earlierVersions)+1-maxEarlierVersionCount):]), previous.Version)
	}
	b.setSequenceNumber(previous.Version/versionSpread + 1)
	return b
}

// NewSupersededBoot continues a boot that was superseded before its process ended. It keeps the version of self.
func NewSupersededBoot(addressBook *clustermap.Map, self clustermap.Server) *Boot {
	b := &Boot{addressBook: addressBook, entry: self, isEstablished: true}
	b.version.Store(self.Version)
	b.isSuperseded.Store(true)
	return b
}

func (b *Boot) setSequenceNumber(sequenceNumber uint64) {
	b.entry.Version = sequenceNumber*versionSpread + uint64(b.id)%versionSpread
	b.version.Store(b.entry.Version)
	b.addressBook.MergeServers(b.entry)
}

// RefreshEntry returns the boot's own entry, after it has compared that with the address book's.
func (b *Boot) RefreshEntry() clustermap.Server {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.compareWithAddressBook()
	return b.entry
}

// compareWithAddressBook returns the address book's entry. If that stays later than the own one and the boot is not
// superseded, the disks were rolled back, or are a clone whose host has the same name.
func (b *Boot) compareWithAddressBook() (known clustermap.Server) {
	known, _ = b.addressBook.GetServer(b.entry.ID)
	if known.Version <= b.entry.Version || b.isSuperseded.Load() {
		return known
	}
	isPreviousBoot := slices.ContainsFunc(b.earlierVersions, func(version uint64) bool { return version%versionSpread == known.Version%versionSpread })
	hasOtherDisks := !isPreviousBoot && known.Location != 0 && known.Location != b.entry.Location
	switch {
	case b.isEstablished || hasOtherDisks:
		b.isSuperseded.Store(true)
	case isPreviousBoot || known.Address == b.entry.Address && !b.MayLackUploadsOf(known):
		b.setSequenceNumber(known.Version/versionSpread + 1)
	}
	return known
}

// ListEarlierVersions returns the versions that must be stored with an entry that is read after the call. An established
// entry needs none, because it exceeds those of the earlier boots.
func (b *Boot) ListEarlierVersions() []uint64 {
	if b.IsEstablished() {
		return nil
	}
	return b.earlierVersions
}

// MayLackUploadsOf reports whether missed, a later boot, follows an establishment that the disks do not record.
func (b *Boot) MayLackUploadsOf(missed clustermap.Server) bool {
	return missed.Location != 0 && b.previousVersion != 0 && missed.Version/versionSpread >= b.previousVersion/versionSpread+minEstablishmentIncrement
}

// MarkRolledBack records that the disks have missed a boot. A journal then proves no absence of a delete before its catch-up.
func (b *Boot) MarkRolledBack() {
	b.isRolledBack.Store(true)
	b.hasRolledBackJournals.Store(true)
}

// NeedsCompleteMap reports whether the next heartbeat must ask for the argument of RecordEarlierVolumes.
func (b *Boot) NeedsCompleteMap() bool {
	return b.isRolledBack.Load() && b.earlierVolumes.Load() == nil
}

// RecordEarlierVolumes takes the position at which a leader's map had every volume, after the start of this process, or zero.
// A volume that the own map lacks at that position was created after the start, so the disks have lost nothing of it.
func (b *Boot) RecordEarlierVolumes(complete clustermap.Cursor) {
	if !b.NeedsCompleteMap() || complete == (clustermap.Cursor{}) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The first position stays, because the own map may always be a little behind the latest.
	if complete.Incarnation != b.completeCursor.Incarnation {
		b.completeCursor = complete
	}
	if own := b.addressBook.Cursor(); own.Incarnation != b.completeCursor.Incarnation || b.completeCursor.IsAfter(own) {
		return
	}
	volumes := map[clustermap.VolumeID]bool{}
	for _, placement := range b.addressBook.GetSnapshot().Placements {
		volumes[placement.Volume] = true
	}
	b.earlierVolumes.Store(&volumes)
}

// mayHaveRolledBack reports whether the journal of volume may lack tombstones because of a detected rollback.
func (b *Boot) mayHaveRolledBack(volume clustermap.VolumeID) bool {
	earlier := b.earlierVolumes.Load()
	return b.isRolledBack.Load() && (earlier == nil || (*earlier)[volume])
}

// HasRolledBackJournals reports whether the next start must call MarkRolledBack, because a journal has not caught up since.
func (b *Boot) HasRolledBackJournals() bool { return b.hasRolledBackJournals.Load() }

// FindMissedBoot returns a later boot of the same directories that had another address, or may have taken uploads.
// The caller passes it to ResolveMissedBoot.
func (b *Boot) FindMissedBoot() (missed clustermap.Server, found bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	missed = b.compareWithAddressBook()
	return missed, missed.Version > b.entry.Version && !b.isSuperseded.Load()
}

// ResolveMissedBoot makes b superseded if the process of missed isRunning. Otherwise it raises the version of b above it.
func (b *Boot) ResolveMissedBoot(missed clustermap.Server, isRunning bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case missed.Version <= b.entry.Version || b.isSuperseded.Load():
	case isRunning:
		b.isSuperseded.Store(true)
	default:
		b.setSequenceNumber(missed.Version/versionSpread + 1)
	}
}

// establish follows the polls of a quorum, none of which has refused the boot. The wall clock puts it above a stopped
// boot that this quorum has forgotten, as after a restore of all servers.
func (b *Boot) establish() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if known := b.compareWithAddressBook(); !b.isEstablished && !b.isSuperseded.Load() {
		milliseconds := uint64(max(time.Duration(b.readWallClock()).Milliseconds(), 0))
		b.setSequenceNumber(max(milliseconds, known.Version/versionSpread+minEstablishmentIncrement))
		b.isEstablished = true
	}
}

// IsEstablished reports whether the boot has caught up in a volume, or was superseded before its start.
func (b *Boot) IsEstablished() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isEstablished
}

// GetVersion returns the state after the last RefreshEntry, and takes no lock.
func (b *Boot) GetVersion() (version uint64, isSuperseded bool) {
	return b.version.Load(), b.isSuperseded.Load()
}

// CheckCurrent fails once the boot is superseded.
func (b *Boot) CheckCurrent() error {
	if self := b.RefreshEntry(); b.isSuperseded.Load() {
		successor, _ := b.addressBook.GetServer(self.ID)
		return errcode.Unavailable.Errorf("server %s on %s is superseded by a later start on %s", self.ID, self.Address, successor.Address)
	}
	return nil
}

// BootQuery exchanges the versions of a volume's replicas with a quorum of its members. Once it is
// complete, the address book has every boot whose own query was complete before this one started.
type BootQuery struct {
	// Request is sent to every other holder of the placement.
	Request *protocol.BootRequest

	boot      *Boot
	placement *clustermap.Placement
	slots     clustermap.SlotSet
}

// StartQuery returns a query that also makes the members persist b, if it is a replica of placement.
func (b *Boot) StartQuery(placement *clustermap.Placement) *BootQuery {
	query := &BootQuery{Request: &protocol.BootRequest{Replicas: placement.Replicas}, boot: b, placement: placement}
	self := b.RefreshEntry()
	if placement.HasReplica(self.ID) {
		query.Request.Claim = &self
	}
	if slot, isMember := placement.FindSlot(self.ID); isMember {
		query.slots.AddSlot(slot)
	}
	return query
}

// HandleReply records the reply of a holder of the placement, and reports whether the query is complete.
func (q *BootQuery) HandleReply(server clustermap.ServerID, response *protocol.BootResponse) (isComplete bool) {
	q.boot.addressBook.MergeServers(response.Replicas...)
	slot, _ := q.placement.FindSlot(server)
	q.slots.AddSlot(slot)
	return q.slots.IsQuorum()
}

// AnswerQuery answers a BootQuery, after the caller has merged and persisted its claim.
func (b *Boot) AnswerQuery(request *protocol.BootRequest) *protocol.BootResponse {
	response := new(protocol.BootResponse)
	for _, id := range request.Replicas {
		if entry, found := b.addressBook.GetServer(id); found {
			response.Replicas = append(response.Replicas, entry)
		}
	}
	return response
}

// refreshBoot returns the entry of the process. A superseded one leaves all volumes, and so answers no read.
func (m *Member) refreshBoot() clustermap.Server {
	entry := m.boot.RefreshEntry()
	m.reportRollback()
	if _, isSuperseded := m.boot.GetVersion(); isSuperseded && !m.isSuperseded {
		m.isSuperseded = true
		for _, v := range m.volumes {
			m.enterEpoch(v, false, 0)
		}
	}
	return entry
}
