# Deletes and read leases

The leases on this page are gone: see [the read barrier](read-barrier.md).

## Problem

A delete that one server journals can be missed by a read through other servers. Asking a quorum on every read
fixes that at the cost of 13 RPCs. With both paths built, a check that waits for a sync took 0.76 to 1.29 ms and
about 460 allocations, and a check under a warm lease took 80 to 106 ns and none. Leases are the default, and the
sync serves requests that carry no sender time.

All figures are from a shared 32-core AMD EPYC virtual machine, with every member in one process.

## Finding the tombstones that a peer lacks

Only the last option was built. The others were rejected on arithmetic, for 1,400 volumes of 10,000 tombstones.

| Option | Weakness |
| --- | --- |
| A cursor per peer, reset by a restart | A restart transfers every set from 13 peers: 2.9 GB, although nothing changed. |
| One digest per volume, and the whole set on a mismatch | One delete in flight costs 160 KB per peer. |
| Digests of 64 hash buckets | 512 bytes per query. A bucket has no size bound, so paging still needs state. |
| Prefix digests plus a cursor | Falls back to the whole set, once per peer, if the logs diverge more than 256 entries from the sender's end. |

Members store deletes in nearly the same order, and the digest is a sum of hashes. Two logs therefore have equal
digests at almost every length, and the digest of a prefix is a few subtractions away. A query carries six of
them. In `TestDeletesInFlightCostSmallDeltasAndDelayNoGrant`, 14 members that each have a different extra
tombstone cost one poller 13 tombstones in all. The cursor guarantees progress through a paged transfer when the
sender has entries that the peer lacks, because no longer prefix matches then.

The first sketch sent queries only after a digest mismatch. Under a steady delete load, that would double the round
trips of a waiting read and describe every shared volume for each. A poll now carries the queries that are urgent,
and a mismatch leads to the others once per interval.

## Cost of polling

Wrong guess: that recomputing each shared volume's lease on each grant would take about 12 µs per poll. A profile
with 60 shared volumes put 18% of all CPU time there, as much as all system calls together.

Now a reply with equal digests stores one grant on the peer, the digest is maintained incrementally, and the read
that outlives a lease computes the next one. `BenchmarkBackgroundPolls`, `GOMAXPROCS=2`, both versions side by side,
in µs of CPU per second and peer:

| | Before | After |
| --- | --- | --- |
| Idle | 18.3, 13.9, 13.3 | 11.2, 10.4, 8.3 |
| Every lease warm | 442, 462, 462 | 269, 251, 260 |

That is still 8% of a core for 300 peers, and about 170 µs per poll where the starting design assumed 23 µs.
A longer interval than L/3 would cut it in proportion, but leaves less slack for a late reply. It was not tried.

Deletes took 3.7 to 6.0 ms and epoch changes 11 to 14 ms at a load average of 7, and up to 21 ms and 101 ms while
other work loaded the machine. Alternating runs before and after the change above differed by less than that noise.

## Telling a torn tail from damage

If any invalid byte meant damage, a power loss during a delete could mark all 14 journals, and no catch-up could
finish. If any invalid tail meant a torn write, a truncated journal would read as a shorter, intact one.
The file therefore records its synced size. The record is written after the sync and needs none of its own: after
a power loss it may lag by one append, and damage to that last append then looks like a rollback, which catch-up covers.

## Departures from the starting design

- **Digests and prefixes** replace cursors that reset on a restart, for the reasons above.
- **CLOCK_MONOTONIC replaces CLOCK_BOOTTIME.** Go reads the latter only through a system call. The two differ across
  a suspend, which for the protocol is a frozen clock: the sender-time rule covers the holder of a lease, and a
  coordinator whose clock stops only waits longer.
- **Damage found at run time keeps the boot ID and the leases.** Memory holds everything that the process has
  confirmed, so the file is rewritten from it, in another directory if necessary. No delete is confirmed until that
  succeeds. Damage found at start comes with a new boot ID anyway.
