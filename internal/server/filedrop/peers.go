package filedrop

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	// peerTimeout bounds each call to a member. The leader repeats an order that lacks its evidence.
	peerTimeout = 3 * time.Second
	// maxPageLength bounds the needles or tombstones of one call, so that its time and memory do not grow with the volume.
	maxPageLength = 32768
)

// collectEvidence sends one request to each server for all of drops, whose elements may be nil. It returns as
// soon as every order has enough evidence, so an unresponsive member delays none that can do without it.
func (s *Service) collectEvidence(ctx context.Context, drops []*pendingDrop) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	waiting := slices.DeleteFunc(slices.Clone(drops), func(drop *pendingDrop) bool { return drop == nil })
	requests := map[clustermap.ServerID][]clustermap.VolumeID{}
	for _, drop := range waiting {
		for _, server := range drop.ListServers() {
			requests[server] = append(requests[server], drop.volume)
		}
	}
	for reply := range parallel.Stream(slices.Collect(maps.Keys(requests)), func(server clustermap.ServerID) ([]protocol.DropEvidence, error) {
		return s.fetchEvidence(ctx, server, requests[server])
	}) {
		waiting = slices.DeleteFunc(waiting, func(drop *pendingDrop) bool {
			index := slices.IndexFunc(reply.Value, func(evidence protocol.DropEvidence) bool { return evidence.Report.Volume == drop.volume })
			if index >= 0 {
				drop.AddEvidence(reply.Item, &reply.Value[index])
			}
			return index >= 0 && drop.HasEnoughEvidence()
		})
		if len(waiting) == 0 {
			return
		}
	}
}

func (s *Service) fetchEvidence(ctx context.Context, server clustermap.ServerID, volumes []clustermap.VolumeID) ([]protocol.DropEvidence, error) {
	if server == s.Node.ID {
		return s.buildEvidence(volumes), nil
	}
	evidence, err := protocol.GetDropEvidence.Call(ctx, s.Node.Client, s.Node.GetPeer(server), &volumes)
	if err != nil {
		return nil, err
	}
	return *evidence, nil
}

// volumeFiles implements dropcheck.Server.
type volumeFiles struct {
	*Service
	volume clustermap.VolumeID
}

func (f volumeFiles) ListShardNeedles(shard protocol.ShardCopy) ([]photoid.ID, error) {
	return f.Shards.ListCopyNeedles(f.volume, shard)
}

// ListLogNeedles sorts the needles, so that each page of FindMissingNeedles covers a short range of an index.
func (f volumeFiles) ListLogNeedles() []photoid.ID {
	ids := f.Replicas.ListNeedleIDs(f.volume)
	slices.SortFunc(ids, photoid.Compare)
	return ids
}

func (f volumeFiles) VerifyLogNeedle(id photoid.ID) error { return f.Replicas.VerifyNeedleCopies(id) }

func (f volumeFiles) LoadTombstones() (tombstone.Log, error) {
	journal, err := f.Members.LoadJournalState(f.volume)
	return journal.Log, err
}

func (f volumeFiles) FindMissingNeedles(ctx context.Context, server clustermap.ServerID, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
	total := &protocol.FindMissingNeedlesResponse{}
	for page := range slices.Chunk(request.Needles, maxPageLength) {
		response, err := f.findMissingInPage(ctx, server, &protocol.FindMissingNeedlesRequest{Volume: request.Volume, Generation: request.Generation, Needles: page})
		if err != nil {
			return nil, err
		}
		total.Missing, total.StoredCount = append(total.Missing, response.Missing...), total.StoredCount+response.StoredCount
	}
	return total, nil
}

func (f volumeFiles) findMissingInPage(ctx context.Context, server clustermap.ServerID, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
	if server == f.Node.ID {
		return f.handleFindMissingNeedles(ctx, nil, request)
	}
	return protocol.FindMissingNeedles.CallWithTimeout(ctx, peerTimeout, f.Node.Client, f.Node.GetPeer(server), request)
}

func (f volumeFiles) MergeTombstones(ctx context.Context, servers []clustermap.ServerID, tombstones []tombstone.Tombstone) []clustermap.ServerID {
	merged := parallel.Map(servers, func(server clustermap.ServerID) clustermap.ServerID {
		for page := range slices.Chunk(tombstones, maxPageLength) {
			request := &protocol.MergeTombstonesRequest{Volume: f.volume, Tombstones: tombstone.EncodeList(page)}
			if _, err := protocol.MergeTombstones.CallWithTimeout(ctx, peerTimeout, f.Node.Client, f.Node.GetPeer(server), request); err != nil {
				return 0
			}
		}
		return server
	})
	return slices.DeleteFunc(merged, func(server clustermap.ServerID) bool { return server == 0 })
}
