# The new request control on 45 machines

45 one-core servers in 15 racks, 3 masters and 10 two-core drivers, with links of about 600 Mbit/s. b3288a9 stored 200,000 photos in
512 MiB volumes, 1.8 GB per server. Every run starts from a copy of that state. 3 servers fail, 5% of the shards move, repair starts
after 1 s, and 1% of the operations are writes. All reads are uniform and in clear text. From the page cache, 5d31a7c had a p99 of 116 / 94 / 93 ms with killed servers,
against 220 / 113 / 112 for b3288a9. The current figures are in docs/performance.md.

## Cached: the links are the limit

6.7% of the reads are reconstructed, so the p99 is that of a reconstruction of about 500 KB. Its 10 ranges take about 70 ms on the
coordinator's link, and the servers use 17% of their CPU. A tree needs 6 transfers in a row instead of 10, because each node sends its sum only
when it is complete. Streaming the sums would make that about 4.5, by calculation, and is not built. Smaller stripes would do the same, but
multiply the device reads of a cold photo. [Pacing](job-pacing.md) and [the tree](degraded-reads.md) have the variants that were tried.

## Cold: both builds collapse

Each server has 450 MiB for its heap and the page cache, and 200 device operations per second. Healthy, both builds have a p99 of 35 to 39 ms,
except in the first run. The bad day needs 145 to 200 operations per second on the median server, of which writes are 25 to 65.
Each figure is one run, with the worst 10 s p99. "Now" is 5d31a7c in the first two rows, and a tree close to bc2c055 in the others.

| Build | Reads/s | Seconds of faults | p99, ms | Failed reads |
| --- | --- | --- | --- | --- |
| b3288a9 | 3,100 | 30 | 1,098 / ∞ / ∞ | 0 / 10,214 / 7,251 |
| Now | 3,100 | 30 | ∞ / ∞ / ∞ | 7,887 / 6,018 / 9,202 |
| b3288a9 | 2,790 | 18 | 1,049 | 1 |
| Now | 2,790 | 18 | 204 | 0 |
| Now, without the refund of successful hedges | 2,790 | 18 | 198 | 0 |
| Now, without a hedge budget | 2,790 | 18 | 397 | 0 |
| The last two, without trees | 2,790 | 18 | ∞ / ∞ | 3,206 / 4,051 |
| Now | 2,790 | 28 | ∞ | 2,056 |
| Now, with syncs outside the I/O scheduler | 2,790 | 28 | ∞ | 1,617 |
| The same, without the refund | 2,790 | 28 | ∞ | 2,110 |
| The same with the refund, and no disk queue at all | 2,790 | 28 | ∞ | 3,312 |

At 3,100 reads/s the current build fails from the first 10 s, and b3288a9 only from the third. No variant explains the collapse, and the
good runs at 2,790 did not repeat. What the collapses share:

- Device reads rise from about 115 to 170 or more per second, and their mean size falls from 215 KB to between 130 and 160 KB, on both builds.
  Some other read of a few KB therefore appears. The largest server's resident memory rose from about 110 MB to as much as 250 MB, so
  evicted index pages, file system metadata or readahead are candidates. A block trace would tell.
- Shard bytes per byte served rise from 1.55 to as much as 1.96. That metric also counts refused reads.
- Some runs also lost leases thousands of times, which turns direct reads into reconstructions. Others collapsed with 21 such failures.

## Cold: the cause

The block trace showed two sources of the small reads, and neither is in request control:

- Cold reads evicted the server's own code, which was faulted back in dozens of fragments.
- The kernel split a range at each page that had outlived its neighbors in the cache. The server also touched every page twice, once to wait for the device
  and once to send it, which marked all of them as popular.

112cc39 locks the executable, drops the cached pages inside a missed range, and waits without a copy. We have no figure for each of the three alone.
With them, ae1b941 failed no read in any cold bad day at 3,100 operations/s, while b3288a9 failed reads in all four uniform runs.

Two runs of builds between those commits started right after a restart of all servers and the eviction of their caches. 3 and 25 reads failed in their first 3 seconds, before the fault.
Two other runs, one of them b3288a9 at 2,300 operations/s, overlapped their set-up and were discarded. The reference's cold capacity therefore has only an upper bound.

## False alarms

Three runs reported lost photos, and one also a returned delete. Each photo was traced in the histories, and each came from restoring the
same cluster state too soon after the preceding run:

- A server of that run was still alive, and spread its acknowledged deletes.
- A driver of that run was still alive, and the new cluster acknowledged its delete.
- A driver saved its dataset after the restore, so the next run expected uploads and a delete that the restore had undone.

## Invented volume IDs

On one machine, an invented ID cost about 1 ms of server CPU, mostly for its 3 lookups and their dials. Floods now share their lookups.
`unknown-volumes` still failed 15,710 and 24,875 reads in two runs on busy cores, against 31,573 in one run before. With a tenth of the
limiter's burst it failed 9,432 and 2, so the burst of wide searches probably starts the overload, and the driver's failover keeps it up.
That variant was not kept: one stray ID at 300 servers would leave a new volume only 3 answers.
