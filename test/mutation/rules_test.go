package mutation_test

import (
	"slices"
	"strconv"
)

// promiseRules are the rules without which the simulation breaks a promise.
var promiseRules = slices.Concat(barrierRules, bootRules, lostJournalRules, olderEpochRules, deleteRules, replicaRules, lifecycleRules, moveRules, masterRecoveryRules, salvageRules, dropRules)

// oneTombstonePerResponse makes deltas partial, because a run has few tombstones.
var oneTombstonePerResponse = replaceValue("rules/readbarrier/answer.go", ":= «maxTombstonesPerResponse»", "1")

func withReadQuorum(slotCount int) []edit {
	return replaceValue("rules/readbarrier/read.go", "clustermap.ReadQuorumSize", strconv.Itoa(slotCount))
}

var barrierRules = []rule{
	{"a read needs 6 slots beside a move", "five-stale-slots-in-a-move", withReadQuorum(5)},
	{"a read needs 6 slots beside a twin", "five-stale-slots-with-a-twin", withReadQuorum(5)},
	{"a read needs 7 slots beside a move and a twin", "six-stale-slots-with-a-twin", withReadQuorum(6)},
	{"a read needs 7 slots beside a move and a restored machine", "six-stale-slots-with-a-restored-machine", withReadQuorum(6)},
	{"a read needs no more than 7 slots", "reads-of-seven-slots", withReadQuorum(8)},
	{"a digest must match", "", assumeFalse("rules/readbarrier/digestpoll.go", "digest != v.digest && earlierIndex < 0")},
	{"a digest is a grant only after the catch-up", "six-old-disks", assumeTrue("rules/readbarrier/digestpoll.go", "v.isClaimed")},
	{"a waiting read needs a later sync", "", replaceValue("rules/readbarrier/read.go", "syncedSequence >= «r.sequence»", "1")},
	{"the digest covers the tombstones", "", replaceValue("rules/readbarrier/volume.go", "state.Log.Digest", "0")},
	{"a cursor names a prefix of the log", "reordered-journals", replaceValue("rules/readbarrier/answer.go", "v.Log.HasPrefix(index, query.Cursor.Digest)", "index <= v.Log.Len()")},
	{"a partial delta is no grant", "", slices.Concat(oneTombstonePerResponse, assumeFalse("rules/readbarrier/poll.go", "delta.IsTruncated"))},
	{"a dropped journal keeps its placement", "six-dropped-journals", replaceValue("storage/tombstone/contents.go", "State{Placement: s.Placement, Condition: Dropped, LossCount: s.LossCount}", "State{}")},
	{"a catch-up needs a quorum", "six-old-disks", assumeFalse("rules/readbarrier/volume.go", "!merged.IsQuorum()")},
	{"a damaged journal is not an empty one", "six-damaged-journals", assumeFalse("rules/readbarrier/volume.go", "!m.hasEnoughJournals(v, merged)")},
	{"a delta is a grant only after the catch-up", "six-old-disks", assumeTrue("rules/readbarrier/poll.go", "if «delta.IsCaughtUp» {")},
	{"equal digests are a grant only after the catch-up", "six-old-disks", assumeFalse("rules/readbarrier/answer.go", "!l.volume.isClaimed")},
	{"a member validates a range only after its catch-up", "six-old-disks", replaceValue("rules/readbarrier/member.go", "s.IsClaimed", "s.Placement != nil && s.Placement.HasMember(self)")},
	{"a member validates only the shard of its slot", "ten-shards-on-one-member", assumeTrue("rules/readbarrier/member.go", "heldSlot == slot")},
	{"only members are witnesses of a reconstruction", "seven-members-without-a-catch-up", assumeFalse("router/reconstruct/witnesses.go", "candidate.MemberEpoch == (clustermap.Epoch{})")},
	{"the witnesses of a reconstruction have one epoch", "six-former-members", replaceValue("router/reconstruct/witnesses.go", "witness.MemberEpoch == candidate.MemberEpoch", "witness.MemberEpoch != clustermap.Epoch{}")},
}

const isOlderEpoch = "l.volume.Placement.Epoch.IsAfter(delta.Epoch)"

// olderEpochLivenessRules show only in a read that needs a full quorum, because it has no contact.
var olderEpochLivenessRules = []string{"a delta from two epochs back is a grant"}

