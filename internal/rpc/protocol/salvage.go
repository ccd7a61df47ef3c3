package protocol

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ExportJournal persists a committed route, and then replies with the volume's tombstones.
// Any server answers, member or not.
var ExportJournal = transport.Method[clustermap.Route, ExportJournalResponse]{ID: 55, Name: "ExportJournal", Scope: auth.ScopeNode}

// ExportJournalResponse describes one server's files of a volume.
type ExportJournalResponse struct {
	Report VolumeReport
	BootID clustermap.BootID
	// IsIntact is set if the server has a journal with no known loss of records.
	IsIntact bool
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones []byte
}

// RecordSalvage persists a record on a server that has files of the volume. Only an operator's command calls it,
// so no master can release the files of a retired volume.
var RecordSalvage = transport.Method[RecordSalvageRequest, Empty]{ID: 83, Name: "RecordSalvage", Scope: auth.ScopeAdmin}

// RecordRestrictedSalvage is RecordSalvage for a record that IsLocal, HasDamagedLog or RetiredEpoch may restrict.
// An earlier version would store it without those fields, and so has no handler for this method.
var RecordRestrictedSalvage = transport.Method[RecordSalvageRequest, Empty]{ID: 84, Name: "RecordRestrictedSalvage", Scope: auth.ScopeAdmin}

// RecordSalvageRequest replaces the server's record of a volume, unless that covers every file.
type RecordSalvageRequest struct {
	Volume clustermap.VolumeID
	Record SalvageRecord
	// BootID is that of the server's ExportJournalResponse, or zero. A restart forgets which reads of the salvage have failed.
	BootID clustermap.BootID
}

// SalvageRecord lists the files of one server whose photos a salvage has saved. A nil record covers no file.
type SalvageRecord struct {
	Shards []ShardCopy `cbor:"1,keyasint,omitempty"`
	// LogNeedleCount is that of the log when the salvage read it.
	LogNeedleCount int64 `cbor:"2,keyasint,omitempty"`
	// HasDamagedLog is set if the log had an unreadable needle, which a later read may return. Only CoversAll covers it.
	HasDamagedLog bool `cbor:"12,keyasint,omitempty"`
	// HasIntactJournal is only written, for earlier versions. Those also set it for a journal from a backup.
	HasIntactJournal bool `cbor:"3,keyasint,omitempty"`
	// HasCurrentJournal is set if the salvage knew that the server's journal was intact and current.
	HasCurrentJournal bool `cbor:"10,keyasint,omitempty"`
	// EarlierShards lists the shards of any server whose photos this salvage or an earlier one has saved. It covers no file.
	EarlierShards []ShardCopy `cbor:"11,keyasint,omitempty"`
	// CoversAll is set if the salvage lost no photo, or the operator has discarded the rest.
	CoversAll bool `cbor:"4,keyasint,omitempty"`
	// IsLocal limits CoversAll to the server that stores the record. It is set for the discard of an unsealed volume,
	// whose absent members may form a quorum and acknowledge further uploads.
	IsLocal bool `cbor:"9,keyasint,omitempty"`
	// RetiredEpoch is the epoch of the volume if it was retired before the salvage. Its files stay until a later epoch.
	RetiredEpoch clustermap.Epoch `cbor:"13,keyasint,omitzero"`
}

// ExcludeFailedShards keeps only the shards that current lists as intact. One that has proved corrupt
// during the salvage may hold intact bytes of the lost photos.
func (r *SalvageRecord) ExcludeFailedShards(current []ShardReport) {
	r.Shards = slices.DeleteFunc(r.Shards, func(read ShardCopy) bool {
		return !slices.ContainsFunc(current, func(shard ShardReport) bool { return shard.ShardCopy == read && !shard.IsCorrupt })
	})
}

// CoversShard reports whether the salvage has made shard obsolete.
func (r *SalvageRecord) CoversShard(shard ShardCopy) bool {
	return r != nil && (r.CoversAll || slices.Contains(r.Shards, shard))
}

// CoversLog reports whether the salvage has made log, which may be nil, obsolete.
func (r *SalvageRecord) CoversLog(log *ReplicaReport) bool {
	return log == nil || r != nil && (r.CoversAll || !r.HasDamagedLog && log.NeedleCount <= r.LogNeedleCount)
}

// CoversPhotos reports whether the salvage has made every shard and log of report obsolete.
func (r *SalvageRecord) CoversPhotos(report *VolumeReport) bool {
	isUncovered := func(shard ShardReport) bool { return !r.CoversShard(shard.ShardCopy) }
	return !slices.ContainsFunc(report.Shards, isUncovered) && r.CoversLog(report.Replica) && (!report.HasUnreadableLog || r.CoversVolume())
}

// CoversPeers reports whether CoversVolume holds for every server.
func (r *SalvageRecord) CoversPeers() bool { return r.CoversVolume() && !r.IsLocal }

// CoversVolume reports whether each of the server's files of the volume is obsolete, journals included.
func (r *SalvageRecord) CoversVolume() bool { return r != nil && r.CoversAll }
