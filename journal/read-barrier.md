# The read barrier without leases

## Problem

Since [K1](bugs/K1-paused-machine-returns-deleted.md), every read waited for 9 polls, and the timed leases stayed beside them. [The time split](time-split.md)
put two thirds of a read's CPU time into those polls. A delete beside a dead member still waited 2 s for leases that no read used.

## The read quorum

A read is unsafe if R slots of one epoch have a caught-up process without the tombstone. There can be 4 outside the delete's quorum,
1 whose other holder has confirmed, and 1 for each duplicate process. An epoch gets no child until 10 slots hold it, so former members do not add up.

| R | Result in `internal/simulation` |
| --- | --- |
| 5 | Returns a deleted photo beside a move, and beside a duplicate (`five-stale-slots-*`) |
| 6 | Returns one beside a move and a duplicate, or a move and a restored virtual machine (`six-stale-slots-*`) |
| **7** | No violation |
| 8 | `reads-of-seven-slots` gets no answer |

Each row is a mutation in `test/mutation`. The scenarios are the counterexamples of a separate random-schedule model, which is not in the repository.

| Caller | Slots | Why |
| --- | --- | --- |
| Bytes, `HEAD`, 304, cache hits, "not found" from a tombstone or a complete index | 7 | They need only the acknowledged tombstones |
| "Not found" from a log, log recovery | 10 | They must meet the 10 members that know a later boot, or the freeze |
| Listings, encodes, backup jobs, a delete's 404 | 10 | They are rare, and their results last |
| `SyncedEpoch`: the next epoch, drops, the witnesses of a restore | 10 | The bound of 5 stale slots rests on it |
| Catch-up, and with it the rollback marks and the fence | 10 | Digest polls never count toward it |
| Upload permits, `check-stop`, the failure tolerance's count of members | 10 | See below |

**Wrong guess:** that the failure tolerance only needed the new constant. With 7 there, an unsealed volume with 8 members was "degraded". But none of them can
catch up after a restart, nothing repairs it, and a restore refuses a volume that is not unreadable. Seven scheduler tests failed, five of them because 5 slots in one rack had become acceptable.
The tolerance now needs 10 members, each of which must reach 7.

## A virtual machine that is restored with its memory

It has confirmed deletes that it has forgotten, and it skips the catch-up. It is one stale slot, exactly as a duplicate is. So **one** is tolerated per volume under any
partition, duplicates included. The simulation pauses a process as the snapshot, lets a copy with its boot ID act for it, and then resumes the first on the earlier disk.
Porting this showed [K610](bugs/K610-cursor-of-a-restored-machine.md).

It is not tolerated as a replica of an unsealed volume: its log counts as caught up, and it has no new boot that a peer could refuse. A restart makes it an ordinary old disk.

## Two kinds of polls

The old poll compared one digest over about 60 shared volumes, with one in flight per peer. Any delete or epoch in any of them meant a query, often a journal write, and
up to 25 ms for every read behind that poll.

| Option | Verdict |
| --- | --- |
| The same poll in a fixed layout, with a bit for each volume | Rejected. It needs a state per poll, resends and a timeout in the transport, and a peer that is one write behind gives no grant |
| Ask for the one photo, as a reconstruction's ranges do | Not built. It needs no journal write at all, but reads of one volume could not share an entry |
| **Ask for the digests of the volumes that have reads, and compare at the poller** | Chosen. Both ends are stateless, so loss and reordering need no code. The last 4 own digests also match |

Every other outcome falls back to the old poll, which also serves peers of f728bdf and detects failures. A mismatch now costs only the reads of its own volume,
and only while a peer is *ahead*.

**Choice of peers.** Polls per read in a model with random placements, with one spare:

| Servers | Reads in a round | The fastest peers | **Most shared, then fastest** | Greedy set cover |
| --- | --- | --- | --- | --- |
| 30 | 2 / 4 / 16 | 5.4 / 3.6 / 1.2 | 4.1 / 2.8 / 1.0 | 4.1 / 2.7 / 0.9 |
| 100 | 2 / 4 / 16 | 6.6 / 5.7 / 3.1 | 6.2 / 4.7 / 2.3 | 6.2 / 4.7 / 2.2 |
| 300 | 2 / 4 / 16 | 6.9 / 6.6 / 5.2 | 6.7 / 6.2 / 3.9 | 6.7 / 6.2 / 3.9 |

At 300 servers a read costs about 7 polls whatever the rule.

In `BenchmarkConcurrentReads`, with 30 servers, preferring shared peers cut the polls per read from 5.1 to 4.5 at 4 readers, and from 2.05 to 1.76 at 16.

The other figures are from a noisy machine: 30 servers and the driver on 8 cores, photos in memory. Each cell lists its runs.

| Variant | Peak, thousand reads/s of 20 KB |
| --- | --- |
| **A round ends after three quarters of its replies** | 23.9 / 20.2 |
| It ends after all of them | 19.9 / 21.9 |
| No rounds | 16.3 / 12.6 |
| No preference for shared peers | 25.5 / 21.1 |
| No spare in a round of several reads | 20.5 / 20.8 |

