package journalsync

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// replicationPageLength limits the tombstones of one call to 64 KiB.
	replicationPageLength    = 4096
	replicationRetryInterval = 250 * time.Millisecond
)

// ReplicateTombstones returns nil once tombstones are as durable as those of an acknowledged delete. A journal also
// holds those of failed deletes and of cancellations, which may be on no other member.
func (t *Table) ReplicateTombstones(ctx context.Context, volume clustermap.VolumeID, tombstones []tombstone.Tombstone) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pages [][]byte
	for page := range slices.Chunk(tombstones, replicationPageLength) {
		pages = append(pages, tombstone.EncodeList(page))
	}
	if len(pages) == 0 {
		return nil
	}
	return wait.Retry(ctx, readbarrier.QuorumTimeout, replicationRetryInterval, func() (bool, error) {
		placement := t.GetPlacement(volume)
		if placement == nil || !placement.HasMember(t.node.ID) {
			return false, t.newNotMemberError(volume)
		}
		err := t.runReplicationRounds(ctx, placement, pages)
		return err != nil, err
	})
}

// runReplicationRounds runs the two rounds of a delete once. The second carries no tombstone, because it counts only
// the members that confirm under the epoch and the boot ID with which they stored pages.
func (t *Table) runReplicationRounds(ctx context.Context, placement *clustermap.Placement, pages [][]byte) error {
	// The clock of deletion stays at zero, so it starts another round only for a quorum or a newer epoch.
	deletion := readbarrier.NewDeletion(placement, 0)
	firstRound := deletion.TakeNextStep(0).Round
	lastFailure := "members are catching up or have another epoch"
	for reply := range t.streamPages(ctx, placement, pages) {
		if reply.Err != nil {
			lastFailure = fmt.Sprintf("server %s: %v", reply.Item, reply.Err)
			continue
		}
		deletion.HandleReply(firstRound, reply.Item, reply.Value)
		secondRound := deletion.TakeNextStep(0).Round
		if secondRound == nil {
			continue
		}
		for confirmation := range t.streamPages(ctx, secondRound.Placement, [][]byte{nil}) {
			if confirmation.Err == nil {
				deletion.HandleReply(secondRound, confirmation.Item, confirmation.Value)
			}
			if deletion.HasQuorum() {
				return nil
			}
		}
		break
	}
	return errcode.Unavailable.Errorf("fewer than %d slots have stored the tombstones of volume %s: %s", clustermap.QuorumSize, placement.Volume, lastFailure)
}

// streamPages sends pages to each holder in order, and yields its last response. It is an error if a holder's responses
// differ in their epoch or boot ID, because it may then have lost the earlier pages.
func (t *Table) streamPages(ctx context.Context, placement *clustermap.Placement, pages [][]byte) iter.Seq[parallel.Result[clustermap.ServerID, *protocol.TombstoneResponse]] {
	var holders []clustermap.ServerID
	for _, server := range placement.Holders() {
		holders = append(holders, server)
	}
	route := t.node.Map.BuildRoute(placement)
	return parallel.Stream(holders, func(server clustermap.ServerID) (last *protocol.TombstoneResponse, err error) {
		for _, page := range pages {
			// CallBlocking bounds the call to the local member, whose disk may hang.
			callCtx, cancel := context.WithTimeout(ctx, readbarrier.RoundTimeout)
			results, err := wait.CallBlocking(callCtx, 0, func() (*[]protocol.TombstoneResult, error) {
				return t.sendTombstones(server, &[]protocol.TombstoneRequest{{Route: route, Tombstones: page}})
			})
			if cancel(); err != nil {
				return nil, err
			}
			result := &(*results)[0]
			if result.Error != nil {
				return nil, result.Error
			}
			if last != nil && (last.Epoch != result.Response.Epoch || last.BootID != result.Response.BootID) {
				return nil, errcode.Unavailable.Errorf("its epoch or boot ID has changed between two pages")
			}
			last = &result.Response
		}
		return last, nil
	})
}