- **Catch-up needs 6 intact journals** among its 10. An acknowledged tombstone can be absent from 4 slots outside
  its quorum and from 1 that has just joined.
- **A dropped journal leaves its placement behind.** Placements spread through polls. Without that file, a server on
  a very old disk could recruit 9 former members into its old epoch with empty journals, and get a lease from them.
- **A new journal is intact**, unless the server had other files of the volume at start. Otherwise the 14 members of
  a new volume could never catch up.

The randomized model of the starting design does not cover these changes. Scripted tests cover each rule. Of 11
single-line mutations of `internal/rules/lease`, they caught 10; `TestDeltaOfAnOlderEpochIsNoGrant` was added for the other.

## Slow deletes multiplied their own load

225 concurrent deletes with 3 members down timed out when CPU was short. Every 250 ms round called the members that had yet
to reply, up to 3 times, and then skipped them. After 3 s, 2 of which are the wait for the leases, the client started each
delete again on another member. With 3 clusters on 2 cores, builds in turn:

| Build | Failed runs of 6 |
| --- | --- |
| Before | 6 |
| One call delivers all rounds that a member has missed, and a retry always gets 6 s | 1 |
| The server bounds its index lookup instead, and the client waits while it answers probes | 2 |

These runs do not separate the last two. I kept the last, because it repeats no work. The remaining failures
came from repeats to members that had already confirmed, which kept the CPU saturated. Sending those every 1.5 s cut the
failures with 4 clusters on 2 cores from 10 of 12 runs to 3. A delete with all members up took 3.7 to 4.2 ms before and after.

## A hung directory

