# One I/O scheduler per disk

Four mechanisms guarded the disks: a pacer with a step size, a share and an interval for each class, a throttle that acted after a read
had taken 250 ms, a limit on writebacks, and a count of blocked reads. They had 26 tuning values; the scheduler has 15.
None ordered the device's queue or dropped an expired request, and log reads bypassed the throttle.

Unless stated, the runs had 18 servers with 100 device reads a second and 32 MiB of page cache each (cgroups), and 8,000 photos of 300 KB
on average, read uniformly. **The machine was heavily loaded, so trust their counts, and take their times as indications.** Each is one run.

## The collapse after a repair

On real machines, a healthy cluster at b3288a9 had failed 10 to 17% of its reads, with device reads of 100 KB instead of 245, and 1.4 to 1.7 shard
bytes per byte served. These attempts used b3288a9:

| Suspect | Attempt | Result |
| --- | --- | --- |
| Jobs fragment the files | `filefrag` after seals and repairs, in 5 runs | No: every shard had 1 extent. The writer preallocates |
| A repair leaves lasting damage | 900 to 1,350 reads/s after it, with a fixed page cache | No: 0.84 to 0.92 device reads per read, of 259 to 268 KB |
| Index pages are evicted | A page cache of 1 MiB, trimmed every 100 ms | A little: 1.20 device reads per read, of 252 KB |
| Hedges | 1,350 reads/s, about 70% of the cap, just after a repair. A scrub was requested after 8 s | Partly: 1.13, 1.22 and 1.30 shard bytes per byte in three periods of 8 s, with 0, 21 and 102 failed reads. Device reads stayed large |
| **The heap displaces the page cache** | One memory limit for both, 90 MiB above the heap before the repair | **Yes**, see below |

| Phase | Heap, MiB | Page cache, MiB | Device reads per read | Their size, KB | Failed reads |
| --- | --- | --- | --- | --- | --- |
| Before, 1,000 reads/s | 93 | 85 | 0.46 | 271 | 0 |
| Repair of 2 servers, 600 reads/s | 141 | 38 | 1.57 | 196 | 0 |
| Full redundancy again, 1,300 reads/s | | 11 | 1.97 | 196 | 7% |

The limit then killed servers, so that last row is not purely a healthy cluster. With a limit 10 MiB above the heap, reads had 162 KB before the kills.
We did not reach 100 KB. The likely cause is still this: the original machines had 0.45 GB for heap and page cache together. Degraded reads fill the reconstruction
cache of 128 MiB, which never expired, and the garbage collector doubles it. The kernel then evicts pages before they are sent, and reads them again
in small parts. Slow disks trigger hedges, each of which costs 10 device reads and adds to the cache.

Cached records now expire 30 s after their last read; we did not repeat the limited run with that. At the rate of the fourth attempt, the new code, with its new hedge budget, read
1.06, 1.01 and 1.02 shard bytes per byte, and failed no read.

## Decisions

**A hit is detected with `cachestat`.** `RWF_NOWAIT` returned `EAGAIN` on a miss, but the device had then served one read, past any queue. `cachestat` starts none, and
replaces the `fadvise` that each read made before. It counts pages in flight as cached, so a file with a load in progress gets a second check.

**The depth adapts**, because no constant suits both a hard disk and an SSD. A device whose operations always take over 25 ms stays at 4.

**Ranges lead by 25 ms.** In simulated time, 28 disks took 3 ms plus 150 MB/s, and 1 read in 15 needed 10 of them. The p99 of all reads, and of the reconstructed ones, in ms:

| Order | Disks 70% busy | 80% busy |
| --- | --- | --- |
| Arrival | 50, 68 | 71, 101 |
| Shortest first | 47, 78 | 71, 131 |
| Ranges lead by 20 ms | 52, 56 | 74, 88 |
| By 100 ms, our first choice | 53, 46 | 88, 52 |
| By 100 ms, with a shorter device queue | 64, 33 | 98, 45 |

We expected a gain for all reads, and there is none: a lead moves delay to the 14 times as many direct reads. A small one remains, because under
overload the later steps of a request must win. Index lookups follow reads for the same reason. `TestOverloadedDiskKeepsGoodputAndServesRepair` gets
over 95% of the capacity at 2 and 4 times the load.

**Jobs are paced even on an idle device.** A capped disk looks idle until its tokens are spent, so filling its gaps would delay the next reads.
The price is the scrub: it had a minimum of 10 MB/s, at 80 device reads a second, and now has 0.7 MB/s on a disk that stays slow.

**Small steps for links, large operations for disks.** A source reads 896 KiB ahead; 1 MiB was split in two at 254 pages.
The first version gained little, because the three steps in flight missed together and each took a turn of the disk.

**Rebuilds run in sequence** on each server. These runs had 1 server killed, about 60 degraded volumes of 32 MiB, and 180 reads/s. The last three ran at the same time.

| Variant | Device reads in 35 s | Half of the volumes whole, s | All, s |
| --- | --- | --- | --- |
| A turn for each step that missed | 16,013 | 26 | 37 |
| No readahead | 22,304 | 30 | 36, after the reads had ended |
| Four rebuilds at once | 16,102 | 13 | 20 |
| **Chosen** | 15,286 | 15 | 25 |

So the sequence showed no gain here, where shards have 3 MB and the sources' disks set the rate. We kept it for large shards, whose rate the executor's pacing sets: by
calculation, four equal rebuilds then end 37% earlier on average. Its risk is that a rebuild that waits for a silent source delays the next by up to 20 s.

Two servers that die together are declared down at different times. With a repair delay of 1 s, most volumes were therefore rebuilt in two passes. That is unchanged.

## Against b3288a9

These are single runs of `bellbench suite` on 8 cores of the same loaded machine, at about 30% of the peak from the page cache. The new code includes the
other changes to request control. No read failed or took over 2 s.

| Beside | Healthy and disturbed p99 at b3288a9, ms | Now | The job's MB/s at b3288a9 | Now |
| --- | --- | --- | --- | --- |
| Repair, with its degraded reads | 11.1, 39.7 | 6.7, 23.3 | 3; whole after 35 s | 9; after 14 s |
| Seal | 3.9, 14.6 | 7.5, 31.7 | 162 | 142 |
| Compaction | 8.2, 15.9 | 14.2, 26.6 | 51 | 44 |
| Rebalance | 19.2, 33.0 | 7.4, 12.1 | 20 | 25 |

Only the repair and the compaction ran back to back at one rate. Seal and repair miss the target of twice the healthy p99, and we did not profile them.
At 4 times the peak on capped disks, goodput was 98%, and the latency was normal 0.25 s after the load fell.
