package dropcheck

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// The simulation drives this package too. These tests cover the damage that it does not model.

const (
	formerMember      clustermap.ServerID   = 100
	currentGeneration clustermap.Generation = 9
)

var (
	indexedNeedle, unindexedNeedle = photoid.ID{Key: 1}, photoid.ID{Key: 2}
	oldShard                       = protocol.ShardCopy{Generation: 8, InstallID: 1}
)

// fixture is a former member of a sealed volume, whose members have indexed indexedNeedle.
type fixture struct {
	order       protocol.DropOrder
	report      protocol.VolumeReport
	memberShard protocol.ShardReport
	memberCount int
	// otherShards holds the members' further shards, by slot.
	otherShards  map[int][]protocol.ShardReport
	needles      []photoid.ID
	indexErr     error
	needleErrors map[photoid.ID]error
	tombstones   tombstone.Contents
	mergeCount   int
}

func (f *fixture) ListShardNeedles(protocol.ShardCopy) ([]photoid.ID, error) {
	return f.needles, f.indexErr
}
func (f *fixture) ListLogNeedles() []photoid.ID           { return f.needles }
func (f *fixture) VerifyLogNeedle(id photoid.ID) error    { return f.needleErrors[id] }
func (f *fixture) LoadTombstones() (tombstone.Log, error) { return f.tombstones.Log, nil }

func (f *fixture) FindMissingNeedles(_ context.Context, _ clustermap.ServerID, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
	return ClassifyNeedles(request.Needles, []photoid.ID{indexedNeedle}, func(photoid.ID) bool { return false }), nil
}

func (f *fixture) MergeTombstones(_ context.Context, servers []clustermap.ServerID, _ []tombstone.Tombstone) []clustermap.ServerID {
	return servers[:min(f.mergeCount, len(servers))]
}

func selectFiles(changes ...func(*fixture)) (*fixture, Verdict) {
	placement := &clustermap.Placement{State: clustermap.Sealed, Generation: currentGeneration}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	f := &fixture{memberCount: clustermap.QuorumSize, needles: []photoid.ID{indexedNeedle}}
	f.order.Route, f.memberShard.Generation = &clustermap.Route{Placement: placement}, currentGeneration
	for _, change := range changes {
		change(f)
	}
	verification := NewVerification(formerMember, &f.order, f.report)
	for slot, member := range placement.Members[:f.memberCount] {
		f.memberShard.ShardIndex = slot
		verification.AddEvidence(member, &protocol.DropEvidence{Placement: placement, Report: protocol.VolumeReport{Shards: append(f.otherShards[slot], f.memberShard)}})
	}
	return f, verification.SelectFiles(context.Background(), f)
}

func dropShard(f *fixture) {
	f.order.Shards, f.report.Shards = []protocol.ShardCopy{oldShard}, []protocol.ShardReport{{ShardCopy: oldShard}}
}
func dropLog(f *fixture)           { f.order.Replica = true }
func dropUnreadableLog(f *fixture) { f.order.UnreadableLog = true }
func dropJournal(f *fixture) {
	f.order.Journal = true
	f.tombstones.Apply(tombstone.Update{Tombstones: []tombstone.Tombstone{tombstone.New(unindexedNeedle, 100)}})
}
func addUnindexedNeedle(f *fixture) { f.needles = append(f.needles, unindexedNeedle) }
func markIncomplete(f *fixture)     { f.memberShard.IsIncomplete = true }
func discardOmitted(f *fixture)     { f.order.DiscardsOmitted = true }
func corruptNeedles(f *fixture) {
	f.needleErrors = map[photoid.ID]error{unindexedNeedle: errcode.Corrupt}
}
func failNeedleRead(f *fixture) {
	f.needleErrors = map[photoid.ID]error{unindexedNeedle: errcode.ErrIO}
}
func addIntactNeedle(f *fixture) { f.needles = append(f.needles, photoid.ID{Key: 3}) }
func corruptIndex(f *fixture)    { f.indexErr = errcode.Corrupt }
func failIndexRead(f *fixture)   { f.indexErr = errcode.Unavailable }
func retainShard(f *fixture) {
	f.memberShard.RetainedGenerations = []clustermap.Generation{oldShard.Generation}
}
func stopMember(f *fixture)    { f.memberCount-- }
func mergeOnQuorum(f *fixture) { f.mergeCount = clustermap.QuorumSize }
func failOneMerge(f *fixture)  { f.mergeCount-- }

// addCopy gives the server a second file of oldShard.
func addCopy(installID clustermap.InstallID, isVerified bool) func(*fixture) {
	return func(f *fixture) {
		added := protocol.ShardReport{ShardCopy: protocol.ShardCopy{Generation: oldShard.Generation, InstallID: installID}, IsVerified: isVerified}
		f.report.Shards = append(f.report.Shards, added)
	}
}

// addOldShards gives the members 9 intact shards of the generation of oldShard, and a tenth that counts as corrupt.
func addOldShards(awaitsReadBack bool) func(*fixture) {
	return func(f *fixture) {
		f.otherShards = map[int][]protocol.ShardReport{}
		for slot := range clustermap.DataShardCount {
			shard := protocol.ShardReport{ShardCopy: protocol.ShardCopy{Generation: oldShard.Generation, ShardIndex: slot}, IsCorrupt: slot == 1}
			shard.AwaitsReadBack = shard.IsCorrupt && awaitsReadBack
			f.otherShards[slot] = []protocol.ShardReport{shard}
		}
	}
}