var olderEpochRules = []rule{
	{"a delta of the previous epoch is a grant", "deletes-under-the-previous-epoch", assumeFalse("rules/readbarrier/volume.go", isOlderEpoch)},
	{"a delta from two epochs back is a grant", "peers-two-epochs-behind", replaceValue("rules/readbarrier/volume.go", isOlderEpoch, "l.volume.Placement.Epoch.Counter == delta.Epoch.Counter+1")},
	{"a partial delta of an older epoch is no grant", "deletes-under-the-previous-epoch", slices.Concat(
		oneTombstonePerResponse, assumeTrue("rules/readbarrier/volume.go", "!delta.IsTruncated"))},
	{"a delta of an older epoch is a grant only after the catch-up", "old-disks-at-the-previous-epoch", assumeTrue("rules/readbarrier/volume.go", "delta.IsCaughtUp")},
}

var deleteRules = []rule{
	{"a delete needs a quorum", "repairs-without-a-quorum", replaceValue("rules/readbarrier/deletion.go", "d.isQuorum(round.repeated)", "len(round.repeated) != 0")},
	{"a delete has a second round", "rollbacks-between-rounds", slices.Concat(withoutConfirmedVersions, withoutSecondRound)},
	{"the second round checks the boot IDs", "rollbacks-between-rounds", slices.Concat(withoutConfirmedVersions, withoutBootIDCheck)},
	{"a delete joins no batch that has started", "deletes-behind-a-started-batch", assumeFalse("rules/readbarrier/deletequeue.go", "batch == nil || «batch.deletion != nil»")},
	{"a retry waits for the outcome of its batch", "deletes-behind-a-started-batch", replaceValue("rules/readbarrier/deletequeue.go", "!= nil {\n\t\treturn «batch»", "&Batch{Outcome: Confirmed}")},
	{"a delete is confirmed under one epoch", "delete-on-old-disks", assumeFalse("rules/readbarrier/deletion.go", "response.Epoch != d.placement.Epoch")},
	{"a delete restarts under a newer epoch", "outdated-coordinator", assumeFalse("rules/readbarrier/deletion.go", "route.Placement.Epoch.IsAfter(d.placement.Epoch)")},
	{"a member confirms a delete only after its catch-up", "delete-on-old-disks", replaceValue("rules/readbarrier/member.go", "v != nil && «v.isCaughtUp»", "v.isMember")},
}

