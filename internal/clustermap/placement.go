package clustermap

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"
)

const (
	// DataShardCount is the number of shards that hold needles, and the number that a decode needs.
	DataShardCount = 10
	// ParityShardCount is the number of shards that a volume can lose.
	ParityShardCount = 4
	// ShardCount is the number of slots in a placement. Slot i holds shard i.
	ShardCount = DataShardCount + ParityShardCount
	// QuorumSize is the number of distinct slots that a full sync, a delete or a catch-up needs.
	QuorumSize = 10
	// MinIntactJournalCount exceeds the number of intact journals of members that can lack an acknowledged
	// tombstone: those of the slots outside the delete's quorum, and that of a member that has just joined.
	MinIntactJournalCount = ShardCount - QuorumSize + 2
	// ReplicaCount is the number of members that hold the log of a writable volume.
	ReplicaCount = 3
)

// Epoch orders the placements of one volume.
type Epoch struct {
	// Incarnation rises when the masters recover without a leader to catch up from.
	Incarnation uint64 `cbor:"1,keyasint,omitempty" json:"incarnation"`
	Counter     uint64 `cbor:"2,keyasint,omitempty" json:"counter"`
}

// Compare returns -1, 0 or 1 if e is older than, equal to or newer than other.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Incarnation, other.Incarnation), cmp.Compare(e.Counter, other.Counter))
}

// IsAfter reports whether e is newer than other.
func (e Epoch) IsAfter(other Epoch) bool { return e.Compare(other) > 0 }

func (e Epoch) String() string { return fmt.Sprintf("%d.%d", e.Incarnation, e.Counter) }

// State is the lifecycle state of a volume. It decreases only if a fence is superseded.
type State uint8

// The states of a volume. Their values are stored on disk.
const (
	Writable State = iota
	Sealing
	Sealed
	// Salvaging and Salvaged are stored only by earlier releases, whose salvage fenced a volume and gave its photos new IDs.
	Salvaging
	Salvaged
	// Retired means that every file of the volume is obsolete.
	Retired
)

var stateNames = []string{"writable", "sealing", "sealed", "salvaging", "salvaged", "retired"}

func (s State) String() string {
	if int(s) >= len(stateNames) {
		return fmt.Sprintf("state(%d)", uint8(s))
	}
	return stateNames[s]
}

// MarshalText returns the name of s.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses the name of a state.
func (s *State) UnmarshalText(text []byte) error {
	index := slices.Index(stateNames, string(text))
	if index < 0 {
		return fmt.Errorf("invalid volume state %q: expected one of %v", text, stateNames)
	}
	*s = State(index)
	return nil
}

// TombstoneSource names what has the acknowledged tombstones that the witnesses of a forced epoch may lack.
type TombstoneSource uint8

// The sources of tombstones. Their values are stored on disk.
const (
	// OnlyWitnesses means that the witnesses lack none, or that an operator has accepted the loss.
	OnlyWitnesses TombstoneSource = iota + 1
	BackupTombstones
	PeerTombstones
)

// Placement assigns the slots of a volume to servers. A Placement is shared by pointer and is
// immutable once shared: change a copy.
type Placement struct {
	Volume VolumeID `cbor:"1,keyasint"`
	Epoch  Epoch    `cbor:"2,keyasint"`
	State  State    `cbor:"3,keyasint,omitempty"`
	// Generation is zero until State is Sealed.
	Generation Generation           `cbor:"4,keyasint,omitempty"`
	Members    [ShardCount]ServerID `cbor:"5,keyasint"`
	// MoveTarget, if nonzero, is a second holder of slot MoveSlot.
	MoveTarget ServerID `cbor:"6,keyasint,omitempty"`
	MoveSlot   uint8    `cbor:"7,keyasint,omitempty"`
	// Replicas hold the needle log, primary first. The list is fixed at creation and is cleared once
	// all shards are verified. After the freeze it may name a server that is no longer a member.
	Replicas []ServerID `cbor:"8,keyasint,omitempty"`
	// SizeLimit is the log size in bytes at which the primary refuses uploads. It is zero once sealed.
	SizeLimit int64 `cbor:"9,keyasint,omitempty"`
	// AcknowledgedGeneration is an incomplete generation whose loss an operator has acknowledged, or zero.
	// Earlier versions discard it, so a copy of the placement may lack it.
	AcknowledgedGeneration Generation `cbor:"10,keyasint,omitempty"`
	// MarksBeforeUpload is set if the volume acknowledges no upload before a quorum has its upload mark. Only then does a
	// missing mark prove that it is empty. Earlier versions discard it too.
	MarksBeforeUpload bool `cbor:"11,keyasint,omitempty"`
	// MayShareID is set if the masters may not have known every volume at the creation, so that servers may hold the
	// shards of an older volume with the same ID. Earlier versions discard it too.
	MayShareID bool `cbor:"30,keyasint,omitempty"`
	// PermitDuration is the lifetime of the upload permits, or zero for the longest. It is fixed at the creation, so that
	// a changed flag cannot shorten the wait for issued permits. Earlier versions discard it too.
	PermitDuration time.Duration `cbor:"12,keyasint,omitempty"`
	// Origin is the cluster that has created a volume that this one imports, and otherwise zero. Such a volume starts
	// as Sealing, without replicas, and with the size of its source as SizeLimit, or as a writable mirror.
	Origin ClusterID `cbor:"13,keyasint,omitempty"`
	// NeedsTombstones is set while a quorum may lack acknowledged tombstones. No sync under such an epoch allows a read, and no
	// delete is acknowledged under it. WitnessSlots are the old members from which a forced epoch takes the tombstones.
	NeedsTombstones bool    `cbor:"16,keyasint,omitempty"`
	WitnessSlots    SlotSet `cbor:"15,keyasint,omitempty"`
	// TombstoneSource is set from a forced epoch until its merge, also across a fence. Release 8072b2b discards it.
	TombstoneSource TombstoneSource `cbor:"19,keyasint,omitempty"`
	// FenceEpoch is the first epoch of a fenced volume. Masters that never learn of a fence can supersede it, so a volume
	// may have several. Earlier versions discard it too.
	FenceEpoch Epoch `cbor:"14,keyasint,omitzero"`
	// While Attachment is attached, no delete is acknowledged without the peer site. MergedAttachment equals it
	// once a quorum has every tombstone that the peer has acknowledged alone, and until then keeps its earlier value.
	Attachment       Attachment `cbor:"17,keyasint,omitempty"`
	MergedAttachment Attachment `cbor:"18,keyasint,omitempty"`
}

