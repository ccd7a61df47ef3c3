# K14: Reads fail with 10 reachable shards, if only 9 are on members

**Found by** the history check of `bellbench`.

**Symptom.** A fifth member fails after a rebuild has written its shard, and before its target has joined. Reads fail until a member returns.

**Cause.** A read needs 10 journals, and no epoch was issued below 10 live members.

**Fix.** With 9 live members and a tenth shard on a live server, the leader verifies that copy and adds its server as the slot's second holder.
The epoch needs leases under the previous one from 9 other slots, on servers that may be down now. The usual 10 guarantee no more, because one of them may be the slot's own:
any quorum of the new epoch shares 5 slots with those 9, which is one more than can be on old disks. The epoch is never the first of an incarnation. No server rule changed.

**Checks.** A model of the lease protocol with this rule returned no delete in 10,000 random schedules at each of 3 sizes, with 25,397 such joins.
That alone is weak, because without any lease condition it failed in only 1 of 30,000. So the simulation has `tenth-member-beside-old-disks`, in which one of the 9 has the tombstone,
and `tenth-member-under-random-faults`.

**Limits of the join.** It needs a leader, and takes a few heartbeats. It does not happen after a recovery of the masters until the volume has a new epoch, which needs 10 members, or while another slot has two holders.
With 8 members and 2 other shards [no join is safe](../unanswerable-reads.md#rebuilt-shards-without-a-quorum). Reads no longer depend on it.

**Test.** `faults.TestReadSucceedsWithNineMembersAndARebuiltShard` fails without the fix.

## With the read quorum of 7

The photo of a live owner is readable with 7 to 9 members, with or without a master. For a dead owner, the decoder asked only the holders of the placement, and so did not find the tenth shard.

**Fix.** A server with a shard but no slot offers it to the volume's members every second, or less often beyond 10,000 volumes. A coordinator asks such servers last. The barrier still counts only members, and the result is verified against the ID.
That covers a rebuilt shard and that of a former member, and so also 7 or 8 members. It needs no master and no epoch.

| Option | Verdict |
| --- | --- |
| Ask all servers when a decode lacks sources | It adds 300 calls for each unreadable volume, during the worst outages |
| Remember the targets of a rebuild | It misses former members, and a restart forgets them |
| Offers (chosen) | None is sent in a healthy cluster, except for some seconds around a move |

`faults.TestReadSucceedsWithNineMembersAndARebuiltShardWithoutAMaster` was the expected failure, and now passes.
