# The master's scheduler

## Problem

Seal, move, repair, drain and compaction share volumes, and each can be cut by a dead server, a new leader
or masters with old disks. The leader has 1 core and 1 GB for 100,000 volumes.

## A planner instead of workflows

The alternative was one goroutine per task, with its steps in the Raft log. It was not built: each step
needs its own recovery path, and two tasks on one volume need locks. The planner derives the next step from
the committed record and the reports. Only operator intents are stored. What a leader knows of its own jobs is
volatile; losing it costs one verification for a move, and one encode for a seal.

One loop plans the dirty volumes, commits one command and then sends orders. Each command is built on the
result of the last, so it can replace whole records, and a snapshot is the same type. Batches form during the commit.

## Additions to the starting design

| Rule | Reason |
| --- | --- |
| A drop needs an epoch of the current incarnation | A fence of 10 can miss a newer placement on 4 unreachable members. If its generation were dropped as a leftover, that placement would spread on their return and name missing files. The extra epoch outranks it |
| Fencing is per volume, on its first change | A cold start would otherwise write 1.4 million journal records |
| A surplus shard is dropped only after the member has verified its own | An unread copy may be corrupt |
| A target is added only after this leader's own copy job | The job renews the install ID, which disarms a delayed drop |
| Down times are committed | Each new leader would restart the grace period, and wait 4 s for servers long dead |
| No server counts as lost for 3 s after one returns from a mass outage | When a leader's partition heals, a volume with 10 reported members looks urgent |
| An operation that needs a dead member skips the grace period | `seal --wait` would take the whole repair delay |
| A replica's grace period is at most 30 s | A log survives 2 failures, shards 4. With none, a rolling restart would seal every writable volume |
| A compaction needs all 14 members | It saves no photo, so it must not lower redundancy |
| Lookup is answered during recovery | It is a hint, and an old address book still leads to the servers |

Wrong guess: "encode again while a log has missing needles" always ends. The encoder omits a needle that is
corrupt in every log, so it would loop. The planner now remembers the log versions that it encoded.

## Measurements

One run each, on a shared 32-core AMD EPYC virtual machine.

`go test -run '^$' -bench FullScale ./internal/master/scheduler`: 100,000 volumes, 1,000 in-process fake servers,
21,000 moves and then the repair of 20 servers. Each job takes 1 s, which gives 400 to 700 slot changes per
second. There is no network and no Raft. CPU times are from the profile of the whole run.

| | A cycle on every event | 50 µs between cycles per running job (kept) |
| --- | --- | --- |
| Start until settled | 4.5 s | 4.0 s |
| Live heap of the leader | 332 MB | 321 MB |
| Moves | 45 s | 51 s |
| Repairs | 39 s | 43 s |
| CPU of the planning loop | 42 s | 33 s |
| CPU of sending orders, without the fake servers | 42 s | 40 s |
| CPU of heartbeats | 14 s | 12 s |

That is about 1.7 ms per slot change, or 0.9 cores at this rate, before garbage collection and the network.
A 3 GB shard takes at least 24 s at 1 Gbit/s, so real rates are that many times lower. The guess that planning
would dominate was wrong: pushing two epochs to 15 servers costs more. Pushing to a few and letting peer
sync spread the rest is the next thing to try.

Real processes, 3 masters and 20 servers, 8 MiB volumes in the page cache, command start-up included:

| Action | Time |
| --- | --- |
| `move --wait`, three runs | 0.10, 0.10 and 0.17 s |
| `seal --all --wait`, 10 volumes | 0.46 s |
| `drain --wait`, 36 slots | 0.55 s |
| Wiped server until healthy | 2.3 s |
| All master disks wiped until healthy | 3.5 s |
| Every process killed and started, until healthy | 1.0 s |

A move waits for four reports in turn, and a server spaces its heartbeats by 20 ms.

One run of 110 s mixed uploads and operations with random kills and pauses of up to 2 servers, master kills,
four restarts of all masters and one loss of all their disks. All 3,752 uploads succeeded and read back, no
operation reported a failure, and the disks ended with exactly 14 shard files per sealed volume and 3 logs per writable one.

## A member that only sends heartbeats

The leader counts a server as live by its heartbeats, and an encode needed all of its targets. A member that accepted no
requests therefore blocked the seals of all its volumes: in a test, 6 attempts failed in 2 minutes, on 3 executors in turn.

A retry may now skip the targets whose transfers do not begin, down to the 10 that a degraded seal needs anyway. The first attempt
may not, so one lost connection costs no repair. The repair then avoids the skipped member. The same test seals after 41 s, which is
two request timeouts. A compaction still needs all 14, because no log backs its result.