// IsInitial reports whether p is the placement with which the volume was created.
func (p *Placement) IsInitial() bool { return p.Epoch.Counter == 1 }

// GetOrigin returns the cluster that has created the volume, of which p is the placement in cluster.
func (p *Placement) GetOrigin(cluster ClusterID) ClusterID { return cmp.Or(p.Origin, cluster) }

// IsAwaitingImport reports whether the photos of the volume are only in its source.
func (p *Placement) IsAwaitingImport() bool {
	return p.Origin != 0 && p.State == Sealing && len(p.Replicas) == 0
}

// NeedsTombstoneImport reports whether the journals of the witnesses are not known to suffice.
func (p *Placement) NeedsTombstoneImport() bool {
	return p.TombstoneSource != OnlyWitnesses && (p.NeedsTombstones || p.TombstoneSource != 0)
}

// IsWritableMirror reports whether the logs take copies of the uploads to the peer site. They take no uploads, and prove no absence.
func (p *Placement) IsWritableMirror() bool { return p.Origin != 0 && p.State == Writable }

// IsFenced reports whether the volume has no members any more. Members then lists the last ones.
func (p *Placement) IsFenced() bool { return p.State >= Salvaging }

// MayBeExported reports whether an earlier release has fenced the volume. Its salvage gave the photos new IDs.
func (p *Placement) MayBeExported() bool { return p.IsFenced() && p.FenceEpoch == Epoch{} }

// Holders yields the slot and ID of every member, the move target last.
func (p *Placement) Holders() iter.Seq2[int, ServerID] {
	return func(yield func(int, ServerID) bool) {
		if p.IsFenced() {
			return
		}
		for slot, server := range p.Members {
			if !yield(slot, server) {
				return
			}
		}
		if p.MoveTarget != 0 {
			yield(int(p.MoveSlot), p.MoveTarget)
		}
	}
}

// FindSlot returns the slot that server holds, as a member or as the move target.
func (p *Placement) FindSlot(server ServerID) (slot int, found bool) {
	for slot, holder := range p.Holders() {
		if holder == server {
			return slot, true
		}
	}
	return 0, false
}

// HasMember reports whether server holds a slot.
func (p *Placement) HasMember(server ServerID) bool {
	_, found := p.FindSlot(server)
	return found
}

// HasReplica reports whether server is listed in Replicas.
func (p *Placement) HasReplica(server ServerID) bool { return slices.Contains(p.Replicas, server) }

// Server is one entry of the address book.
type Server struct {
	ID      ServerID `cbor:"1,keyasint" json:"id"`
	Address string   `cbor:"2,keyasint" json:"address"`
	Rack    string   `cbor:"3,keyasint,omitempty" json:"rack"`
	// Version orders the entries, and the boots, of one ID. Only the server itself raises it, with each start.
	Version uint64 `cbor:"4,keyasint,omitempty" json:"-"`
	// Location is a digest of the host name and the data directory paths of that boot. Zero means unknown.
	Location uint32 `cbor:"5,keyasint,omitempty" json:"-"`
}

// Route is a placement with the known address book entries of its members and replicas.
type Route struct {
	Placement *Placement `cbor:"1,keyasint"`
	Servers   []Server   `cbor:"2,keyasint"`
}
