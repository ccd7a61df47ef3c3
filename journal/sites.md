# The attachment of two sites

[The manual](../docs/sites.md) has the procedures, and [mirroring](mirroring.md) the copying of photos. This page is about deletes, and [another](site-exclusions.md) shows what no protocol can add.

## Problem

No read at either site may return a photo whose delete is acknowledged, and a healthy read may not cross sites. So a delete must reach both. When one site is lost, the other must
be able to delete alone, and the lost one must not serve what it has missed when it returns, even behind a partition.

Two sites cannot tell a partition from a loss, so an operator states it. A third site, a lease or a cross-site call for each read would avoid that.
The first is another installation, the second failed with paused machines in [K1](bugs/K1-paused-machine-returns-deleted.md), and the third costs each read a round trip between sites.

## Rules

They are in `internal/rules/attachment`, and are the same at both sites. An *attachment* is a rising number; odd means attached.

1. `attach` makes a leader *announce* an odd number, and the other leader follows. Each *issues* it to its volumes once all its live servers have heard it from the peer, so that no read is interrupted.
2. A volume gets one epoch with the number. From then on its deletes need the peer. A job then imports the tombstones of the peer's copy, from a member that has synced with 10 slots under the same number.
   A second epoch records that as `MergedAttachment`.
3. A coordinator reaches its local quorum first. If the placement that has confirmed the delete is attached, it forwards the delete to a member at the peer, which acknowledges after its own quorum.
4. `detach` announces and issues the next even number. One epoch per volume sets both fields. It cancels a running job, because an encode can last minutes.
5. A member answers a client only under an even number, or under one that its *process* has learned from the peer. A copy that comes from an earlier attached number must also have merged.
   A read checks this at its arrival and after its barrier, and so do listings and the ranges that vouch for a reconstruction. Syncs and jobs do not.
6. A process learns the number from the peer's leader, or from any running local server. It never stores it. A leader answers only while it is confirmed and knows all volumes, so masters on a backup from before the detach do not.

Rule 6 makes "stopped" precise: after a moment without any running server, no process of the site knows the old number, and the peer only tells the new one.

## Options

| First design | Chosen | Why |
| --- | --- | --- |
| A *joiner* runs `attach`, and sets `NeedsTombstones` on its volumes | No roles, and a second number in the placement | The role would have to survive a recovery of the masters. If both sites took it, each would wait for the other's merge, because that flag also blocks the source's sync. It blocks deletes and repairs too |
| A majority of the local servers confirms a process | Any one | One surviving server already returns deleted photos, because the others answer its polls. A majority would only limit the damage of a wrong detach, for 150 calls at each start |
| The receiver of a delete needs the same number | Any number | A further tombstone never does harm, and deletes continue while the epochs spread |
| `--site-index` gives the low bit of new volume IDs | The order of the two cluster IDs | Two sites cannot be given the same value. IDs from before a site had its peer are compared by `attach` |
| Earlier releases are refused by the leader | Also by the files, and by the servers | See below |

## Model

`model_test.go` searches all states of two sites with one volume and one photo, on the real rules. It has attaches and detaches at both sites at any time, wrong detaches, stops, and masters that recover from a backup.
The promise starts with a completed attach, and ends with a wrong detach.

| Highest number | States | Result |
| --- | --- | --- |
| 4, first rules | 127,885 | No violation |
| 6, first rules | | **A violation in 27 steps** |
| 5, which the test uses | 457,842 | No violation |
| 7 | 2,057,277 | No violation |

**Wrong guess:** that attach, detach, attach, detach would show everything. The survivor of a first failover serves during the attach, because its last merged number is even. If it is stopped before its own merge, and the other
site then detaches, it kept that even number through the *next* attach, and served without the deletes of the second failover. An epoch that leaves an attached number now records that one as the merged number.

The test plants 10 bugs, and finds each within 28 steps. On real processes, `test/sites` failed without each of: the check of a read, of a range and of a listing, the forwarding, and the merge.
Its partitions are tokens of another key, which fail calls at once. The measurements below drop packets instead.

My first model had two processes at each site, failed deletes and a separate step for the issue. It did not finish in 200 s. Each reduction drops only states that a remaining one dominates:
a failed delete adds tombstones, an even number of the peer stops reads, and a process that learns from another stands for the same one.

**Not modelled:** the members of a copy, which is one quorum here; several volumes; the creation of a mirror; a restore. `readbarrier/attachment_test.go` has the two checks of a read.

## Earlier releases

f728bdf drops the unknown fields of a placement, so it would serve without rule 5 and delete without rule 3. It opens this release's files, because rollbacks must work.

- A server with a peer site writes its identity file with version 2, on which f728bdf exits. The leader refuses the heartbeats of one on an empty disk.
- A master's commands with an attachment have version 2. **Wrong guess:** that this stops an old master. It moved its log aside as damaged, and became the leader of a recovery. So servers with a peer site also refuse its fence, without which it can change no volume.

A server that has never had the peer flags keeps version 1. With this release it serves no attached volume, but it could be rolled back.

## Measurements

From a noisy machine: 2 sites of 14 servers on 3 cores, in network namespaces, with TLS and a relay that adds 60 ms per round trip. Through HTTP, without other faults.

| What | Result |
| --- | --- |
| The first 100 deletes after the attach, with dials on demand (2 runs) | p50 83 and 80 ms, at most 329 and 352 ms |
| The same, with connections opened in advance | p50 87 ms, at most 178 ms |
| The next 100 (3 runs) | p50 75 to 80 ms, p99 137 to 186 ms |
| A delete in a partition | 503 after 2.3 s |
| From the start of `detach` to an acknowledged delete, 21 volumes | 3.5 s, of which 3 s wait for the peer's leader |
| Reads at one site through an attach, a partition, the other's loss, the detach and its return | 0 of 2,619 and 0 of 3,761 failed |
| A wrong detach of a paused site, which resumes behind a partition | It returned the deleted photo until the partition ended, as the manual says |

A delete takes one round trip, and a second if the coordinator lacks the route. A dial took it to 5, against a target of 3, and among 300 servers a coordinator calls each one too rarely to keep its connection.
So each server calls every server of the peer every 4 minutes. I did not measure that size.

With 310 volumes, and so 310 slots on each server, and no delay between the sites, the epochs of a detach took 7.3 s and the next attach 15.5 s. At that rate 1,400 slots would take 33 s, which I did not run.
I also followed the manual's S3 failover, on a copy of a SQLite index. It is not tested with a PostgreSQL standby.

Without a peer, a read compares two numbers of its placement, and a delete one. No goroutine runs.

## Limits

- A copy that the peer has retired confirms no delete until it is [reopened](bugs/K1005-retirement-undoes-deletes.md). The delete takes effect locally, and gives 503.
- A volume with fewer than 10 members takes no epoch, so it completes neither an attach nor a detach. `site status` counts it.
- A site that its peer has detached asks that peer only after a read's usual 500 ms.
