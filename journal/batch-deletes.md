# Batch deletes

## Problem

A delete cost 26 calls and 14 journal syncs, and held a connection for the 2 s that it waits with a member down. On b3288a9, 16 servers on 8 cores
managed 550 deletes/s, and the command 18/s with a member down. With 8,192 in flight, 82% of the reads failed.

A profile of single deletes showed about 10 ms of CPU for each, 43% of it in system calls and no function worth tuning. A profile of 28,000 batched ones
showed 0.05 ms for each. So the design minimizes the number of batches.

## Options

| Option | Outcome |
| --- | --- |
| A tombstone joins a running batch, with rounds of its own | Not built. Each tombstone would need its own confirmations. A batch that is fixed at its start leaves the rule of two rounds unchanged |
| Group commit alone: the next batch starts when the last has its quorum | Not built. Batches would run back to back, and use all of the CPU at any rate above 550/s |
| A fixed interval between batches | Not built. It would slow a caller that deletes one photo after another |
| An interval that grows with the last start's size, up to 100 ms (kept) | A lone caller never waits |
| The client merges all volumes of one coordinator into a call | Not built. A reply would wait for its slowest volume, for 5 s if that has no quorum |
| The owner of the photo's shard coordinates, as before | Not kept. A volume had 10 coordinators, and every shard holds the whole index anyway |
| One log for the journals of all volumes | Not built. It is a new format. Deletes that are spread over thousands of volumes still cost a sync each on 14 members |

The coordinator does merge volumes into one call per member. One hung disk then delays the other volumes of that call, and 5 would fail them.
So a batch gets its own calls after a timeout.

## Wrong guess: cheap deletes need no pacing

The first version sent whatever it was given. The command deleted 100,000 photos in 1.8 s, and the read p99 rose from 4 to 110 ms. Each process
now sends at most 20,000 deletes/s. The servers' pacer of jobs does not fit: it would see only the lookups, a twelfth of the servers' work.

`workloads/interference/deletes-8192.json`, builds in turn, reads at 5,893/s. The 8 cores had priority on an otherwise overloaded machine, so the figures only show a direction.

| Build | Deletes/s | Healthy p99, ms | p99 beside the deletes, ms | Failed reads |
| --- | --- | --- | --- | --- |
| Not paced | 37,647 and 33,587 | 1.9 and 3.7 | 206 and 137 | 0 |
| Paced | 18,614 and 18,274 | 2.3 and 2.6 | 70 and 37 | 0 |

`BenchmarkDelete` in `test/bulk` deletes 100,000 photos with the command. One run of each build, under the same conditions:

| Build | Deletes/s, all up and one down | Read p99 without deletes, ms | Beside them, ms |
| --- | --- | --- | --- |
| Not paced | 56,381 and 18,431 | 4.3 and 4.6 | 110 and 97 |
| Paced | 19,450 and 13,976 | 3.8 and 5.4 | 13 and 14 |

The effects of the three points at which deletes merge were not measured separately.

## Open

The read p99 beside a bulk delete misses the target of twice the healthy one, and the cause of the rest is not established. The driver runs the reads and the
deletes in one process. An HTTP read without a sender time also waits for a sync, which waits for the journal writes of deletes in flight.
