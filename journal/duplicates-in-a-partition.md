# Several duplicates in a partition

## Problem

[The read quorum of 7](read-barrier.md) tolerates one duplicate process. In [K1004](bugs/K1004-three-duplicates-return-deleted-photos.md), a partition cut off 7 members, and 3 of them were
started again on the other side. That side deleted photos with 10 slots, and the 7 isolated processes served them for as long as the partition lasted.

## What no protocol can do

The isolated side receives the same messages whether or not the others have failed over and deleted. So it can be stopped only by its own count, or by its own clock.

| Duplicates | Isolated side | Without a clock | With clocks |
| --- | --- | --- | --- |
| 1 | 5 slots, or 6 beside a move | A read quorum of 7 | |
| 2 to 5 | 6 to 9 slots | A read quorum of up to 10 | 7, and 10 once in a period |
| 6, or 5 beside a move | 10 slots | Impossible | Impossible |

In the last row the isolated side has 10 shards, so the brief requires its reads, and the other side has 10 members, which must be able to delete. Only fencing by the operator helps there.

## Options

| Option | Verdict |
| --- | --- |
| A read quorum of 10 | The simplest, and needs no clock. Every read sends 10 polls for 7, and waits for the ninth reply for the sixth. With 4 members down it has no spare, and a fifth that restarts or loses packets delays every read |
| A read quorum of 8 or 9 | Pays for each read too, and stops short of what is possible |
| A delete fails while absent members may not know of the restarted ones | Needs no clock, but epochs would have to wait too. A power loss that kills 4 servers would then block their volumes for good |
| Each granter proves that its own boot is current | Every server would poll all peers all the time, which is the idle work that 1,000 servers cannot afford |
| A full sync for each volume and period | At the target, a server reads a volume once in 3.5 s, so nearly every read would be one |
| **The reader needs recent replies from 10 slots, and a later boot waits for those to expire** | Chosen. A reply counts for all volumes that the two servers share |

## Design

1. A member has *contact* with a peer for 3 s from the start of a poll that the peer has answered with an equal address book. It counts 7 grants only while it has contact with 10 slots.
2. A round of reads adds peers once fewer than 10 contacts last another second. The read does not wait for those.
3. A later boot confirms no delete until 3.3 s after its claim, or until every holder has answered a poll with its final version.
4. Until then it syncs at most one epoch, so the leader cannot replace the isolated members by ones that count at once.

A claim is on 9 witnesses. A contact that begins afterwards includes at least 5 of them, so the reader knows the later boot and refuses the duplicate's grants. One that began before has expired when the boot first confirms a delete.
If every holder knows the boot, only duplicates accept the earlier process, and it takes 7 of them.

**Wrong guess:** that any reply could count as contact. A member with a link to a few witnesses then keeps its contact without ever learning of the later boots, because a digest poll carries no versions.
The model finds that within 300 seeds. The reply therefore has the digest of the whole address book, as a further entry with volume ID 0. A server of 8072b2b answers that entry with zero, so the format is unchanged.
Books that differ, as for a moment after each restart, only make reads use 10 slots. Nothing safe depends on gossip.

**Wrong guess:** that the peers which renew a contact should be chosen first, since they give grants too. They are the slow ones, and each renewal then waited for them.

**Wrong guess:** that a reader should treat a volume with 7 to 9 responsive members as unreadable at once. At the end of an outage every volume passes through that range, and its backlog then went into the window of long calls:
`TestReadsSucceedBehindTheBacklogOfAStallOfAllServers` failed 6 of 8 runs, against 1 of 8 before. Leaving the planner alone let reads that now fail fill the direct windows, and up to 9 of 400 readable photos were refused.
An owner now moves to that window once a call to it has failed, and both tests passed in 8 and 3 runs.

A reconstruction still counts 7 witnesses without contact. It needs 10 shards that lack the tombstone, which is the last row of the first table.

## Cost

- A volume with 7 to 9 members serves for 3 s, where it served the photos of its live owners without end. The brief allows that.
- The failure tolerance again needs each member to reach 10 slots, so cut links lower it sooner.
- A server that reads less than once in 2 s from a peer's volumes sends up to 3 more polls for such a read. A busy one sends them once in 2 s.
- If members restart while another is absent, and fewer than 10 others work, deletes and the first uploads wait for up to 3.3 s. `check-stop` does not count such a member, so [a rolling restart](bugs/K1371-rolling-restart-fails-deletes.md) beside dead servers takes that much longer for each.
- During the upgrade, reads use 10 slots until 10 members run this release.

Reads cost the same within the noise. These are alternating runs on a reserved machine of 32 cores, from memory, with 1 server in 15 killed and 5% of the shards moving. The candidate also had the other fixes up to e1f7f196.
The host withheld 238 s of CPU time in the first run of 8072b2b, and at most 35 s in the others. No read failed within the tolerance.

| Workload | Measure | 8072b2b | With the rules |
| --- | --- | --- | --- |
| 30 servers on 8 cores, 4,000 operations/s of 300 KB, Zipf 0.4 | Worst p99 of 10 s, ms | 26.6 / 9.9 / 7.9 | 11.8 / 7.9 / 10.0 |
| | Server CPU per read, µs | 1,168 / 991 / 980 | 1,099 / 969 / 1,033 |
| 300 servers, 6,000 operations/s of 20 KB, Zipf 0.7 | Worst p99 of 10 s, ms | 25.0 / 7.2 / 11.0 | 8.3 / 7.5 / 8.5 |
| | Server CPU per read, µs | 2,601 / 2,231 / 2,461 | 2,429 / 2,297 / 2,286 |

## Limits

- The rules need the monotonic clocks to run. A reader whose clock stands still for the whole failover, beside two or more duplicates, can return a deleted photo until 3 s of its own time have passed.
- A machine that is restored with its memory has no later boot, so two of those in one volume, beside 5 other stale slots, stay undetectable.
- A volume that a boot joins over 3.3 s after its first claim has no takeover. Its members would have had to miss that boot for so long, although the route names it.

## Checks

A separate model without clocks (not in the repository) checked the two ends, with 30,000 random schedules each. A read quorum of 10 beside 4 duplicates, and one of 7 beside one, returned no deleted photo. A quorum of 9 beside 4 returned one in 79 schedules.
`TestDuplicatesInAPartitionReturnNoDeletedPhoto` runs the real decision code with 3 to 5 duplicates, random delays and links across the partition. `test/mutation` removes each of four rules, and the test finds each.
The protocol simulation runs one duplicate, and without gossip its address books differ, so most of its reads would use 10 slots. `test/mutation` therefore runs all of it, and each planted bug, without the timed rules. That also shows that one duplicate needs no clock.
