package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Replica performs the I/O of a Recovery, for one log.
type Replica interface {
	// GetListedPlacement returns the journal's placement if it lists the server as a replica, or nil.
	GetListedPlacement() *clustermap.Placement
	IsJournalCaughtUp() bool
	HasUploadMark() bool
	// SyncJournal returns once a quorum has granted polls that started after the call.
	SyncJournal(ctx context.Context) error
	// ConfirmBoots completes a readbarrier.BootQuery. The calls to superseded processes of the peers then fail.
	ConfirmBoots(ctx context.Context, placement *clustermap.Placement) error
	// ApplyFreezeMark persists the committed route of a peer, which may be nil.
	ApplyFreezeMark(route *clustermap.Route) error

	ProbeLog(ctx context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error)
	ListNeedles(ctx context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error)
	// CopyNeedles skips the needles that are corrupt on peer, and stops at any other error.
	CopyNeedles(ctx context.Context, peer clustermap.ServerID, needles []protocol.NeedleSummary) error
	HasNeedle(id photoid.ID) bool
	// ListOwnLog returns what ListNeedles returns to a peer. It may list needles of other files than the log.
	ListOwnLog() *protocol.ListNeedlesResponse
}

// Recovery is the catch-up of one log.
type Recovery struct {
	self    clustermap.ServerID
	replica Replica
	// hasConfirmedBoots stays true, because any later boot of a peer lists this log before it takes uploads.
	hasConfirmedBoots bool
	// copiedBootIDs holds the last log of each peer that was copied while another peer was down.
	copiedBootIDs map[clustermap.ServerID]clustermap.BootID
}

// peerLog names the log of a peer under one boot ID.
type peerLog struct {
	peer   clustermap.ServerID
	bootID clustermap.BootID
}

var errNotListed = errcode.Unavailable.Errorf("journal has not caught up, or no longer lists the replica")

// NewRecovery returns the recovery of the log on server self.
func NewRecovery(self clustermap.ServerID, replica Replica) *Recovery {
	return &Recovery{self: self, replica: replica, copiedBootIDs: map[clustermap.ServerID]clustermap.BootID{}}
}

// MergePeers returns nil if the log holds every acknowledged upload and the journal every freeze mark.
// The caller repeats it until then.
func (r *Recovery) MergePeers(ctx context.Context) error {
	placement := r.replica.GetListedPlacement()
	if placement == nil || !r.replica.IsJournalCaughtUp() {
		return errNotListed
	}
	if !r.hasConfirmedBoots {
		if err := r.replica.ConfirmBoots(ctx, placement); err != nil {
			return err
		}
		r.hasConfirmedBoots = true
	}
	sources, err := r.probePeers(ctx, placement)
	if err != nil {
		return errors.Join(err, r.copySurvivors(ctx, sources, placement))
	}
	listings, err := r.mergeLogs(ctx, sources, placement)
	if err != nil {
		return err
	}
	own := r.replica.ListOwnLog()
	if unmerged := r.selectMissing(own.Needles); len(unmerged) > 0 {
		return errcode.Unavailable.Errorf("needle %s is only in a log that could not be merged", unmerged[0].ID.Redacted())
	}
	// Peers that have dropped their logs and journals would have answered as new, empty replicas.
	// A sync that starts after the listings reveals the epoch that made the logs obsolete.
	if err := r.replica.SyncJournal(ctx); err != nil {
		return err
	}
	if r.replica.GetListedPlacement() == nil {
		return errNotListed
	}
	if !HasCaughtUpLog(listings) && mayAllLackAnUpload(append(listings, own), r.replica.HasUploadMark()) {
		return errcode.Unavailable.Errorf("a lost or damaged log may have held needles that the others lack")
	}
	return nil
}

// probePeers returns the logs of the peers that answer, and the errors of the others.
func (r *Recovery) probePeers(ctx context.Context, placement *clustermap.Placement) (sources []peerLog, failures error) {
	for _, peer := range placement.Replicas {
		if peer == r.self {
			continue
		}
		response, err := r.replica.ProbeLog(ctx, peer, placement)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("replica %s: %w", peer, err))
			continue
		}
		sources = append(sources, peerLog{peer, response.BootID})
	}
	return sources, failures
}

// copySurvivors restores redundancy while a peer is down. It copies each log once.
func (r *Recovery) copySurvivors(ctx context.Context, sources []peerLog, placement *clustermap.Placement) error {
	for _, source := range sources {
		if r.copiedBootIDs[source.peer] != source.bootID {
			if _, err := r.mergeLogs(ctx, []peerLog{source}, placement); err != nil {
				return err
			}
			r.copiedBootIDs[source.peer] = source.bootID
		}
	}
	return nil
}

// mergeLogs succeeds if the log then holds every needle of sources. A needle that is unreadable in one
// source may come from another.
func (r *Recovery) mergeLogs(ctx context.Context, sources []peerLog, placement *clustermap.Placement) ([]*protocol.ListNeedlesResponse, error) {
	var listings []*protocol.ListNeedlesResponse
	var missing []protocol.NeedleSummary
	var copyErr error
	for _, source := range sources {
		listing, err := r.listPeer(ctx, source, placement)
		if err != nil {
			return nil, fmt.Errorf("replica %s: %w", source.peer, err)
		}
		needles := r.selectMissing(listing.Needles)
		copyErr = errors.Join(copyErr, r.replica.CopyNeedles(ctx, source.peer, needles))
		listings, missing = append(listings, listing), append(missing, needles...)
	}
	if missing = r.selectMissing(missing); len(missing) > 0 {
		return nil, cmp.Or(copyErr, errcode.Corrupt.Errorf("no peer has an intact copy of needle %s", missing[0].ID.Redacted()))
	}
	return listings, nil
}

func (r *Recovery) listPeer(ctx context.Context, source peerLog, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	listing, err := r.replica.ListNeedles(ctx, source.peer, placement)
	if err != nil {
		return nil, err
	}
	if err := checkBootID(source.bootID, listing); err != nil {
		return nil, err
	}
	return listing, r.replica.ApplyFreezeMark(listing.Route)
}

func (r *Recovery) selectMissing(needles []protocol.NeedleSummary) (missing []protocol.NeedleSummary) {
	for _, summary := range needles {
		if !r.replica.HasNeedle(summary.ID) {
			missing = append(missing, summary)
		}
	}
	return missing
}