var replicaRules = []rule{
	{"a frozen log takes no uploads", "", assumeFalse("rules/replication/replication.go", "placement.State != clustermap.Writable")},
	{"an encode waits for the freeze", "rollback-after-a-listing", slices.Concat(assumeTrue("rules/lifecycle/seal.go", "p.requireFreeze()"), earlyEncode)},
	{"a recovery merges both peers", "two-old-logs", replaceValue("rules/replication/recovery.go", "«err != nil» {\n\t\treturn errors.Join(err,", "len(sources) == 0")},
	{"a recovery copies every needle", "two-old-logs", assumeFalse("rules/replication/recovery.go", "len(missing) > 0")},
	{"an encode checks the boot IDs", "rollback-between-listings", skipCall("rules/replication/replication.go", "checkBootID(probe.BootID, listings[index])")},
	{"a recovery checks the boot IDs", "peer-restart-during-a-merge", skipCall("rules/replication/recovery.go", "checkBootID(source.bootID, listing)")},
	{"a recovery ends with a sync", "merge-of-dropped-logs", skipCall("rules/replication/recovery.go", "r.replica.SyncJournal(ctx)")},
	{"a recovery fails if the sync reveals the seal", "merge-of-dropped-logs", assumeFalse("rules/replication/recovery.go", "r.replica.GetListedPlacement() == nil")},
	{"an index of too few logs is incomplete", "two-old-logs", assumeTrue("rules/replication/replication.go", "listedCount == clustermap.ReplicaCount")},
	{"a replica without a slot recreates its log", "power-loss-with-two-old-disks", assumeTrue("rules/readbarrier/member.go", "!placement.HasReplica(m.id)")},
	{"an incomplete index waits for the log of a live replica", "late-log-of-an-old-disk", assumeFalse("rules/lifecycle/logs.go", "isLogMissing && !hasTimedOut")},
	{"an incomplete index waits for a replica that is down", "power-loss-with-two-old-disks", assumeFalse("rules/lifecycle/logs.go", "slices.ContainsFunc(p.placement.Replicas, mayReturn)")},
	{"only the upload mark shows that empty logs are not new", "three-empty-replicas", assumeFalse("rules/replication/replication.go", "!mayHaveCurrentLog) && «hasUploadMark»")},
	{"three lost logs never catch up", "three-empty-replicas", assumeFalse("rules/replication/recovery.go", "mayAllLackAnUpload(append(listings, own), r.replica.HasUploadMark())")},
	{"a lost log is marked", "lost-log-and-two-old-logs", assumeFalse("rules/replication/mark.go", "s.IsDamaged || «s.Revision < s.ExpectedRevision»")},
	{"a damaged log is marked", "damaged-log-and-two-old-logs", assumeFalse("rules/replication/mark.go", "s.IsDamaged")},
	{"a log is expected from its first catch-up on", "lost-log-and-two-old-logs", assumeFalse("rules/replication/mark.go", "s.Revision == 0")},
	{"a replacement has a higher revision", "replaced-log", replaceValue("rules/replication/mark.go", "s.ExpectedRevision + 1", "uint64(1)")},
	{"a catch-up clears the mark", "replaced-log", replaceValue("rules/replication/mark.go", "s.Revision == 0 || s.Revision < s.ExpectedRevision", "s.ExpectedRevision == 0")},
	{"a marked log catches up from a caught-up peer", "replaced-log", assumeTrue("rules/replication/recovery.go", "!HasCaughtUpLog(listings)")},
	{"a recovery counts the mark of its own log", "damaged-log-and-two-old-logs", replaceValue("rules/replication/recovery.go", "append(listings, own)", "listings")},
	{"a recovery counts the marks of its peers", "damaged-log-and-two-old-logs", replaceValue("rules/replication/recovery.go", "append(«listings», own)", "listings[:0]")},
	{"an index of a marked log is incomplete", "damaged-log-and-two-old-logs", assumeTrue("rules/replication/replication.go", "!mayAllLackAnUpload(listings, hasUploadMark)")},
	{"an index of three lost logs is incomplete", "three-empty-replicas", assumeTrue("rules/replication/replication.go", "!mayAllLackAnUpload(listings, hasUploadMark)")},
}

var (
	earlyEncode         = assumeFalse("rules/lifecycle/seal.go", "«!p.requireOwnEpoch()» {\n\t\treturn\n")
	earlyReplicaRemoval = assumeFalse("rules/lifecycle/logs.go", "shardCount < clustermap.ShardCount")
	earlyLogDrop        = assumeTrue("rules/lifecycle/drop.go", "p.decision.Status.ShardCount == clustermap.ShardCount")
)

