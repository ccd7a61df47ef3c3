package lifecycle

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var (
	restoreRequest   = protocol.Operation{Kind: protocol.OperationRestore}
	destroyedRequest = protocol.Operation{Kind: protocol.OperationRestore, AreOldMembersDestroyed: true}
	salvageRequest   = protocol.Operation{Kind: protocol.OperationSalvage, AreOldMembersDestroyed: true}
	reopenRequest    = protocol.Operation{Kind: protocol.OperationSalvage, AreReplacedIDsDeleted: true}
)

func fenceAs(state clustermap.State) func(*fixture) {
	return func(f *fixture) {
		f.record.Placement.State, f.record.KeepsHolders = state, true
		f.record.Placement.Epoch.Counter++
	}
}

// newLostFixture returns a sealed volume whose first lostCount members are down.
func newLostFixture(t *testing.T, lostCount int) *fixture {
	f := newFixture(t, clustermap.Sealed)
	f.stopServers(f.record.Placement.Members[:lostCount]...)
	return f
}

func (f *fixture) forceEpoch(request protocol.Operation) error {
	placement, err := ForcePlacement(&f.environment, f.record, &request, f.reports)
	if err == nil {
		f.record.Placement, f.record.Intents = placement, []Intent{{Operation: 1, Kind: request.Kind}}
	}
	return err
}

func (f *fixture) restartMembers() {
	for index := range f.reports {
		f.reports[index].SyncedEpoch = clustermap.Epoch{}
	}
}

func TestForcedEpochNeedsEnoughWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount     int
		prepare       func(*fixture)
		request       protocol.Operation
		expectedError string
	}{
		"a quorum":               {4, nil, destroyedRequest, "repairs it by itself"},
		"9 witnesses":            {5, nil, restoreRequest, ""},
		"8 witnesses":            {6, nil, restoreRequest, "8 members can confirm its new epoch, expected 9"},
		"8 witnesses, destroyed": {6, nil, destroyedRequest, ""},
		"no witness, destroyed":  {14, nil, destroyedRequest, ""},
		"a damaged journal":      {5, func(f *fixture) { f.editReport(14).HasDamagedJournal = true }, restoreRequest, "8 members"},
		"a slot with two holders": {5, func(f *fixture) {
			f.record.Placement.MoveTarget, f.record.Placement.MoveSlot = 99, 13
			f.stopServers(99)
		}, restoreRequest, "8 members"},
		"no sync under the epoch":                       {5, func(f *fixture) { f.record.Placement.Epoch.Counter++ }, restoreRequest, "expected 10"},
		"no sync under an epoch that keeps the holders": {5, func(f *fixture) { f.record.Placement.Epoch.Counter++; f.record.KeepsHolders = true }, restoreRequest, ""},
		"a member still runs":                           {6, func(f *fixture) { f.setFault(1, protocol.FaultIsolated) }, destroyedRequest, "is not destroyed"},
		"a retirement that has left files":              {4, fenceAs(clustermap.Retired), reopenRequest, ""},
		"a retirement that has released every file": {4, func(f *fixture) {
			fenceAs(clustermap.Retired)(f)
			f.editReport(14).Discard = &protocol.DiscardRecord{CoversAll: true}
		}, reopenRequest, "is retired"},
		"a retirement in progress": {4, func(f *fixture) {
			fenceAs(clustermap.Retired)(f)
			f.record.Intents = []Intent{{Kind: protocol.OperationRetire}}
		}, reopenRequest, "is in progress"},
		"an earlier release's fence":                       {4, fenceAs(clustermap.Salvaged), reopenRequest, ""},
		"an earlier release's fence, all members live":     {0, fenceAs(clustermap.Salvaging), reopenRequest, ""},
		"an earlier release's fence, 9 witnesses":          {5, fenceAs(clustermap.Salvaged), reopenRequest, "expected 10"},
		"an earlier release's fence, replaced IDs unknown": {4, fenceAs(clustermap.Salvaged), salvageRequest, "--replaced-ids"},
		"salvage from 6":          {8, nil, salvageRequest, ""},
		"salvage from 5":          {9, nil, salvageRequest, "must know the deletes"},
		"salvage after a restart": {5, (*fixture).restartMembers, salvageRequest, "--trust-restarted-members"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLostFixture(t, test.lostCount)
			if test.prepare != nil {
				test.prepare(f)
			}
			if test.expectedError != "" {
				require.ErrorContains(t, f.forceEpoch(test.request), test.expectedError)
				return
			}
			require.NoError(t, f.forceEpoch(test.request))
			placement := f.record.Placement
			require.True(t, placement.NeedsTombstones)
			require.Equal(t, clustermap.AllSlots>>test.lostCount<<test.lostCount, placement.WitnessSlots)
			for _, member := range placement.Members {
				require.True(t, f.environment.GetServer(member).IsLive)
			}
		})
	}
}

