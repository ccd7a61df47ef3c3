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
