# Reads that cannot succeed

## Problem

Two workloads failed reads of readable photos on 8 cores: 5,000 HTTP requests per second for invented volume IDs, and an outage that
leaves about a third of the volumes unreadable. In both, the reads that could not succeed used the CPU and the queues that the others needed.

Each figure is one run on 8 prioritized cores of a busy machine, with the data in memory. They guide decisions and prove no target.
[Performance](earlier-performance.md#reads-beside-other-work) has the runs beside the reference.

## Invented volume IDs

The server profile showed lookups and their dials. Each ID had its own search, which a rate limiter cut to 3 answers, and a second path
screened the IDs of a flood together. The limiter's burst let the first 50 IDs of each server ask the whole cluster, so the first second was the worst.
The limiter was also wrong: once it was empty, a volume that only its members knew got 3 answers, and its read failed.

If only 10 random servers know a volume, no sample proves that an ID is unknown. So all servers must be asked, or one node that knows every volume.

| Option | Outcome |
| --- | --- |
| One search in flight per process | Rejected on paper. A search among silent servers takes 2.5 s, and the next one would wait for it |
| Lookups at an even rate, each for all waiting IDs | Rejected on paper. It costs as much at 20 servers as at 300 |
| Trust a map whose stream is open | Rejected on paper. A master can stop after it has told one member, and the other streams still look healthy |
| Batches whose starts are paced by the answers of the last one | Chosen. Alone, it costs 420 lookups per second and process at 300 servers, and an answer takes up to 1.4 s |
| A server asks the leader first | Chosen. 5 or 6 lookups per second at 20 and at 300 servers |
| The leader confirms itself with `VerifyLeader` | Rejected. That commits an entry, so anonymous requests would write to the Raft log. It polls its followers instead |

The poll can count a reply from before a pause. A leader that was deposed meanwhile then denies a new volume, if the asking server still takes it for
the leader and also lacks that volume. The result is a retryable error, until the old leader's lease ends.

| `unknown-volumes` at 4,529 reads/s | p99 during, ms | Server µs per real read |
| --- | --- | --- |
| Before | 680 | 754 |
| Batches every 250 ms | 49 | 678 |
| The same with jitter, in a quieter run | 5.9 | 527 |

In the second run, the router took 56 µs of the 194 µs that an invented ID cost the HTTP server. Without jitter, all servers answered 250 ms of requests in the same instant.

Wrong guess: a search could share the hedge budget of its process. With an empty budget it asked one server at a time, and
did not finish 300 within its timeout. The pace already bounds a batch, so each has its own budget.

A Go client never asks the leader, because 50,000 of them would have no bound. Its invented IDs cost at most one search of all servers per batch,
so a lone ID still costs more in a larger cluster. Letting a server answer for the client would fix that, and is not built.

## Unreadable volumes

A read of an unreadable volume made up to 12 attempts in its 2 s. On every wake-up it ranked 14 coordinators, and it started a search twice a second.
Each attempt made a member poll its 8 live peers, and wait for the dead ones to fail again.

| `unreadable-volumes` at 2,655 reads/s, each row with those above | 6 servers killed: p99 during, ms | Failed | Server µs per read | 6 servers paused: p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| Before | 881 | 0 | 1,808 | | |
| Batched searches | 1,974 | 115 | 2,166 | | |
| No retries without a reachable quorum | 69 | 0 | 1,658 | ∞ | 582 |
| Such reads are outside the congestion window | 55 | 0 | 1,681 | | |
| No polls without a possible quorum | 18 | 0 | 1,174 | 102 | 0 |

Wrong guess: the searches were the bottleneck. They took a fifth of the driver's CPU time, and batching them alone did not help.

With paused servers the bottleneck was no CPU. A member waits up to 750 ms for its polls, the client took that for the member's queue, and its congestion
window shrank to a few reads. In `test/saturation`, 172 of about 400 readable reads fail without that one change, and none with it.

Members still wait for a new failure of each peer before they answer `no_lease`. An old failure may be 30 s old, and says nothing of a healed partition.
They also still ask their live peers at the pace of epoch queries, because a member that has missed an epoch may only believe that its peers are dead.

## Rebuilt shards without a quorum

One run of `unreadable-volumes` in three reported 53 failed reads of readable photos. They were in one volume, at 11 per second, from 2 s after the kill.
Seven more runs passed. With volumes of 2 MiB, the second run reported 735, and the history and logs of one of its volumes show the cause:

1. The volume had 5 photos, so some data shards were empty. The kill took 5 of its members, one of them with an empty shard.
2. The leader found 4 servers down 100 ms before the other 2, and started an urgent rebuild of 3 shards.
3. The rebuild succeeded with 9 live sources, because the range of an empty shard needs no read.
4. Its targets could not join, because no epoch is issued below 10 live members.
5. The checker counted 12 reachable shards and ended the exemption. The 9 members still had no lease, so the reads failed as before.

Wrong guess: something broke 2 s after the kill. The reads had failed since the kill, and only their exemption ended.
The first errors of a run were all of exempt reads, so a violation now quotes an error of its own volume.

| Option | Outcome |
| --- | --- |
| Answer reads with fewer than 10 journals | Rejected. A target has no tombstones, and 8 members share only 4 with a delete's quorum, which may all be on old disks |
| A target joins 9 live members, as their tenth slot | [Built later](bugs/K14-nine-members.md). It cannot help 8 members, or without a master. In a full volume, the fifth failure must fall between the end of a rebuild and its first epoch |
| A rebuild requires a quorum | Rejected. No further read would succeed, and a salvage would have fewer shards |
| The checker requires 10 journals of a sealed volume, as it did of an unsealed one | Chosen. That is the [documented assumption](../docs/guarantees.md#assumptions). It exempts no read unless faults have taken 5 journals |

With that rule, 15 runs of the workload and 10 with volumes of 2 MiB passed. The earlier rule fails 1 and 3 of the same histories.

## All servers paused

No coordinator fails a read when all are silent, so `workloads/all-paused.json` kept 8,000 reads ranking their options and dialing. Now a stalled
volume without a reachable quorum gets about 4 trial reads per second. Failed reads fell from 4,323 to 0, and the driver's CPU time from 88 to 45 s.

Trials alone would also serve the outage above. But where each volume gets few reads, every read is a trial, so the stop after a coordinator's failure stays.

## Not fixed: the p99 beside stalled readers

`stalled-readers` had a p99 of 1,065 ms, all in the 2 s after its 1,500 requests for 2 MB arrive, and one read failed for lack of memory.
The guess was that ordinary reads wait for evictions. With a memory limit of 8 GiB nothing is evicted, and 2,837 reads failed. So more memory is no remedy,
and the likelier cause is that one server fetches up to 3 GB for requests that are ahead of the others in its queue.

## Limits

- Both rules need silent members. If 5 shards are lost on servers that still answer, reads of those shards retry as before.
- A lookup for failed routes returns every route of its batch, changed or not. With thousands of unreadable volumes, a digest per route would save most of those bytes.