func TestRepeatedRestoreSkipsTheRetryDelay(t *testing.T) {
	f := newLostFixture(t, 5)
	require.NoError(t, f.forceEpoch(restoreRequest))
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.planner.StartJob(f.planAfter(0).Job, f.reports)
	f.planner.FinishJob(nil, errors.New("the backup is not mounted"), f.environment.Now)
	require.Nil(t, f.planAfter(0).Job)

	f.record.Intents = append(f.record.Intents, Intent{Operation: 2, Kind: protocol.OperationRestore})
	require.NotNil(t, f.planAfter(0).Job)
}

func TestSalvageFollowsARebuildThatHasFailedOnACorruptShard(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	for index := range clustermap.ParityShardCount {
		f.reports[index].Shards = nil
	}
	f.editReport(5).Shards[0].IsCorrupt = true
	rebuild := f.startJob(protocol.JobRebuild)
	f.planner.FinishJob(nil, errcode.Unavailable, f.environment.Now)
	require.Negative(t, rebuild.FailureTolerance)

	f.editReport(5).Shards = nil
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationSalvage}}
	require.Equal(t, clustermap.SlotSet(0b11111), f.planUntilJob().MissingShards)
}

func TestForcedEpochServesOnlyAfterEveryWitnessIsMerged(t *testing.T) {
	f := newLostFixture(t, 5)
	require.NoError(t, f.forceEpoch(restoreRequest))
	require.Nil(t, f.planAfter(0).Job, "no quorum has the epoch")
	f.reportSyncs(f.record.Placement.Members[:]...)

	f.stopServers(14)
	decision := f.planAfter(0)
	require.Nil(t, decision.Job)
	require.Contains(t, decision.WaitReason, "--old-members-destroyed")
	require.ErrorContains(t, f.forceEpoch(restoreRequest), "--old-members-destroyed", "the new members are no witnesses")
	delete(f.downTimes, 14)

	merge := f.runJob(protocol.JobMergeJournals, protocol.JobStatus{})
	require.Len(t, merge.Sources, 9)
	require.True(t, merge.Imports)
	f.planner = Planner{}
	f.runJob(protocol.JobMergeJournals, protocol.JobStatus{})
	require.True(t, f.record.Placement.NeedsTombstones)
	f.planAfter(0)
	require.False(t, f.record.Placement.NeedsTombstones)

	f.reportSyncs(f.record.Placement.Members[:]...)
	encode := f.runJob(protocol.JobEncode, protocol.JobStatus{})
	require.True(t, encode.Imports)
	require.Equal(t, clustermap.SlotSet(0b11111), encode.MissingShards)
	f.planAfter(0)
	require.Equal(t, encode.Generation, f.record.Placement.Generation)
	require.True(t, f.record.Intents[0].IsCommitted)
}

func TestFailedRestoreStillMergesTheTombstonesOfItsSource(t *testing.T) {
	for _, isFromPeer := range []bool{false, true} {
		f := newLostFixture(t, 5)
		f.restartMembers()
		require.NoError(t, f.forceEpoch(protocol.Operation{Kind: protocol.OperationRestore, AreOldMembersDestroyed: true, IsFromPeer: isFromPeer}))
		f.reportSyncs(f.record.Placement.Members[:]...)
		f.record.Intents = nil
		merge := f.planAfter(0).Job
		require.True(t, merge.Imports)
		require.Equal(t, isFromPeer, merge.IsFromPeer)

		// The witnesses have caught up from the new members, which proves nothing.
		require.ErrorContains(t, f.forceEpoch(salvageRequest), "--accept-lost-deletes")
		f.stopServers(14)
		require.NoError(t, f.forceEpoch(destroyedRequest))
		require.Equal(t, clustermap.BackupTombstones, f.record.Placement.TombstoneSource)

		f.reportSyncs(f.record.Placement.Members[:]...)
		require.NoError(t, f.forceEpoch(protocol.Operation{Kind: protocol.OperationSalvage, AcceptsLostDeletes: true}))
		require.False(t, f.planAfter(0).Job.Imports)
	}
}

func TestFailedRestoreNeedsNoSourceBesideSixCurrentWitnesses(t *testing.T) {
	f := newLostFixture(t, 5)
	require.NoError(t, f.forceEpoch(restoreRequest))
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.record.Intents = nil
	require.False(t, f.planAfter(0).Job.Imports)
}

func TestRecoveryForcesAnEpochIfLiveMembersCannotCatchUp(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.restartMembers()
	for _, server := range f.record.Placement.Members[:9] {
		f.editReport(server).HasDamagedJournal = true
	}
	require.ErrorContains(t, f.forceEpoch(salvageRequest), "--accept-lost-deletes")
	require.NoError(t, f.forceEpoch(destroyedRequest))
	require.Equal(t, clustermap.BackupTombstones, f.record.Placement.TombstoneSource)
	require.Equal(t, 5, f.record.Placement.WitnessSlots.CountSlots())
}