var lifecycleRules = []rule{
	{"a compaction needs every shard", "encodes-with-members-down", replaceValue("rules/lifecycle/seal.go", "return «clustermap.ShardCount»", "clustermap.DataShardCount")},
	{"an encode of a returned log needs every shard", "old-log-with-members-down", assumeFalse("rules/lifecycle/seal.go", "len(p.placement.Replicas) == 0")},
	{"a generation is committed only with enough reported shards", "rollbacks-before-a-commit", assumeFalse("rules/lifecycle/seal.go", "shardCount < p.getRequiredShardCount(job.Sources)")},
	{"each encode has a unique generation", "", replaceValue("rules/lifecycle/seal.go", "Uint64N(«maxGenerationIncrement»)", "uint64(1)")},
	{"a shard counts only for its own generation", "rollbacks-before-a-commit", assumeFalse("rules/lifecycle/inventory.go", "shard.Generation != generation")},
	{"replicas stay listed until every shard exists", "corruption-after-a-degraded-seal", earlyReplicaRemoval},
	{"a log is dropped only while every shard is intact", "corruption-before-a-log-drop", withTrustingServer(earlyLogDrop)},
	{"a log is compared with the index before its drop", "two-old-logs", withTrustingServer(assumeTrue("rules/lifecycle/drop.go", "p.isLogRedundant(report.Server)"))},
	{"unindexed needles are encoded again", "two-old-logs", assumeFalse("rules/lifecycle/logs.go", "p.encodeMissingNeedles(logs)")},
	{"an uncommitted generation is not dropped", "drops-before-a-compacted-epoch", withTrustingServer(assumeFalse("rules/lifecycle/drop.go", "p.encodeJob.Generation == shard.Generation"))},
	{"a drop needs a synced quorum", "placement-on-one-member", withTrustingServer(assumeTrue("rules/lifecycle/drop.go", "p.requireSyncQuorum()"))},
	{"a server refuses a drop order of an older epoch", "delayed-drop-order", withTrustingServer(assumeFalse("rules/lifecycle/ordercheck.go", "report.Epoch.IsAfter(placement.Epoch)"))},
	{"a server refuses to drop its last intact shard", "corruption-before-a-duplicate-drop", withTrustingServer(assumeFalse("rules/lifecycle/ordercheck.go", "dropsNeededShard && !keepsNeededShard"))},
	{"a shard outside its slot is adopted", "shard-outside-its-slot", assumeFalse("rules/lifecycle/repair.go", "|| «len(p.listIntactCopies(slot)) > 0»")},
	{"logs replace an undecodable generation", "corruption-after-a-degraded-seal", assumeFalse("rules/lifecycle/repair.go", "len(logs) > 0")},
	{"lost shards are repaired", "", assumeFalse("rules/lifecycle/repair.go", "p.restoreShards()")},
	{"an unsealed volume replaces lost members", "three-members-down", assumeTrue("rules/lifecycle/repair.go", "«!p.needsReplacement(slot)» || p.isActiveReplica(member)")},
	{"an urgent repair has no grace period", "three-members-down", assumeFalse("rules/lifecycle/repair.go", "(«p.isUrgent()» || p.hasElapsed")},
	{"a volume with a lost replica is sealed", "lost-replica", assumeFalse("rules/lifecycle/seal.go", "p.isLost(server, min(p.RepairDelay, maxReplicaDelay))")},
	{"the decodable photos of a damaged generation are encoded again", "undecodable-photo", assumeFalse("rules/lifecycle/repair.go", "p.encodeDecodableNeedles()")},
	{"a retained generation is not dropped", "undecodable-photo", withTrustingServer(assumeFalse("rules/lifecycle/drop.go", "slices.Contains(p.describeGeneration().RetainedGenerations, shard.Generation)"))},
	{"only an acknowledgement discards omitted photos", "undecodable-photo", assumeTrue("rules/lifecycle/damage.go", "p.hasIntent(protocol.OperationAcknowledge) && coversLoss(p.record.getRequestedAcknowledgement(), p.describeGeneration())")},
	{"an acknowledgement discards omitted photos", "acknowledged-loss", assumeFalse("rules/lifecycle/damage.go", "case «p.isDiscardingOmitted()»")},
	{"an acknowledgement does not cover a later loss", "acknowledged-loss", assumeFalse("rules/lifecycle/damage.go", "retained >= acknowledged")},
	{"omitted photos are recovered", "undecodable-photo", assumeFalse("rules/lifecycle/pass.go", "p.recoverOmittedNeedles()")},
}

var moveRules = []rule{
	{"a replica moves only after a freeze", "", assumeFalse("rules/lifecycle/seal.go", "p.placement.HasReplica(p.placement.Members[intent.Slot])")},
	{"a move copies before it adds the target", "damaged-move-target", assumeTrue("rules/lifecycle/move.go", "case «!p.isSealed()»:")},
	{"a server holds one slot", "two-moves-to-one-target", assumeTrue("rules/lifecycle/target.go", "!p.placement.HasMember(server)")},
	{"a move waits for a sync of the target", "isolated-move-target", assumeTrue("rules/lifecycle/move.go", "p.hasSynced(target)")},
	{"a source stays until the target has verified its shard", "corrupt-move-target", withTrustingServer(assumeFalse("rules/lifecycle/drop.go", "!kept.IsVerified"))},
	{"a restarted target verifies its shard again", "restarted-move-target", assumeFalse("rules/lifecycle/pass.go", "p.verifyBeforeDrop()")},
}

