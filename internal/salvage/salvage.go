// Package salvage saves the surviving photos of a volume that has lost its quorum for good.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/shardjob"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// Salvager salvages volumes into one directory.
type Salvager struct {
	// Client must authenticate as a node for SalvageVolume, because listings and tombstones hold cookies.
	Client *transport.Client
	Leader *leaderclient.Client
	// OutputDirectory must exist. It gets one subdirectory per volume.
	OutputDirectory string
	// Timeout bounds each request to the leader, and each request for a journal.
	Timeout    time.Duration
	OnProgress func(doneCount, totalCount int64)
	// OnPermitWait, if set, receives the leader's reason once per fence that waits for upload permits to expire.
	OnPermitWait func(reason error)
	// TrustsRestartedMembers is the operator's statement that no live member's disk has returned to an earlier state.
	TrustsRestartedMembers bool
}

// Result describes the salvage of one volume. It holds no cookie.
type Result struct {
	Volume       clustermap.VolumeID `json:"volume"`
	SavedCount   int                 `json:"saved_count"`
	DeletedCount int                 `json:"deleted_count"`
	// EarlierCount counts the photos that only an earlier run could save, and that are not in the output directory.
	EarlierCount int `json:"saved_earlier_count,omitempty"`
	// Lost holds "volume/key" for each listed, undeleted photo that could not be saved.
	Lost []string `json:"lost"`
	// IsIncomplete is set if photos may be lost that no surviving index or log lists.
	IsIncomplete bool `json:"incomplete"`
	// hasLostPhoto is set for the data shards of the photos in Lost.
	hasLostPhoto map[int]bool
	// isListed is set for the generations whose index this run has read.
	isListed map[clustermap.Generation]bool
}

// SalvageVolume fences a volume for good and saves its photos. Repeating it also saves what the servers
// that have returned since hold.
func (s *Salvager) SalvageVolume(ctx context.Context, volume clustermap.VolumeID) (*Result, error) {
	if _, _, err := s.commitFence(ctx, &protocol.Operation{Kind: protocol.OperationSalvage, Volumes: []clustermap.VolumeID{volume}}); err != nil {
		return nil, err
	}
	placement, err := s.fetchPlacement(ctx, volume, clustermap.Salvaging)
	if err != nil {
		return nil, err
	}
	// A former member may still hold files.
	servers, err := s.fetchLiveServers(ctx)
	if err != nil {
		return nil, err
	}
	found, err := s.fenceServers(ctx, placement, servers)
	if err != nil {
		return nil, err
	}
	// A member that the fence did not reach serves reads until its lease expires.
	if !wait.Sleep(ctx, readbarrier.Duration) {
		return nil, context.Cause(ctx)
	}
	self := &node.Node{Map: clustermap.NewMap(), Client: s.Client, Pacer: ioscheduler.NewServerPacer()}
	self.Map.MergeServers(servers...)
	export, err := shardjob.OpenExport(ctx, self, placement, found.logHolders, found.shardHolders)
	if err != nil {
		return nil, fmt.Errorf("list the photos: %w", err)
	}
	result, err := s.savePhotos(ctx, volume, export, found)
	if err != nil {
		return nil, err
	}
	if err := s.storeRecords(ctx, placement, servers, found.bootIDs, func(server clustermap.ServerID) protocol.SalvageRecord { return found.GetRecord(server, result) }); err != nil {
		return nil, err
	}
	return result, s.finishSalvage(ctx, volume)
}

// finishSalvage waits for the heartbeats that carry the records, without which the leader replies errcode.Conflict.
func (s *Salvager) finishSalvage(ctx context.Context, volume clustermap.VolumeID) error {
	return wait.Retry(ctx, s.Timeout, protocol.HeartbeatInterval/10, func() (bool, error) {
		_, err := s.startOperation(ctx, &protocol.Operation{Kind: protocol.OperationFinishSalvage, Volumes: []clustermap.VolumeID{volume}})
		return errors.Is(err, errcode.Conflict), err
	})
}
