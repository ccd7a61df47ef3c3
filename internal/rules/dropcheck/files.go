package dropcheck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// Server performs the I/O of a Verification, for one volume.
type Server interface {
	// ListShardNeedles returns the index of a local shard file. A damaged index is errcode.Corrupt.
	ListShardNeedles(shard protocol.ShardCopy) ([]photoid.ID, error)
	// ListLogNeedles returns the needles of every local log that is open.
	ListLogNeedles() []photoid.ID
	// VerifyLogNeedle reads a needle of ListLogNeedles back. Proven damage is errcode.Corrupt, and an unreadable block is errcode.ErrIO.
	VerifyLogNeedle(id photoid.ID) error
	LoadTombstones() (tombstone.Log, error)

	FindMissingNeedles(ctx context.Context, server clustermap.ServerID, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error)
	// MergeTombstones returns those of servers that have persisted tombstones.
	MergeTombstones(ctx context.Context, servers []clustermap.ServerID, tombstones []tombstone.Tombstone) []clustermap.ServerID
}

// Verdict is the result of a Verification.
type Verdict struct {
	// Approved is the order, less the files that must stay.
	Approved protocol.DropOrder
	// LogNeedleCount is the number of needles of the logs that were verified. Logs with any other must stay.
	LogNeedleCount int
	// Irreplaceable lists the shards that may hold the only copy of a photo.
	Irreplaceable []protocol.ShardCopy
	// Refusal joins the reasons why files stay. It is nil if none does.
	Refusal error

	// relocated lists the approved shards whose only evidence is another file of the server.
	relocated []protocol.ShardCopy
}

var errIrreplaceable = errcode.Conflict.Errorf("it may hold photos that the members lack")

// approveFile records the result of the check of a file, and reports whether the file may be erased.
func (d *Verdict) approveFile(name string, refusal error) bool {
	if refusal != nil {
		d.Refusal = errors.Join(d.Refusal, fmt.Errorf("%s is kept: %w", name, refusal))
	}
	return refusal == nil
}

// SelectFiles decides on the evidence so far. The verdict holds only while the local journal has the order's
// placement or none, and the caller must give no evidence under another placement until the files are erased.
// A witness erases the files that it has confirmed only under a later placement, so no two servers rely on each other.
func (v *Verification) SelectFiles(ctx context.Context, server Server) Verdict {
	verdict := Verdict{Approved: protocol.DropOrder{Order: v.order.Order}}
	if v.placement.IsFenced() {
		v.selectDiscardedFiles(&verdict, server)
		return verdict
	}
	check := fileCheck{v, server, v.listWitnesses()}
	if verdict.Refusal = v.checkQuorum(check.witnesses); verdict.Refusal != nil {
		return verdict
	}
	approved := &verdict.Approved
	for _, shard := range v.listOrderedShards() {
		if shard.Generation != v.placement.Generation && v.report.HasRelocatedCopy(shard) {
			approved.Shards, verdict.relocated = append(approved.Shards, shard), append(verdict.relocated, shard)
		} else if refusal := check.checkShard(ctx, shard); verdict.approveFile(describeShard(shard), refusal) {
			approved.Shards = append(approved.Shards, shard)
		} else if errors.Is(refusal, errIrreplaceable) {
			verdict.Irreplaceable = append(verdict.Irreplaceable, shard)
		}
	}
	if v.order.Replica || v.order.UnreadableLog {
		needles := server.ListLogNeedles()
		verdict.LogNeedleCount = len(needles)
		if verdict.approveFile("the log", check.checkLogs(ctx, needles)) {
			approved.Replica = v.order.Replica
			approved.UnreadableLog = v.order.UnreadableLog && verdict.approveFile("the unreadable log", check.checkUnreadableLog())
		}
	}
	approved.Journal = v.order.Journal && verdict.approveFile("the journal", check.checkJournal(ctx, approved))
	return verdict
}

func describeShard(shard protocol.ShardCopy) string {
	return fmt.Sprintf("shard %d of generation %s", shard.ShardIndex, shard.Generation)
}

// listOrderedShards returns the shards of the order that exist.
func (v *Verification) listOrderedShards() (shards []protocol.ShardCopy) {
	for _, shard := range v.report.Shards {
		if slices.Contains(v.order.Shards, shard.ShardCopy) {
			shards = append(shards, shard.ShardCopy)
		}
	}
	return shards
}

func (v *Verification) selectDiscardedFiles(verdict *Verdict, server Server) {
	if !v.isDiscarded() {
		verdict.Refusal = errcode.Conflict.Errorf("volume %s is %s, and no operator has discarded the files of this server", v.placement.Volume, v.placement.State)
		return
	}
	approved := &verdict.Approved
	approved.Shards, approved.Journal, verdict.LogNeedleCount = v.listOrderedShards(), v.order.Journal, len(server.ListLogNeedles())
	approved.Replica, approved.UnreadableLog = v.order.Replica && v.report.Replica != nil, v.order.UnreadableLog && v.report.HasUnreadableLog
}

// fileCheck checks single files against a quorum of witnesses.
type fileCheck struct {
	*Verification
	server    Server
	witnesses []witness
}

// hasCompleteIndex reports whether the witnesses' shards hold every acknowledged, undeleted photo of the volume.
func (c fileCheck) hasCompleteIndex() bool {
	return c.placement.State == clustermap.Sealed && !c.witnesses[0].shard.IsIncomplete
}

