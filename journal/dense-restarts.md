# Starts, failovers and a lost log device

All figures are single runs on 4 cores of a noisy machine.

| Cost | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Load of a journal with 25,000 tombstones | The hash loaded 8 bytes that two smaller stores had just written, and stalled. A fresh hash table was read before it was written, so each page faulted twice | Stores of the hash's own words, and a `clear` | 2.8 ms | 1.5 ms |
| A summary at a start | The same | The same | 110 µs | 93 µs |
| `expected`, for each new volume | 13 encodings under the mutex of deletes, and 13 decodings for the version | One encoding of a copy, outside the mutex | 134 ms of CPU | 39 ms |
| `applyReports`, 8.4 million reports | A cache miss per row, and a copy of the report between two misses | The references get their own loop, and reports are not packed again | 3.4 s | 1.2 s |

A start with 75,000 shards and 25% deleted now takes 24 CPU s. The earlier 41 s were on more and busier cores, so only part of the difference is the change.
I had expected the second decoding of each header to matter. It is 5% of a start, and stays. An append-only `expected` would cost nothing per volume, but the rules of [K2](bugs/K2-alternating-directories.md) rely on its atomic replacement, and it changes once in 2 minutes.

With 800,000 volumes and all processes on 4 cores, a failover took 20 and 23 s, 33 CPU s and 4.6 GB, with no false "down" event. `applyReports` was 2.6 s of it, against 6.
The run of 15.0 s had 24 cores, and was not repeated. The rest of the profile is planning, the collector (24%) and decoding, which all use every core.

## The catch-up after the loss of a log device

`go test ./test/scale -run '^$' -benchtime 1x -bench LogDeviceLoss -args -shard-count 2000 -tombstone-count 10000` has 20 real servers with their files in memory, and archives on each.

Every poller asked for the volumes in the same order, so the peers sent the same journal at the same time. Each now starts at another part of its list, and the later peers find an equal digest.

| | Copies of a tombstone | Journals per second |
| --- | --- | --- |
| The same order | 5.1 and 6.0 | About 125 |
| Rotated | 1.4 | 201 |

The first rate is from the counter of received tombstones. The commit message says "two to three times", from a run whose time included the wait below. The rest is 10 ms of CPU per journal, mostly hash tables that an append builds twice. One table would give perhaps twice the rate.
Asking one peer first was rejected: it needs a rule for a silent or damaged one. Without a master, a server with no journals waits up to 30 s for a peer's idle poll before it knows a volume.

## Disk drains

`BenchmarkDiskDrain` with 15 servers and shards of 100 MB in memory drained 34 MB/s beside 300 reads/s, at a p99 of 6.6 ms against 4.6. Without reads it took about 3 s for 0.7 GB (218 MB/s), with the checks every 2 s and the drops.
That is the rate of a hard disk, so we changed nothing.

The leader dropped no file of a retained generation, so a drain could not move one. A drain now copies the shards of other generations last. The original is dropped, with the usual 10 witnesses, once the same server has a verified copy
with a higher install ID. The highest never has one, so two copies cannot release each other. A *corrupt* retained shard still blocks a drain: the copy verifies every block, and the file may have the only intact copy of the others.