var masterRecoveryRules = []rule{
	{"a recovered leader starts an incarnation", "", assumeTrue("rules/lifecycle/incarnation.go", "!t.NeedsIncarnation")},
	{"an incarnation exceeds those of the servers", "two-master-groups", replaceValue("rules/lifecycle/incarnation.go", "max(t.highestObserved, «incarnation»)", "0")},
	{"a leader adopts a newer placement", "", assumeFalse("rules/lifecycle/pass.go", "p.adoptPlacement()")},
	{"an epoch needs a fence", "two-master-groups", assumeFalse("rules/lifecycle/epoch.go", "!p.requireFence()")},
	{"a fence is repeated for an adopted placement", "placement-on-one-member", assumeFalse("rules/lifecycle/epoch.go", "f.epoch != epoch")},
	{"a lost epoch of the current incarnation starts another", "undetected-master-rollback", assumeFalse("rules/lifecycle/epoch.go", "newest.Epoch.Incarnation >= p.Incarnation")},
	{"a seal needs a freeze of the current incarnation", "superseded-freeze", assumeFalse("rules/lifecycle/epoch.go", "!p.hasOwnEpoch()")},
	{"a move needs an epoch of the current incarnation", "sibling-moves", assumeTrue("rules/lifecycle/move.go", "p.hasOwnEpoch()")},
	{"a compaction needs an epoch of the current incarnation", "drop-by-older-masters", earlyEncode},
	{"a generation is committed under the epoch of its job", "epoch-during-an-encode", assumeFalse("rules/lifecycle/seal.go", "job.Placement.Epoch != p.placement.Epoch")},
	{"a shard counts only on a member that has an epoch of this incarnation", "drop-on-unfenced-members", withTrustingServer(assumeTrue("rules/lifecycle/inventory.go", "v.getReport(holder.Server).Epoch.Incarnation >= epoch.Incarnation"))},
	{"catch-up restores the fence", "fence-lost-in-two-rollbacks", assumeFalse("rules/readbarrier/member.go", "response.Fence > ownFence")},
	{"a drop needs an epoch of the current incarnation", "placement-on-one-member", assumeTrue("rules/lifecycle/drop.go", "if «p.hasOwnEpoch()» &&")},
}

var salvageRules = []rule{
	{"no delete is acknowledged under a forced epoch", "salvage-with-two-slow-witnesses", assumeFalse("rules/readbarrier/deletion.go", "d.placement.NeedsTombstones")},
	{"no read is allowed under a forced epoch", "salvage-with-outdated-witnesses", assumeFalse("rules/readbarrier/read.go", "v.Placement.NeedsTombstones")},
	{"a member validates no range under a forced epoch", "salvage-with-outdated-witnesses", assumeTrue("rules/readbarrier/member.go", "!s.Placement.NeedsTombstones")},
	{"a forced epoch ends only after the merge", "salvage-with-two-slow-witnesses", assumeTrue("rules/lifecycle/forced.go", "p.mergedEpoch == p.placement.Epoch")},
	{"a witness persists the forced epoch", "salvage-with-two-slow-witnesses", replaceValue("simulation/salvage.go", "witness.persistReceived(«e.job.Route», nil)", "nil")},
	{"a forced epoch needs nine witnesses", "salvage-beside-a-twin", replaceValue("rules/lifecycle/forced.go", "requiredCount := «minWitnessCount»", "minWitnessCount - 1")},
	{"a damaged journal is no witness", "salvage-with-lost-journals", assumeTrue("rules/lifecycle/forced.go", "&& «!report.HasDamagedJournal» &&")},
	{"a salvage does not count a restarted member", "salvage-with-lost-journals", assumeTrue("rules/lifecycle/forced.go", "request.TrustsRestartedMembers")},
	{"a volume with a quorum is not retired", "premature-retirement", assumeFalse("rules/lifecycle/fenced.go", "view.liveSlotCount >= clustermap.QuorumSize")},
	{"a fenced volume has no members", "premature-retirement", assumeFalse("clustermap/placement.go", "if «p.IsFenced()» {")},
	{"a retirement needs its flag", "premature-retirement", assumeFalse("rules/lifecycle/fenced.go", "!request.IsForced")},
	{"a retired volume drops its files", "premature-retirement", assumeFalse("rules/lifecycle/pass.go", "if «p.placement.IsFenced()» {")},
}