// isDiscarding reports whether the order discards photos, and the witnesses' shards show that some were omitted.
func (c fileCheck) isDiscarding() bool {
	return c.order.DiscardsOmitted && c.placement.State == clustermap.Sealed && !c.hasCompleteIndex()
}

func (c fileCheck) checkShard(ctx context.Context, shard protocol.ShardCopy) error {
	if shard.Generation == c.placement.Generation {
		if !c.hasVerifiedCopy(c.witnesses, shard) {
			return errcode.Conflict.Errorf("the member of its slot has no other verified copy")
		}
		return nil
	}
	if current := c.witnesses[0].shard; current != nil && slices.Contains(current.RetainedGenerations, shard.Generation) {
		return errcode.Conflict.Errorf("generation %s retains it", current.Generation)
	}
	needles, err := c.server.ListShardNeedles(shard)
	if c.isDiscarding() && !c.isDecodable(shard.Generation) && !errors.Is(err, errcode.ErrIO) {
		return nil
	}
	if errors.Is(err, errcode.Corrupt) {
		return c.requireCompleteIndex()
	} else if err != nil {
		return err
	}
	missing, isRelated, err := c.findMissingNeedles(ctx, needles)
	if err != nil || len(missing) == 0 {
		return err
	}
	// A file that shares no needle with the index may belong to another volume with the same ID.
	if !isRelated {
		return errIrreplaceable
	}
	return c.requireCompleteIndex() // The missing needles were then never acknowledged.
}

func (c fileCheck) requireCompleteIndex() error {
	if !c.hasCompleteIndex() {
		return errIrreplaceable
	}
	return nil
}

// checkLogs compares the present needles of the logs, so the age of the order does not matter.
func (c fileCheck) checkLogs(ctx context.Context, needles []photoid.ID) error {
	if c.placement.State != clustermap.Sealed {
		return errcode.Conflict.Errorf("volume %s is %s, expected %s", c.placement.Volume, c.placement.State, clustermap.Sealed)
	}
	missing, _, err := c.findMissingNeedles(ctx, needles)
	// The needles that a complete index lacks were never acknowledged.
	releasesCorruptNeedles := c.order.DiscardsOmitted || c.hasCompleteIndex()
	isNeeded := func(id photoid.ID) bool {
		err := c.server.VerifyLogNeedle(id)
		if errors.Is(err, errcode.ErrIO) {
			// An I/O error proves no damage, so the needle may be an omitted photo.
			return !c.hasCompleteIndex()
		}
		return !errors.Is(err, errcode.Corrupt)
	}
	if err == nil && len(missing) > 0 && (!releasesCorruptNeedles || slices.ContainsFunc(missing, isNeeded)) {
		return errIrreplaceable
	}
	return err
}

func (c fileCheck) checkUnreadableLog() error {
	if c.isDiscarding() {
		return nil
	}
	return c.requireCompleteIndex()
}

// checkJournal passes the tombstones on, because one that was never acknowledged may be on no member.
func (c fileCheck) checkJournal(ctx context.Context, approved *protocol.DropOrder) error {
	if len(approved.Shards) < len(c.report.Shards) || c.report.Replica != nil && !approved.Replica || c.report.HasUnreadableLog && !approved.UnreadableLog {
		return errcode.Conflict.Errorf("the server keeps other files of volume %s", c.placement.Volume)
	}
	tombstones, err := c.server.LoadTombstones()
	if err != nil {
		return err
	}
	var lacking []clustermap.ServerID
	for _, member := range c.witnesses {
		if len(tombstones.Entries) > 0 && member.TombstoneDigest != tombstones.Digest {
			lacking = append(lacking, member.server)
		}
	}
	merged := c.server.MergeTombstones(ctx, lacking, tombstones.Entries)
	return c.checkQuorum(slices.DeleteFunc(slices.Clone(c.witnesses), func(member witness) bool {
		return slices.Contains(lacking, member.server) && !slices.Contains(merged, member.server)
	}))
}

// findMissingNeedles returns the needles that no witness has stored or deleted, and whether any needle is stored.
// The witnesses of a sealed volume share one index, so it asks only those with distinct journals. Before the seal,
// it asks those with a log. It fails only if none replies.
func (c fileCheck) findMissingNeedles(ctx context.Context, needles []photoid.ID) (missing []photoid.ID, isRelated bool, err error) {
	isSealed, generation := c.placement.State == clustermap.Sealed, clustermap.Generation(0)
	if isSealed {
		generation = c.placement.Generation
	}
	missing = needles
	repliedDigests := map[uint64]bool{}
	for _, member := range c.witnesses {
		if len(missing) == 0 || isSealed && repliedDigests[member.TombstoneDigest] || !isSealed && !c.placement.HasReplica(member.server) {
			continue
		}
		request := &protocol.FindMissingNeedlesRequest{Volume: c.placement.Volume, Generation: generation, Needles: missing}
		response, callErr := c.server.FindMissingNeedles(ctx, member.server, request)
		if callErr != nil {
			err = callErr
			continue
		}
		missing, isRelated, repliedDigests[member.TombstoneDigest] = response.Missing, isRelated || response.StoredCount > 0, true
	}
	if len(repliedDigests) > 0 {
		err = nil
	}
	return missing, isRelated, err
}