A poll persisted its deltas before the next poll of the same peer started. A data directory that hung without
returning an error therefore cost the server its leases on volumes in other directories. [Polls now stop waiting](disk-faults.md#a-hung-disk-stalled-the-whole-server).

## Grants of the previous epoch

[The audit](release-audit.md) powered off one rack and limited another to 4 syncs a second. When the repairs began, 27 reads failed and 64 took up to 6.4 s.
A lease needed 9 grants under the holder's epoch, so a volume had none from the first member's write of a new epoch until the tenth's.

The leader already paced the epochs, but only with 11 or fewer live members, which assumed at most 2 slow ones.

| Option | Result |
| --- | --- |
| Pace the epochs of every volume | Not built. It slows each repair, and one sync of over 3 s still fails reads |
| Servers report slow disks, and the leader paces their volumes | Not built, for the second reason |
| A holder accepts grants of the directly preceding epoch (kept) | With 5 members at 6 s per sync, a test passed 3 of 3 runs. The old code failed 3 of 3 |

The holder is at epoch E, and each granter is at E or at P, whose counter is one lower: its parent or a sibling of that. Both hold the same slot in P as in E.

- A delete under a later epoch than E: no granter has reached it, exactly as before.
- A delete under P or E that waits for the leases: the 10 slots are slots of both, so they overlap its 10. It waits until earlier grants have expired.
- A quick delete under P or E: it needs every member, and the holder is one. A holder that joined in E accepts no such grant, although its catch-up under E makes that condition redundant.
- An earlier delete: E was issued after 10 slots had a lease with all grants under its parent, and so had merged their journals.

Catch-up, and the lease epoch that a member reports, still use grants of one epoch. So the leader's rules are unchanged.
A slow member that is still at P has no lease, and its reads go to a coordinator. A member that is two epochs behind gives no grant.

That last limit caused what remained: 1 of 5 such episodes still had 1 failed read and 6 slow ones.

## Grants of any older epoch

A move is two epochs, and 10 prompt members finish it without the slow ones. If 4 of the prompt ones are then cut off, nobody has a lease.
`TestReadsContinueWithFourMembersDownAndFourThatMissedAMove` reproduces that, with the audit's error text. Its 4 slow members never finish a sync.
Three changes followed. Each row includes the ones above it, with about 1,200 reads per run:

| Change | Result |
| --- | --- |
| None | Reads fail |
| A grant of any older epoch counts | No failure in 10 runs. In 6 of them, 430 to 522 reads took over 500 ms, and the slowest 1.2 to 1.5 s |
| A member whose own writes are stalled refuses after 50 ms, not 750 | 7 to 44 over 500 ms, and the slowest 0.7 to 1.0 s, in 6 runs |
| Members without a lease rank last as coordinators | Not timed. `TestReadFindsTheLeaseBehindFiveMembersWithoutOne` fails without it |

The third was found by reading. The 4 slow members and the move's target, which they do not know, are 5 members without a lease. A read that had met all 5
with an empty hedge budget asked one coordinator per round, and always the same one.

The rule is now shorter: it compares no slots and no counters. The argument above changes only for a delete under an epoch before E's parent.
When E was issued, 10 slots had a lease with all grants under that parent, so they had merged such deletes. The holder's 10 slots share at least 5 with them.
That covers only answers given after E was issued, so the poll must have been sent under E. No scenario needs that condition: it would take about 10 epochs
during one poll. `TestGrantOfAnOlderEpochNeedsAPollUnderTheCurrentOne` holds it.

Not built: a member that keeps its lease on tombstones and placements that it has only in memory. Its disk would then never delay its own reads.
The state machine would need two versions of each journal, and the quick refusal already keeps the bound with one second to spare.

## Members that are still joining

The audit then created volumes just as 4 disks fell to 2 syncs a second, and cut off 4 other servers 5 s later. 137 reads of 2 volumes failed.
Each had taken uploads as soon as any 10 members had a lease, while the slow ones had not caught up and so gave no grant.

| Option | Result |
| --- | --- |
| A member of a first epoch needs no catch-up | Not built. It cannot tell that from a wiped disk |
| The first upload waits for all responsive members, without a limit | Not built. One hung disk would then block most new volumes of a small cluster |
| It waits up to 5 s, and first epochs skip the queue of placements | Uploads retry for 8 s, so the wait alone fails none. With 160 volumes, 6 episodes failed no read, against 381 before. With over 300, 207 reads failed in 7 volumes whose wait had expired |
| The same, up to 1 minute (kept) | The time after which a directory counts as hung. Uploads are refused meanwhile if no older volume is open |

A join is several sequential writes, and on a saturated disk each waits for seconds. The store promises reads and not uploads, so reads win.
A member that takes longer still counts as one of the 4 failures until it has caught up.
So does one that reports at once that it cannot write its journal, or [cannot poll a quorum](bugs/K980-members-that-cannot-poll-block-uploads.md).

## Microbenchmarks

These predate b3288a9, and so [batches](batch-deletes.md) and [shared epoch polls](epochs.md).

`go test -run '^$' -bench . ./internal/server/journalsync ./internal/storage/tombstone`, on a shared 32-core AMD EPYC virtual
machine. All members run in one process, over loopback, on one disk. Each range covers at least 3 runs.

| Operation | Result |
| --- | --- |
| Lease and journal check with a warm lease | 80 to 90 ns, no allocation |
| Lease check that waits for a sync | 1.2 to 1.3 ms |
| Delete with all members up | 3 to 21 ms, depending on other load |
| New epoch on one member until all 14 have a lease | 18 to 101 ms, depending on other load |
| Idle polls, per peer (`GOMAXPROCS=2`) | 8 to 11 µs of CPU per second: 0.3% of a core for 300 peers |
| Polls that keep every lease warm, per peer (`GOMAXPROCS=2`) | 250 to 270 µs of CPU per second: 8% of a core for 300 peers |
| Loading 14 million tombstones in 1,400 journals from the page cache (`GOMAXPROCS=2`) | 1.3 to 1.4 s, 23 bytes of heap each |
