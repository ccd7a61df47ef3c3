package mutation_test

import "slices"

var rules = slices.Concat(leaseRules, deleteRules, replicaRules, lifecycleRules, masterRecoveryRules)

func replaceText(path, oldText, newText string) []edit { return []edit{{path, oldText, newText}} }

// assumeTrue and assumeFalse keep condition in the source, so that its variables stay in use.
func assumeTrue(path, condition string) []edit {
	return replaceText(path, condition, "(true || "+condition+")")
}

func assumeFalse(path, condition string) []edit {
	return replaceText(path, condition, "(false && ("+condition+"))")
}

var leaseRules = []rule{
	{"a lease needs a quorum of grants", "isolated-minority", replaceText("lease/volume.go", "peerGrantCount = clustermap.QuorumSize - 1", "peerGrantCount = 3")},
	{"a lease expires", "delayed-grants", assumeTrue("lease/read.go", "now < v.leaseExpiry")},
	{"a grant counts from the start of its poll", "delayed-grants", replaceText("lease/poll.go", "poll.startTime + grantLifetime", "now + grantLifetime")},
	{"the holder subtracts a margin", "isolated-minority", replaceText("lease/lease.go", "Duration - Margin", "Duration")},
	{"a grant is between members of one epoch", "uninformed-former-member", slices.Concat(
		assumeFalse("lease/poll.go", "delta.Epoch != v.Placement.Epoch"),
		replaceText("lease/answer.go", "v.findLink(sender) == nil", "v == nil"),
		replaceText("lease/answer.go", ", Route: m.getNewerRoute(v, query.Epoch)", ""))},
	{"a poll in flight does not cover a later epoch", "polls-across-a-rejoin", assumeTrue("lease/poll.go", "l.firstSequence <= received.sequence")},
	{"a poll from before a join is ignored", "polls-across-a-rejoin", assumeTrue("lease/poll.go", "l.volume.joinSequence <= poll.sequence")},
	{"a former member loses its lease", "", replaceText("lease/member.go", "slot, isMember, false, 0", "slot, isMember, false, v.leaseExpiry")},
	{"the time of a request is checked", "frozen-clock-in-minority", assumeTrue("lease/read.go", "senderTime < v.senderTimeLimit")},
	{"a request without a time waits for a sync", "frozen-clock-in-minority", assumeTrue("lease/read.go", "senderTime > 0")},
	{"the time limit is the median of the grants", "frozen-clock-in-minority", replaceText("lease/volume.go", "(len(wallTimes)-1)/2", "len(wallTimes)-1")},
	{"a waiting read needs a later sync", "", replaceText("lease/read.go", "v.syncedSequence >= read.sequence", "v.syncedSequence > 0")},
	{"the digest covers the tombstones", "", replaceText("lease/volume.go", ", state.Log.Digest}", "}")},
	{"a cursor is for one boot ID", "reordered-journals", assumeTrue("lease/answer.go", "query.Cursor.BootID == m.bootID")},
	{"a partial delta is no grant", "", slices.Concat(
		replaceText("lease/answer.go", "maxTombstonesPerResponse = 16384", "maxTombstonesPerResponse = 1"), // A run has few tombstones.
		assumeFalse("lease/poll.go", "delta.IsTruncated"))},
	{"a dropped journal keeps its placement", "six-dropped-journals", replaceText("tombstone/contents.go", "Placement: s.Placement, Condition: Dropped", "")},
	{"a catch-up needs a quorum", "six-old-disks", assumeFalse("lease/volume.go", "!merged.isQuorum()")},
	{"a damaged journal is not an empty one", "six-damaged-journals", assumeFalse("lease/volume.go", "intact.countSlots() < clustermap.MinIntactJournalCount")},
	{"a member grants only after its catch-up", "six-old-disks", slices.Concat(
		replaceText("lease/poll.go", "if delta.IsCaughtUp {", "if true {"), assumeFalse("lease/answer.go", "!l.volume.isCaughtUp"))},
	{"a member vouches for a range only after its catch-up", "six-old-disks", replaceText("lease/member.go", "if s.IsCaughtUp {", "if s.Placement != nil && s.Placement.HasMember(self) {")},
	{"a reconstruction without a lease uses only members", "six-former-members", replaceText("reconstruct/ranges.go", "if hasLease {", "if true {")},
	{"a reconstruction without a lease uses one epoch", "six-former-members", replaceText("reconstruct/ranges.go", "epoch == candidate.MemberEpoch", "epoch != clustermap.Epoch{}")},
}

