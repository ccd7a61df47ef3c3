package lease

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The remainder of a version modulo versionSpread is that of the random boot ID. Neither of two boots with equal
// versions would supersede the other.
const versionSpread = 1 << 20

// Boot is the claim of one process to its server ID. Of two boots of one ID, the one whose address book
// entry has the higher version is current. It is safe for concurrent use.
type Boot struct {
	id            clustermap.BootID
	addressBook   *clustermap.Map
	readWallClock func() int64
	// version and isSuperseded are written with mutex held. isSuperseded never reverts.
	version      atomic.Uint64
	isSuperseded atomic.Bool

	mutex sync.Mutex
	entry clustermap.Server
	// isEstablished is set by the first catch-up. From then on the version is fixed, because the process
	// holds state that a later boot can make stale.
	isEstablished bool
}

// NewBoot enters self into addressBook with a new version. readWallClock returns Unix nanoseconds.
func NewBoot(addressBook *clustermap.Map, self clustermap.Server, id clustermap.BootID, readWallClock func() int64) *Boot {
	b := &Boot{id: id, addressBook: addressBook, readWallClock: readWallClock, entry: self}
	known, _ := addressBook.GetServer(self.ID)
	b.raiseVersion(known.Version)
	return b
}

// NewSupersededBoot continues a boot that was superseded before its process ended. It keeps the version of self.
func NewSupersededBoot(addressBook *clustermap.Map, self clustermap.Server) *Boot {
	b := &Boot{addressBook: addressBook, entry: self, isEstablished: true}
	b.version.Store(self.Version)
	b.isSuperseded.Store(true)
	return b
}

// raiseVersion prefers the wall clock, so that a boot on an old disk seldom needs a second attempt.
func (b *Boot) raiseVersion(knownVersion uint64) {
	milliseconds := uint64(max(time.Duration(b.readWallClock()).Milliseconds(), 0))
	b.entry.Version = max(milliseconds, knownVersion/versionSpread+1)*versionSpread + uint64(b.id)%versionSpread
	b.version.Store(b.entry.Version)
	b.addressBook.MergeServers(b.entry)
}

// RefreshEntry returns the boot's own entry. If the address book has a later one, the boot first raises
// its version or, if it is established, becomes superseded.
func (b *Boot) RefreshEntry() clustermap.Server {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if known, _ := b.addressBook.GetServer(b.entry.ID); known.Version > b.entry.Version {
		if b.isEstablished {
			b.isSuperseded.Store(true)
		} else {
			b.raiseVersion(known.Version)
		}
	}
	return b.entry
}

func (b *Boot) establish() {
	b.RefreshEntry()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isEstablished = true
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

// refreshBoot returns the entry of the process. A superseded one leaves all volumes, and so loses its leases.
func (m *Member) refreshBoot() clustermap.Server {
	entry := m.boot.RefreshEntry()
	if _, isSuperseded := m.boot.GetVersion(); isSuperseded && !m.isSuperseded {
		m.isSuperseded = true
		for _, v := range m.volumes {
			m.enterEpoch(v, false, 0)
		}
	}
	return entry
}