Only the rounds themselves stand out from the noise. The spare costs nothing measurable at the peak, so every round has it.

The bad day has 4,000 operations/s, with 2 servers paused and 5% of the shards moving.

| Variant | Server µs per read | Read p99, ms | Delete p99, ms |
| --- | --- | --- | --- |
| No spare | 818 / 782 / 853 | 9.5 / 9.4 / 9.0 | 18 / 16 / 29 |
| **1 spare** | 833 / 840 / 847 | 21.8 / 10.5 / 11.7 | 47 / 19 / 46 |
| 2 spares | 947 / 857 / 945 | 7.8 / 14.5 / 15.7 | 20 / 46 / 20 |
| 1 spare, and journal polls for epochs | 871 / 859 / 912 | 8.0 / 7.6 / 9.4 | 24 / 24 / 32 |

**Wrong guess:** that spares would shorten this tail, as they had in a prototype. With a hedge after 2 ms they do not measurably: an earlier run of each gave 26, 6.8 and 27 ms.
One spare stays, at about 3% of the CPU time, because without it a newly paused peer delays a read on every server. Digest polls for epochs save 3 to 5%. Their effect on the tail is
unknown: it was worse in these three runs, and better in three at 1,800 operations/s on 4 cores (20 / 11 / 27 against 46 / 13 / 40 ms).

An idle server spends 4 µs per second and peer on its polls, counting both ends (`BenchmarkBackgroundPolls`). By arithmetic that is 0.1% of a core among 300, so idle polls stay on TCP.

**Tried and left out:** a barrier without its two timers. Context switches fell from 22 to 17 per read at 2,000 reads/s, but the CPU time did not clearly change
(0.57 and 0.64 ms with them, 0.53 and 0.64 without). In a profile at that rate, the rules are a few percent. The rest of a poll is its send and the wake-up of the peer.

**Hedges** follow the mean and deviation of all round trips, from 2 to 400 ms. **Wrong guess:** a limit of 50 ms. A server whose link queued for longer then repeated
13 polls for each read, and four tests of `test/saturation` failed. Late syncs now also share one hedge. The first hedge and the rounds now [follow the median](control-bursts.md#kept).

**Epochs.** The renewals had carried the polls for new epochs. Without them, each epoch cost 182 journal polls within a millisecond. A member that stays caught up now waits 10 ms for
its peers' writes, and confirms the epoch with digest polls, which all new epochs share. Only a peer without a grant after 4 of those gets a journal poll, at 100 per second in all.

## What is left of the timed waits

| Wait | Now |
| --- | --- |
| A delete's 2 s, the quick delete, `Pollers`, the renewals | Deleted. A coordinator of f728bdf gets no `Pollers`, and waits as before |
| The upload lease | Deleted; see below |
| The seal's 2 s if a replica has not confirmed the freeze (`LegacyLeaseDuration`) | **Kept for primaries of f728bdf**, which lack the rule of the upload mark. It can go in the next release |
| [Upload permits](../docs/lifecycle.md#upload-permits), and their wait before a fence | **Kept.** They bound uploads that no leader can reach |

**An upload needs no barrier.** A listing persists the freeze in the log that it reads, an upload needs all 3 logs, and the secondaries check the primary's boot. That leaves the seal of an
"empty" volume with no live replica, so the upload mark now counts only if a quorum has confirmed it under a writable epoch. The cost is that a volume's *first* upload fails, and moves to another volume, if it races with the freeze.
A full sync for each upload would have cost 10 polls. Without any check, three replicas that are cut off with their client would take unreadable photos until their permits expire.
So a primary syncs if 10 slots have not replied within a second. Nothing safe depends on that clock.

## The tests that had leaned on the leases

After the change, 13 of the planted bugs survived. The check "a lease lacks a tombstone" had run after every event, and a delete's 2 s had given scenarios their timing.

- Without the wait, the second round matters only against rollbacks in *both* rounds. `rollbacks-between-rounds` now voids 6 confirmations of each.
- A read sends no journal poll while digests match, so the scenarios about cursors and rejoins send them as `check-stop` does.
- The renewals had also repeated a failed creation of a journal, and had told a primary that a member cannot write. A link is now polled every second until both ends have entered the epoch.
- They had found paused peers for `LatePeers`. A spare hides such a peer from the sync, so each round now checks the unanswered polls.

## Checks

- 8,000 random seeds of the simulation, and 150 of each directed scenario, returned no deleted photo. One salvage seed did not recover: a replica without a slot never heard of its own later boot, for want of gossip in the simulation.
- An independent history checker (written by a model) ran 14 rounds of faults, and a rolling upgrade from f728bdf with 10 rounds, on 4 saturated cores. It found no returned delete and no lost upload.
  In the upgrade, reads failed only on servers that were cut off. Two reads took up to 2.5 s and one delete 5.2 s.
- The QEMU script of K1 with `--partition` returned 0 of 12 deleted photos.
- With 2 of 30 servers paused and 5% of the shards moving, 1,633 deletes on a real disk had a p99 of 75 ms.