var deleteRules = []rule{
	{"a delete needs a quorum", "", replaceText("lease/deletion.go", "!round.repeatedSlots.isQuorum()", "round.repeatedSlots == 0")},
	{"a delete has a second round", "delayed-first-round", assumeTrue("lease/deletion.go", "found && bootID == response.BootID")},
	{"the second round checks the boot IDs", "rollbacks-between-rounds", assumeTrue("lease/deletion.go", "bootID == response.BootID")},
	{"a delete is confirmed under one epoch", "outdated-coordinator", slices.Concat(
		assumeFalse("lease/deletion.go", "response.Epoch != d.placement.Epoch"),
		assumeFalse("lease/deletion.go", "route.Placement.Epoch.IsAfter(d.placement.Epoch)"))},
	{"a delete waits for the leases", "", replaceText("lease/deletion.go", "now >= d.quorumRound.startTime+Duration", "true")},
	{"a quick delete needs every holder", "", assumeTrue("lease/deletion.go", "round.replies.hasEveryHolder(d.placement)")},
	{"a quick delete needs the move target", "delete-during-a-move", replaceText("lease/deletion.go", "for _, server := range placement.Holders()", "for _, server := range placement.Members")},
	{"a quick delete needs an old enough epoch", "delete-after-a-move", assumeTrue("lease/member.go", "now >= v.leaseEpochStart+Duration")},
}

var replicaRules = []rule{
	{"a frozen log takes no uploads", "", assumeFalse("replication/replication.go", "placement.State != clustermap.Writable")},
	{"a recovery merges both peers", "two-empty-replicas", replaceText("replication/recovery.go", "if err != nil {\n\t\treturn errors.Join(err,", "if len(sources) == 0 {\n\t\treturn errors.Join(err,")},
	{"a recovery copies every needle", "two-empty-replicas", assumeFalse("replication/recovery.go", "len(missing) > 0")},
	{"a recovery checks the boot IDs", "peer-restart-during-a-merge", assumeFalse("replication/recovery.go", "listing.BootID != source.bootID")},
	{"a recovery ends with a sync", "merge-of-dropped-logs", replaceText("replication/recovery.go", "r.replica.SyncJournal(ctx)", "ctx.Err()")},
	{"an index of too few logs is incomplete", "two-empty-replicas", assumeTrue("replication/replication.go", "listedCount == clustermap.ReplicaCount")},
}

var earlyLogDrop = slices.Concat(
	assumeFalse("lifecycle/logs.go", "status.ShardCount < clustermap.ShardCount"),
	assumeTrue("lifecycle/drop.go", "p.decision.Status.ShardCount == clustermap.ShardCount"))

var lifecycleRules = []rule{
	{"an epoch needs leases under the previous one", "repairs-without-a-quorum", slices.Concat(
		assumeTrue("lifecycle/epoch.go", "leaseCount >= clustermap.QuorumSize"), assumeTrue("lifecycle/move.go", "p.hasLease(target)"))},
	{"a compaction needs every shard", "encodes-with-members-down", replaceText("lifecycle/seal.go", "return clustermap.ShardCount", "return clustermap.DataShardCount")},
	{"an encode of a returned log needs every shard", "old-log-with-members-down", assumeFalse("lifecycle/seal.go", "len(p.placement.Replicas) == 0")},
	{"logs stay until every shard exists", "encodes-with-members-down", earlyLogDrop},
	{"a log is compared with the index before its drop", "two-empty-replicas", assumeTrue("lifecycle/drop.go", "p.isLogRedundant(report.Server)")},
	{"unindexed needles are encoded again", "two-empty-replicas", assumeFalse("lifecycle/logs.go", "p.encodeMissingNeedles(logs)")},
	{"a source stays until the target has verified its shard", "corrupt-move-target", slices.Concat(
		assumeFalse("lifecycle/drop.go", "!kept.IsVerified"), assumeFalse("lifecycle/pass.go", "p.verifyBeforeDrop()"))},
	{"an uncommitted generation is not dropped", "", assumeFalse("lifecycle/drop.go", "p.encodeJob.Generation == shard.Generation")},
	{"a drop needs a lease quorum", "placement-on-one-member", assumeTrue("lifecycle/drop.go", "p.requireLeaseQuorum()")},
	{"logs replace an undecodable generation", "corruption-after-a-degraded-seal", assumeFalse("lifecycle/repair.go", "len(logs) > 0")},
	{"lost shards are repaired", "", assumeFalse("lifecycle/repair.go", "p.restoreShards()")},
	{"a volume with a lost replica is sealed", "", assumeFalse("lifecycle/seal.go", "p.isLost(server, min(p.RepairDelay, maxReplicaDelay))")},
}

var masterRecoveryRules = []rule{
	{"a recovered leader starts an incarnation", "", assumeTrue("lifecycle/incarnation.go", "!t.NeedsIncarnation")},
	{"an incarnation exceeds those of the servers", "two-master-groups", replaceText("lifecycle/incarnation.go", "t.highestObserved = max(t.highestObserved, incarnation)", "")},
	{"a leader adopts a newer placement", "", assumeFalse("lifecycle/pass.go", "p.adoptPlacement()")},
	{"an epoch needs a fence", "two-master-groups", assumeFalse("lifecycle/epoch.go", "!p.requireFence()")},
	{"a drop needs an epoch of the current incarnation", "placement-on-one-member", assumeTrue("lifecycle/drop.go", "p.placement.Epoch.Incarnation == p.Incarnation")},
}