// invariantRules are backed by other rules, so the simulation finds only a broken invariant without one.
var invariantRules = []rule{
	{"a delta of another epoch is no grant", "epoch-on-one-member", assumeFalse("rules/readbarrier/poll.go", "delta.Epoch != v.Placement.Epoch")},
	{"a grant of an older epoch does not count toward the synced epoch", "sync-beside-a-stalled-epoch", replaceValue("rules/readbarrier/readsync.go", "(*link).getLatestGrant", "(*link).getReadGrant")},
	{"an earlier digest of another epoch does not count toward the synced epoch", "sync-beside-a-stalled-epoch", assumeTrue("rules/readbarrier/digestpoll.go", "earlierIndex < v.earlier.currentEpochCount")},
	{"the synced epoch needs a full quorum", "", replaceValue("rules/readbarrier/readsync.go", "getOldest(«FullQuorum») != 0", "ReadQuorum")},
	{"a poll in flight does not cover a later epoch", "polls-across-a-rejoin", assumeTrue("rules/readbarrier/poll.go", "l.firstSequence <= sequence")},
	{"a poll from before a join is ignored", "polls-across-a-rejoin", assumeTrue("rules/readbarrier/poll.go", "l.volume.joinSequence <= poll.sequence")},
	{"only members exchange journals", "uninformed-former-member", replaceValue("rules/readbarrier/answer.go", "v.findLink(sender) == nil", "v == nil")},
	{"a reply carries a newer placement", "uninformed-former-member", replaceValue("rules/readbarrier/answer.go", "m.getNewerRoute(v, query.Epoch)", "nil")},
	{"the digest covers the epoch", "epoch-on-one-member", replaceValue("rules/readbarrier/volume.go", "placement.Epoch.Counter", "0")},
	{"a shared grant does not cover a later epoch", "epoch-on-one-member", replaceValue("rules/readbarrier/volume.go", "shared >= «l.firstSequence»", "0")},
	{"the two holders of a slot count once", "move-with-too-few-slots", assumeTrue("rules/readbarrier/readsync.go", "l.slot != v.slot")},
	{"a member catches up again after a rejoin", "polls-across-a-rejoin", replaceValue("rules/readbarrier/member.go", "slot, isMember, «false», earlier", "v.isCaughtUp")},
	{"a journal ignores an older placement", "six-dropped-journals", replaceValue("storage/tombstone/contents.go", "placement.Epoch.IsAfter(c.Placement.Epoch)", "placement.Epoch != c.Placement.Epoch")},
	{"both rounds of a delete have one epoch", "move-between-rounds", assumeFalse("rules/readbarrier/deletion.go", "round.Placement != d.placement")},
	{"a recovery merges the freeze marks", "freeze-on-one-replica", skipCall("rules/replication/recovery.go", "r.replica.ApplyFreezeMark(listing.Route)")},
	{"an unconfirmed freeze outlasts the last sync of the primary", "isolated-primary", assumeFalse("rules/lifecycle/seal.go", "&& «isUnconfirmed»")},
	{"an epoch needs syncs under the previous one", "repairs-without-a-quorum", assumeFalse("rules/lifecycle/epoch.go", "!p.requireSyncQuorum()")},
	{"an old generation stays while the new one is unreadable", "unreadable-compaction", withTrustingServer(assumeTrue("rules/lifecycle/drop.go", "p.decision.Status.Health != protocol.Unreadable"))},
	{"a tenth member joins nine", "tenth-member-beside-old-disks", assumeTrue("rules/lifecycle/quorum.go", "p.placement.MoveTarget != 0")},
	{"a move ends if the target loses its copy", "damaged-move-target", assumeFalse("rules/lifecycle/move.go", "p.isSealed() && !p.hasIntactShard(target)")},
	{"a move target verifies its shard after a restart", "damaged-move-target", assumeFalse("rules/lifecycle/move.go", "«!p.hasVerifiedShard(target)»:")},
	{"an incarnation is unique", "repeated-master-recovery", replaceValue("rules/lifecycle/incarnation.go", "Uint64N(«1<<incarnationRandomBits»)", "uint64(1)")},
	{"a fence needs a quorum", "", replaceValue("rules/lifecycle/epoch.go", "p.countSlots(isFenced) >= «clustermap.QuorumSize»", "1")},
	{"a fenced server refuses older orders", "orders-after-a-fence", assumeFalse("rules/lifecycle/ordercheck.go", "order.Incarnation < fence")},
}
