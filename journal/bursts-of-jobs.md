# What reads wait for beside a job

## Problem

[Pacing per disk](pacing-per-disk.md) rebuilt a disk faster than f728bdf, but with a higher read p99. On 45 real machines it rebuilt almost nothing beside reads.
All figures here are from a noisy machine. Unless stated, 30 servers shared 8 cores, with shards of 30 MB in memory and 1,000 HTTP reads/s.

## Three causes

| Cause | Evidence |
| --- | --- |
| The degraded reads themselves | With shards missing and no job running, the p99 is 4.7 ms, against 2.2 when healthy. f728bdf's 4.0 ms is below that only because no data shard is missing in the second half of its 29 s |
| A step's 10 to 14 transfers run at once | An executor spends 1 ms on their replies. A server of this size has one processor, and Go polls the network only when its run queue is empty. The 10 sources wake together too |
| `fallocate` on tmpfs | It takes 15 ms for 30 MB, on all targets at once. The first second of a compaction had a p99 of 94 to 107 ms in memory, and of 3 ms on ext4 |

The third is an artefact of the benchmark, and we left it. Wrong guesses: execution traces of 11 servers showed no long decode, collection or lock, and job data has its own connections, so it is ahead of no read in a socket.

## Transfers take turns

One cluster drew a rule every 400 ms, while a script kept 18 shards missing. The rates were fixed. Each row has about 5,400 reads.

| Step | Transfers at once | Rebuilt MB/s | Step, ms | Read p90, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| None | | 0 | | 2.1 | 4.7 |
| 128 KiB | 10 | 97; 50 | 1.7 | 3.1; 2.6 | 6.4; 5.6 |
| 128 KiB | 1 | 103 | 3.5 | 2.6 | 5.6 |
| 256 KiB | 1 | 99; 51 | 4.6 | 2.5; 2.2 | 5.3; 5.1 |
| **256 KiB** | **2** | 98 | 3.1 | 2.5 | 5.5 |
| 512 KiB | 1 | 103 | 7.2 | 2.7 | 5.9 |

Taking turns halves what a repair adds to the p99, and the larger step takes a further third. Two at a time hide half of the round trips. A transfer gives up its slot after 20 ms, because it then waits for a disk or a silent server.
The slots belong to the job. Slots of the server would charge one job's wait for a hard disk to the others' cost.

A dense server has the cores and the link for a whole step, and its sources should wait for their disks together. So a job gets a slot for each disk of its server.
The gain for cheap steps follows the disks too, for every class. It was 2 for repairs on any server.

## The minimum rate

A step's duration includes its round trips. With 3 ms and a long tail, every step cost the maximum, and a rebuild ran at 0.33 MB/s: 11 days for 20 servers.

`scripts/bench-slow-links.sh` was changed to 20 servers that all rebuild parity shards, and 2,800 reads/s, which half fill their links of 700 Mbit/s. The kernel had no netem, so only the jobs' replies were delayed, by 3 ms with a Pareto tail.
The rule changed every 2 s. The last column is the median of 8 to 10 seconds, which ranged over a factor of 2.

| Step | At once | MB/s per server | p99 of a second, ms |
| --- | --- | --- | --- |
| None | | 0 | 46 |
| 128 KiB | 10 | 0.23; 1.2 | 58; 71 |
| 256 KiB | 2 | 0.66; 1.35 | 53; 68 |
| 256 KiB | 1 | 1.27 | 66 |

Three times the old minimum is free. We chose 2.2 MB/s (1.35 above, where some servers were idle), because 20 servers should be repaired in two days. **That costs about 15% of the p99 on such links.** `job-share 50` returns to the free rate.

Subtracting the round trip from the cost was not built: on these links the bytes alone cost 30 ms, so the minimum would still apply. It would help on fast links with long round trips. There a seal on a server with one disk
is now slower, 0.5 against 0.8 MB/s per shard at 3 ms (calculated), until it is overdue.

## Whole runs

`BenchmarkRepair`, every run that had no profiler. The host's speed varied, and one run of f728bdf had a healthy p99 of 19 ms. The others had 2.2 to 2.6.

| | A disk: MB/s, p99 in ms | A server |
| --- | --- | --- |
| f728bdf | 15, 4.0; 11, 4.4 | 63, 72; 38, 6.2 |
| Before | 96, 7.1 | 95, 9.2 |
| Now | 102, 6.4; 64, 17 | 83, 5.0; 68, 4.8 |
| Now, with `job-share 50` | 38, 5.0; 40, 5.0 | 35, 4.7; 43, 3.9 |

A disk is rebuilt 4 to 9 times as fast, but **its p99 is still higher**. The 17 ms is one stall of 50 ms, whose cause we did not find. While data shards are missing, the p99 of a second is 4.4 to 5.8 ms at f728bdf, and 5.3 to 7.3 now, after the first second.
We kept the higher rate as the default, because the reads are degraded for 5 s instead of 30.

`BenchmarkMaintenance` on ext4, with 8 volumes, once. The p99 of a healthy second was 2.5 to 5.2 ms.

| | MB/s | p99, ms | The median second | The worst |
| --- | --- | --- | --- | --- |
| Moves | 54 | 3.0 | 2.5 | 4.6 |
| Compactions | 61 | 7.0 | 2.9 | 33 |
| Seals of all writable volumes | 184 | 57 | 5.0 | 95, the first |

The first second of `seal --all` was as slow before this change. We suspect its epochs and new volumes, and have not traced it.

## Moves of a dense server

A move's steps had 6% of one core, so a server received about 16 MB/s: 160 days for 224 TB (calculated). With the gain by disks, and 12% of a disk instead of 6%, the model gives 6.9 MB/s per disk at a p99 of 69 ms, or 31 days.
The limit is now the leader's 8 jobs per server. More would need a limit of their own, so that they cannot take the slots of rebuilds.

On one disk, the larger step doubled the rate of moves (72 to 148 MB/s in all), and raised the p99 of a second from about 3 to 4 ms. Their share of the server is now 4% instead of 6%.
An automatic rebalance moved one shard for every 8 servers at a time, and now one for every 8 disks, up to 2 per server.
