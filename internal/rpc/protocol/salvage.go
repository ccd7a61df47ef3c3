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
	// IsRolledBack is set if the server has detected a rollback of its directories, and a journal has not caught up since.
	IsRolledBack bool
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones []byte
}

// RecordSalvage persists a record on a server that has files of the volume. Only an operator's command calls it,
// so no master can release the files of a retired volume.
// Method 83 stays unused: it carried records without IsLocal, HasDamagedLog and RetiredEpoch, which covered too much.
var RecordSalvage = transport.Method[RecordSalvageRequest, Empty]{ID: 84, Name: "RecordSalvage", Scope: auth.ScopeAdmin}

// RecordSalvageRequest replaces the server's record of a volume, unless that covers every file under the same fence.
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
	// IsLogChecked is set by a server that has determined HasDamagedLog. A stored record of an earlier release may lack both.
	IsLogChecked bool `cbor:"15,keyasint,omitempty"`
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
	// FenceEpoch is that of the salvaged placement.
	FenceEpoch clustermap.Epoch `cbor:"14,keyasint,omitzero"`
}

// BelongsTo reports whether the record is from the fence of placement. Any other fence was superseded, and its volume has
// served and taken photos since.
func (r *SalvageRecord) BelongsTo(placement *clustermap.Placement) bool {
	return r != nil && placement.IsFenced() && (placement.FenceEpoch == clustermap.Epoch{} || placement.FenceEpoch == r.FenceEpoch)
}

// ReleasesFilesUnder reports whether placement is a retirement that has followed the salvage.
func (r *SalvageRecord) ReleasesFilesUnder(placement *clustermap.Placement) bool {
	return r.BelongsTo(placement) && placement.State == clustermap.Retired && placement.Epoch.IsAfter(r.RetiredEpoch)
}

// MergeCopy combines two stored copies of a record, of which either may be the later one. Under one fence, the result
// covers only the files that both cover, unless one covers every file and so has never been replaced.
func (r *SalvageRecord) MergeCopy(other *SalvageRecord) *SalvageRecord {
	switch {
	case r == nil || other.FenceEpoch.IsAfter(r.FenceEpoch):
		return other
	case r.CoversAll || r.FenceEpoch.IsAfter(other.FenceEpoch):
		return r
	case other.CoversAll:
		return other
	}
	merged := *r
	if other.RetiredEpoch.IsAfter(r.RetiredEpoch) {
		merged = *other
	}
	merged.Shards = slices.DeleteFunc(slices.Clone(r.Shards), func(shard ShardCopy) bool { return !other.CoversShard(shard) })
	merged.LogNeedleCount, merged.HasDamagedLog = min(r.LogNeedleCount, other.LogNeedleCount), r.HasDamagedLog || other.HasDamagedLog
	return &merged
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
