# Bulk commands beside reads

The target is a read p99 within 2x of idle beside each bulk command. The first run, on a disk that three other benchmarks shared, missed it by up to 23x,
and its `put` exited with 1. The method is that of [the manual](../docs/bulk.md#measure). Each figure here is from one run.

## Wrong guess: the servers need a background class

The reads were served from the page cache, so no disk queue delayed them. An idle machine with 20,000 photos, before these changes, showed that the cause is the CPU:

| Cores | `--concurrency` | Idle p99, ms | `put --from-urls`: photos/s, p99 | `get`: photos/s, p99 |
| --- | --- | --- | --- | --- |
| 8 | 32 | 1.8 | 3,710, 6.5 | 7,150, 4.3 |
| 8 | 8 | 1.6 | 2,609, 2.2 | 4,575, 4.2 |
| 16 | 32 | 1.9 | 4,619, 3.0 | 4,973, 3.4 |
| 16 | 8 | 1.9 | 2,211, 2.3 | 3,371, 5.0 |
| 16 | 4 | 1.7 | 1,572, 1.8 | 3,196, 2.5 |

A class on the wire orders a server's queues, but these requests wait in none: they compete in the schedulers of Go and of the kernel. It was not built.
Neither was a window that follows the command's own latency, which varies more with the photo's size than with the load. The default is now 8 requests, which costs `put` 30 to 50% of its rate.

The following runs had 8 reserved cores of a busy machine, with an idle p99 of 2.1 to 2.3 ms, so they only show a direction.

## `get`: the renames

A lower concurrency did not help `get`. Up to 2,048 goroutines left a shared sync together, and each took a thread to rename its file under the lock of one directory.
One goroutine now syncs and renames. With 8 downloads, the p99 was 2.7 ms at 7,038 photos/s, and the peak memory fell from 118 to 29 MB.

## `delete`: the size of a burst

| IDs per group | Limit, deletes/s | p99, ms |
| --- | --- | --- |
| 1,000 | 20,000 | 11.9 |
| 1,000 | 12,000 | 8.9 |
| 100 | 12,000 | 4.9 |
| 25 | 12,000 | 7.3 |
| 100 | 5,000 | 4.2 |
| 25 | 2,500 | 4.0 |

Small groups at even intervals gain more than a low rate. The command sends 100 IDs every 7.5 ms. A lower rate would miss the target of 10,000 deletes/s with a member down.

## `list`: a page that never yields

At 1,000,000 photos, the p99 was 10 to 14 ms, and still 5 to 8 ms with one volume at a time. So the load was not the cause. A lightly loaded server
runs on one processor, and polls its sockets only when that is idle or after 10 ms. A page now sleeps between its steps. With 400,000 photos in memory:

| Photos per step, and per page | Logs: photos/s, p99 in ms | Shards |
| --- | --- | --- |
| No steps, 8,192 | 488,000, 11.9 | 531,000, 11.0 |
| 256, 8,192 | 324,000, 4.0 | 384,000, 2.9 |
| 64, 8,192 (chosen) | 158,000, 2.7 | 169,000, 2.6 |
| 128, 2,048 | 216,000, 4.6 | 262,000, 2.9 |

Shorter pages are worse for a log, because each page scans its whole index.

## Retries

The client gives up on an upload after 8 s, as an application's request should. A command now repeats such a request with a backoff, for `--timeout`.
If every request had that window, each photo of an unreadable volume would hold a worker for a minute. So the first request that exhausts it ends all retries:
the command will exit with 1 and be repeated anyway.

With 12 of 14 servers paused for 25 s during a `put` of 10,000 files, the command succeeded, and the listing had no orphan.

## A million photos

[The manual](../docs/bulk.md#measure) has the figures. At 100,000 photos every command met the target. The larger size showed one fault and four misses.

`list` buffered each volume whole, and peaked at 118 MB against 30 MB. It now writes 64 KiB at a time and peaks at 28 MB. With `--output`, a volume
waits in an unnamed file, because `FILE.partial` must hold whole volumes to be resumable.

### `delete`

The cores were 17 to 27% busy, so the misses are not saturation. A coordinator starts a batch every 150 ms however evenly the command sends, and its 14 members then store
about 250 tombstones each at the same moment. In their profiles, system calls take 30% and `findBucket` 20%, on its two loads from memory. Why a million deletes delay reads more than 100,000 is not established;
the tombstone tables are ten times as large.

55,000 deletes each, in turn, all servers up. Other work loaded the machine, with an idle p99 of 1.6, 1.6 and 2.7 ms, so only the order counts:

| Variant | Read p99, ms | Verdict |
| --- | --- | --- |
| Unchanged, 13,300 deletes/s | 5.8, 4.8, 7.6 | |
| Half the rate | 2.4, 4.5, 5.3 | Misses the 10,000 deletes/s, so it became the flag `--rate` |
| A batch every 50 ms | 10.4, 8.2, 9.3 | Wrong guess: a batch's fixed cost outweighs its smaller size |
| Servers with `GOMAXPROCS=2` | 4.4, 5.9, 5.4 | Within the noise |

On a quiet machine with one server down and an idle p99 of 1.6 ms, 50,000 deletes gave 3.0 and 2.9 ms, and 2.3 and 3.1 ms at half the rate. So the flag's gain is small there.
A longer interval between batches was not tried, because every concurrent delete would wait for it.

### `list` with a server down

Each photo of a lost shard is reconstructed for its size, 16 at a time, which kept the cores 48% busy. 39% of the servers' samples were system calls, mostly sends.
One run each with 300,000 photos, on a quiet machine with an idle p99 of 1.6 ms:

| `--concurrency` | Seconds | Read p99, ms |
| --- | --- | --- |
| 4, the default | 6.2 | 4.2 |
| 1 | 9.2 | 1.7 |

The default stays, since it meets the target while all servers are up. One limit on the header reads of all volumes should give both, and has not been built.

### `put`

It missed by 4% with files, and met the target with URLs at a rate that was 10% lower. It was not profiled again. The first table of this page shows what `--concurrency 4` gains and costs.
