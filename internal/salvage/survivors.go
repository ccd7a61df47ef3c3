package salvage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// Survivors is the union of what the live servers store of a fenced volume.
type Survivors struct {
	Placement *clustermap.Placement
	// TrustsRestartedMembers is that of Salvager.
	TrustsRestartedMembers bool
	Tombstones             tombstone.Contents
	logHolders             []protocol.ShardHolder
	shardHolders           map[clustermap.Generation][]protocol.ShardHolder
	// intactJournalCount counts the last members that have persisted the fence in an intact journal.
	intactJournalCount int
	// fencedMemberCount also counts those whose journal is not intact.
	fencedMemberCount int
	// restartedAddresses names the members of intactJournalCount that have not met a quorum since their start.
	// Nothing on a disk shows whether it has returned to an earlier state.
	restartedAddresses []string
	// outdatedCount counts those of them that have detected a rollback, or lack a shard of a sealed volume. The latter
	// have either missed their shard, or lost it together with an earlier journal.
	outdatedCount int
	// records describes the files that each server has offered.
	records map[clustermap.ServerID]protocol.SalvageRecord
	bootIDs map[clustermap.ServerID]clustermap.BootID
}

// fenceServers persists the fenced placement on servers and merges their journals. Every one must reply:
// the photos of a silent server would be reported as lost.
func (s *Salvager) fenceServers(ctx context.Context, placement *clustermap.Placement, servers []clustermap.Server) (*Survivors, error) {
	found := &Survivors{Placement: placement, TrustsRestartedMembers: s.TrustsRestartedMembers}
	var mutex sync.Mutex
	err := parallel.RunUntilError(ctx, servers, maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		response, tombstones, err := s.exportJournal(ctx, server, placement)
		if err != nil {
			return fmt.Errorf("fence server %s: %w", server.ID, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		found.AddServer(server, response, tombstones)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return found, found.CheckJournals()
}

// GetRecord returns the record of a server for a salvage that has saved what the survivors hold.
func (s *Survivors) GetRecord(server clustermap.ServerID, result *Result) protocol.SalvageRecord {
	record := s.records[server]
	record.CoversAll = len(result.Lost) == 0 && result.EarlierCount == 0 && !result.IsIncomplete
	if record.FenceEpoch = s.Placement.FenceEpoch; s.Placement.State == clustermap.Retired {
		record.RetiredEpoch = s.Placement.Epoch
	}
	// Each server lists the saved shards of all, because any of them may be absent from the next salvage.
	var saved protocol.SalvageRecord
	for _, id := range slices.Sorted(maps.Keys(s.records)) {
		saved.EarlierShards = append(saved.EarlierShards, s.records[id].EarlierShards...)
		saved.Shards = append(saved.Shards, s.records[id].Shards...)
	}
	saved.Shards = slices.DeleteFunc(saved.Shards, func(shard protocol.ShardCopy) bool {
		return result.hasLostPhoto[shard.ShardIndex] || !result.isListed[shard.Generation]
	})
	record.EarlierShards = listSavedShards(&saved)
	return record
}

// CheckJournals returns an error unless Tombstones holds every delete that was or will be acknowledged.
func (s *Survivors) CheckJournals() error {
	if s.intactJournalCount < clustermap.MinIntactJournalCount {
		if s.Placement.State == clustermap.Retired {
			return errcode.InvalidArgument.Errorf("volume %s is retired, and only %d live members keep an intact journal, expected %d",
				s.Placement.Volume, s.intactJournalCount, clustermap.MinIntactJournalCount)
		}
		return errcode.Unavailable.Errorf("%d live members have an intact journal, and salvage needs %d to exclude every deleted photo",
			s.intactJournalCount, clustermap.MinIntactJournalCount)
	}
	// A quorum tolerates as many old disks here as in the catch-up before a read.
	hasQuorum := s.fencedMemberCount >= clustermap.QuorumSize && s.intactJournalCount-s.outdatedCount >= clustermap.MinIntactJournalCount
	currentCount := s.intactJournalCount - len(s.restartedAddresses)
	if currentCount < clustermap.MinIntactJournalCount && !hasQuorum && !s.TrustsRestartedMembers {
		return errcode.Unavailable.Errorf("%d live members have an intact journal that is known to be current, and salvage needs %d to exclude every deleted photo. "+
			"These have had no quorum since their start: %s. Stop each one that was restored from a backup or a snapshot, or has lost files, and repeat with --trust-restarted-members",
			currentCount, clustermap.MinIntactJournalCount, strings.Join(slices.Sorted(slices.Values(s.restartedAddresses)), ", "))
	}
	return nil
}

func (s *Salvager) exportJournal(ctx context.Context, server clustermap.Server, placement *clustermap.Placement) (*protocol.ExportJournalResponse, []tombstone.Tombstone, error) {
	response, err := protocol.ExportJournal.CallWithTimeout(ctx, s.Timeout, s.Client, transport.NewPeer(server), &clustermap.Route{Placement: placement})
	if err != nil {
		return nil, nil, err
	}
	tombstones, err := tombstone.DecodeList(response.Tombstones)
	return response, tombstones, err
}

// AddServer merges the reply of server to protocol.ExportJournal.
func (s *Survivors) AddServer(server clustermap.Server, response *protocol.ExportJournalResponse, tombstones []tombstone.Tombstone) {
	report := &response.Report
	s.Tombstones.Apply(tombstone.Update{Tombstones: tombstones})
	var record protocol.SalvageRecord
	if report.Replica != nil {
		record.LogNeedleCount = report.Replica.NeedleCount
		s.logHolders = append(s.logHolders, protocol.ShardHolder{Server: server})
	}
	if s.shardHolders == nil {
		s.shardHolders, s.records = map[clustermap.Generation][]protocol.ShardHolder{}, map[clustermap.ServerID]protocol.SalvageRecord{}
		s.bootIDs = map[clustermap.ServerID]clustermap.BootID{}
	}
	s.bootIDs[server.ID] = response.BootID
	for _, shard := range report.Shards {
		if !shard.IsCorrupt {
			record.Shards = append(record.Shards, shard.ShardCopy)
		}
		s.shardHolders[shard.Generation] = append(s.shardHolders[shard.Generation], protocol.ShardHolder{Server: server, ShardIndex: shard.ShardIndex})
	}
	wasIntact := report.Salvage != nil && report.Salvage.HasCurrentJournal // A retirement has dropped its shard.
	isFencedMember := report.Epoch == s.Placement.Epoch && slices.Contains(s.Placement.Members[:], server.ID)
	if isFencedMember {
		s.fencedMemberCount++
	}
	if response.IsIntact && isFencedMember {
		s.intactJournalCount++
		record.HasCurrentJournal = true
		// A journal that an earlier salvage has accepted was fenced then, and so has confirmed no later delete.
		if report.SyncedEpoch == (clustermap.Epoch{}) && !wasIntact {
			// Other members may make up for this journal now, and be gone in the next salvage.
			record.HasCurrentJournal = s.TrustsRestartedMembers
			s.restartedAddresses = append(s.restartedAddresses, server.Address)
			if response.IsRolledBack || s.Placement.Generation != 0 && len(report.Shards) == 0 {
				s.outdatedCount++
			}
		}
	}
	record.EarlierShards = listSavedShards(report.Salvage)
	s.records[server.ID] = record
}

// listSavedShards returns the shards whose photos the salvage of record, which may be nil, or an earlier one has saved.
func listSavedShards(record *protocol.SalvageRecord) (shards []protocol.ShardCopy) {
	if record == nil {
		return nil
	}
	for _, shard := range slices.Concat(record.EarlierShards, record.Shards) {
		if !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// wasSavedEarlier reports whether an earlier salvage has read the data shard of id in one of generations.
func (s *Survivors) wasSavedEarlier(id photoid.ID, generations []clustermap.Generation) bool {
	for _, record := range s.records {
		if slices.ContainsFunc(record.EarlierShards, func(shard protocol.ShardCopy) bool {
			return shard.ShardIndex == id.Key.ShardIndex() && slices.Contains(generations, shard.Generation)
		}) {
			return true
		}
	}
	return false
}
