package filedrop

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// peerTimeout bounds each call to a member. The leader repeats an order that lacks its evidence.
const peerTimeout = 3 * time.Second

// collectEvidence sends one request to each server for all of drops, whose elements may be nil. It returns as
// soon as every order has enough evidence, so a silent member delays none that can do without it.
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
	type reply struct {
		server   clustermap.ServerID
		evidence []protocol.DropEvidence
	}
	replies := make(chan reply, len(requests))
	for server, volumes := range requests {
		go func() { replies <- reply{server, s.fetchEvidence(ctx, server, volumes)} }()
	}
	for pendingCount := len(requests); pendingCount > 0 && len(waiting) > 0; pendingCount-- {
		received := <-replies
		waiting = slices.DeleteFunc(waiting, func(drop *pendingDrop) bool {
			index := slices.IndexFunc(received.evidence, func(evidence protocol.DropEvidence) bool { return evidence.Report.Volume == drop.volume })
			if index >= 0 {
				drop.AddEvidence(received.server, &received.evidence[index])
			}
			return index >= 0 && drop.HasEnoughEvidence()
		})
	}
}

// fetchEvidence returns nil if server does not reply.
func (s *Service) fetchEvidence(ctx context.Context, server clustermap.ServerID, volumes []clustermap.VolumeID) []protocol.DropEvidence {
	if server == s.Node.ID {
		return s.buildEvidence(volumes)
	}
	evidence, err := protocol.GetDropEvidence.Call(ctx, s.Node.Client, s.Node.GetPeer(server), &volumes)
	if err != nil {
		return nil
	}
	return *evidence
}

// volumeFiles implements dropcheck.Server.
type volumeFiles struct {
	*Service
	volume clustermap.VolumeID
}

func (f volumeFiles) ListShardNeedles(shard protocol.ShardCopy) ([]photoid.ID, error) {
	return f.Shards.ListCopyNeedles(f.volume, shard)
}

func (f volumeFiles) ListLogNeedles() []photoid.ID { return f.Replicas.ListNeedleIDs(f.volume) }

func (f volumeFiles) IsLogNeedleIntact(id photoid.ID) bool { return f.Replicas.HasIntactNeedle(id) }

func (f volumeFiles) GetTombstones() tombstone.Log { return f.Members.GetJournalState(f.volume).Log }

func (f volumeFiles) FindMissingNeedles(ctx context.Context, server clustermap.ServerID, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
	if server == f.Node.ID {
		return f.handleFindMissingNeedles(ctx, nil, request)
	}
	return protocol.FindMissingNeedles.CallWithTimeout(ctx, peerTimeout, f.Node.Client, f.Node.GetPeer(server), request)
}

func (f volumeFiles) MergeTombstones(ctx context.Context, servers []clustermap.ServerID, tombstones []tombstone.Tombstone) []clustermap.ServerID {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	request := &protocol.MergeTombstonesRequest{Volume: f.volume, Tombstones: tombstone.EncodeList(tombstones)}
	merged := make([]clustermap.ServerID, len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		calls.Go(func() {
			if _, err := protocol.MergeTombstones.Call(ctx, f.Node.Client, f.Node.GetPeer(server), request); err == nil {
				merged[index] = server
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(merged, func(server clustermap.ServerID) bool { return server == 0 })
}