func TestFileIsErasedOnlyWithItsEvidence(t *testing.T) {
	type changes = []func(*fixture)
	for name, testCase := range map[string]struct {
		changes  changes
		isErased bool
	}{
		"indexed shard":                          {changes{dropShard}, true},
		"indexed shard with nine witnesses":      {changes{dropShard, stopMember}, false},
		"shard with an unacknowledged needle":    {changes{dropShard, addUnindexedNeedle}, true},
		"shard with an omitted needle":           {changes{dropShard, addUnindexedNeedle, markIncomplete}, false},
		"discarded shard":                        {changes{dropShard, addUnindexedNeedle, markIncomplete, discardOmitted}, true},
		"discarded shard that is retained":       {changes{dropShard, markIncomplete, discardOmitted, retainShard}, false},
		"discarded shard beside a corrupt one":   {changes{dropShard, addUnindexedNeedle, markIncomplete, discardOmitted, addOldShards(false)}, true},
		"discarded shard beside a read-back":     {changes{dropShard, addUnindexedNeedle, markIncomplete, discardOmitted, addOldShards(true)}, false},
		"retained shard with a later copy":       {changes{dropShard, retainShard, addCopy(2, true)}, true},
		"retained shard with an earlier copy":    {changes{dropShard, retainShard, addCopy(0, true)}, false},
		"retained shard with an unverified copy": {changes{dropShard, retainShard, addCopy(2, false)}, false},
		"corrupt index":                          {changes{dropShard, corruptIndex}, true},
		"corrupt index of an incomplete volume":  {changes{dropShard, corruptIndex, markIncomplete}, false},
		"index that fails temporarily":           {changes{dropShard, failIndexRead}, false},
		"indexed log":                            {changes{dropLog}, true},
		"discarded log with an intact needle":    {changes{dropLog, addUnindexedNeedle, markIncomplete, discardOmitted}, false},
		"log with a corrupt needle":              {changes{dropLog, addUnindexedNeedle, corruptNeedles, markIncomplete}, false},
		"log with an unacknowledged needle":      {changes{dropLog, addUnindexedNeedle}, false},
		"log with that needle corrupt":           {changes{dropLog, addUnindexedNeedle, corruptNeedles}, true},
		"discarded log with a corrupt needle":    {changes{dropLog, addUnindexedNeedle, corruptNeedles, markIncomplete, discardOmitted}, true},
		"log with that needle unreadable":        {changes{dropLog, addUnindexedNeedle, failNeedleRead}, true},
		"discarded log with an I/O error":        {changes{dropLog, addUnindexedNeedle, failNeedleRead, markIncomplete, discardOmitted}, false},
		"log with corrupt and intact needles":    {changes{dropLog, addUnindexedNeedle, corruptNeedles, addIntactNeedle}, false},
		"discarded log with both kinds":          {changes{dropLog, addUnindexedNeedle, corruptNeedles, addIntactNeedle, markIncomplete, discardOmitted}, false},
		"unreadable log":                         {changes{dropUnreadableLog}, true},
		"unreadable log of an incomplete volume": {changes{dropUnreadableLog, markIncomplete}, false},
		"discarded unreadable log":               {changes{dropUnreadableLog, markIncomplete, discardOmitted}, true},
		"journal merged by a quorum":             {changes{dropJournal, mergeOnQuorum}, true},
		"journal merged by nine members":         {changes{dropJournal, mergeOnQuorum, failOneMerge}, false},
		"journal beside a shard that stays":      {changes{dropJournal, mergeOnQuorum, dropShard, retainShard}, false},
	} {
		_, verdict := selectFiles(testCase.changes...)
		assert.Equal(t, testCase.isErased, !verdict.Approved.IsEmpty(), name)
		assert.Equal(t, testCase.isErased, verdict.Refusal == nil, "%s: %v", name, verdict.Refusal)
	}
}

func TestVerdictExpiresWithTheLocalState(t *testing.T) {
	f, verdict := selectFiles(dropLog)
	placement := f.order.Route.Placement
	sibling := *placement
	slices.Reverse(sibling.Members[:])
	assert.NoError(t, verdict.CheckCurrent(formerMember, placement, f.report, len(f.needles)))
	assert.ErrorIs(t, verdict.CheckCurrent(formerMember, placement, f.report, len(f.needles)+1), errcode.Conflict)
	assert.ErrorIs(t, verdict.CheckCurrent(formerMember, &sibling, f.report, len(f.needles)), errcode.Conflict)
	assert.ErrorIs(t, verdict.CheckCurrent(formerMember, nil, protocol.VolumeReport{Epoch: clustermap.Epoch{Counter: 1}}, len(f.needles)), errcode.Conflict)
}

func TestVerdictExpiresWithTheRelocatedCopy(t *testing.T) {
	f, verdict := selectFiles(dropShard, retainShard, addCopy(2, true))
	checkCurrent := func() error { return verdict.CheckCurrent(formerMember, nil, f.report, 0) }
	assert.NoError(t, checkCurrent())
	f.report.Shards[1].IsVerified, f.report.Shards[1].IsCorrupt = false, true
	assert.ErrorIs(t, checkCurrent(), errcode.Conflict, "the copy is corrupt")
	f.report.Shards = f.report.Shards[:1]
	assert.ErrorIs(t, checkCurrent(), errcode.Conflict, "the directory of the copy has failed")
}
