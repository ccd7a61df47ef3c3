# The brief's load on separate machines

## Questions

One machine of 32 cores runs 300 servers at 7% of the brief's rate, on loopback and one disk. It cannot answer these:

1. **Does a server carry its share of the brief's load through the bad day?** That share is 400 reads/s and 27 uploads/s of 300 KB, with TLS.
   45 servers are the smallest cluster with 15 racks in which 1 server in 15 can fail. Their 18,000 reads/s are 5.4 GB/s, several times the peak of that machine.
2. **Where does the time go at that load**, when each server has its own cores, link and disk?

A few machines first measure plain TCP by core count, which sizes the servers and the drivers.

45 machines left a third question, because each server there has 44 peers and the masters see a seventh of the load:

3. **Do the barrier, the connections and the masters hold with 300 servers at 120,000 reads/s and 8,000 uploads/s?** Small photos keep that within the machines' links.
   The same machines then run photos of 300 KB at the rate that their links carry, for the table of where the time goes.

## The machines

Virtual machines on shared hosts. All traffic passes a user-space tunnel with one thread, on the machine's own cores, so that tunnel is the link.

| Plain TCP and UDP | Result |
| --- | --- |
| Idle UDP round trip, p50 and p99 | 2.6 and 8.2 ms |
| Replies of 300 KB that one machine of 2, 4 or 8 cores sends or receives | 1,200 to 2,000 per second, whatever its cores |
| The same between 40 pairs at once | 205 to 1,268 per pair. The hosts withheld up to 57% of a machine's CPU |
| 40 drivers reading from 45 servers at random | 19,900 and 22,600 per second, with a p99 of about 200 ms |

The brief's share for 45 servers is 18,000 replies per second. Replicas and seals add a third, and the bad day's reconstructions a half or more.
**So these links cannot carry it**, and question 1 has only a partial answer. More cores would not help. We replaced the slowest server and the slowest driver, and did not calibrate again.

## 45 servers

3 cores per server, 40 drivers of 2 cores, TLS, photos in the page cache, uniform reads, 15 reads per upload. At 20 s, 3 servers fail and 5% of the shards start to move.
The builds ran on the same machines in turn, for 55 s each. The current one is 8e7bb2f. The load is **half of the share**: 200 reads/s and 13 uploads/s per server.

| Killed / paused / killed | f728bdf | 8e7bb2f |
| --- | --- | --- |
| Healthy p99 of the 10 s before the fault, ms | 319 / 264 / 524 | 136 / 184 / 139 |
| Worst 10 s p99, ms | 504 (before the fault) / 436 / 729 | 195 / 324 / 205 |
| Failed reads, or over 2 s | 0 | 0 |
| Server CPU per read, µs | 2,755 / 2,833 / 2,909 | 2,179 / 2,576 / 2,367 |
| Shard bytes per byte served | 1.30 / 1.24 / 1.24 | 1.49 / 1.72 / 1.54 |
| Delete p99, ms | 2,228 / 2,228 / 2,212 | 153 / 363 / 170 |

The slow machines set the healthy p99, as they do for plain TCP. The new build buys its lower tail with reconstructions that bypass them. An audit of its 286,034 photos found no error.

**The full share**, one run of 8e7bb2f: 6,333 of 1,053,616 reads failed, before the fault as well as after it. 6,328 of those belong to 6 drivers, of which 4 lost over a quarter of their CPU to their hosts.
33 drivers failed none. The best of them had a p99 of about 500 ms.

**Repair hardly moved.** In 30 s, almost no shard of 80 MB was rebuilt, against 5 s for one on the idle cluster. The pacer counted a step's round trips as its cost, and so sat at its floor.

## 300 servers: where the time goes

300 servers, 150 drivers and 3 masters, each on its own machine of 2 cores; commit 61721e7, with TLS, from the page cache. At 20 s, 20 servers fail and 5% of the shards start to move; repair starts 5 s after the detection.
`scripts/bench-machines.sh` ran the phases, and `scripts/machine-time-split.py` sampled every server for 10 s before and twice 10 s after the fault. Each column is one run of 55 s.

**This is the full number of servers and of requests, but not of bytes.** 36 GB/s would need links three times as fast, so one load has the full rate with photos of 8 KB, and the other a third of it with 300 KB.
Shards are small too: 0.8 and 13 MB, in 981 and about 700 volumes.

| | 8 KB, killed | 8 KB, paused | 300 KB, killed | Limit |
| --- | --- | --- | --- | --- |
| Reads/s; uploads/s | 120,000; 8,000 | 120,000; 8,000 | 40,000; 2,700 | |
| Healthy p50; p99, ms | 23; 96 | 20; 78 | 12; 1% failed, in 6 drivers | 5; 16 |
| First 10 s of the fault: p50; p99, ms | 45; 301 | 49; 228 | 147; 5% failed | 5; 16 |
| Its second 10 s | 31; 124 | 36; 146 | **73% failed** | |
| Reads that failed after the fault | 0 | 0, and 2,581 in volumes that had lost over 4 members | 846,722 of 1,446,947 | 0 |
| Reads that failed in the first 8 s of the load | 6,393 | 2,171 | 5,621 | 0 |
| Master lookups; the leader's CPU | 14; 0.76 cores | 31 | 1,634 | |
| Median server, healthy and in the fault: computing, cores | 0.19, 0.24 | 0.19, 0.24 | 0.15, 0.25 | |
| In the kernel | 0.21, 0.23 | 0.22, 0.23 | 0.16, 0.22 | |
| The rest of its machine, mostly the tunnel | 0.90, 0.87 | 0.87, 0.86 | 0.75, 0.92 | |
| Withheld by the host | 0.17, 0.28 | 0.16, 0.28 | 0.05, 0.41 | |
| Waiting for the disk | 0.03, 0.03 | 0.03, 0.03 | 0.01, 0.01 | |
| Its threads that wait for a core | 0.8, 1.2 | 0.9, 1.4 | 0.4, 1.2 | 0 |
| Sent; received, MB/s | 5; 2, then 9; 5 | 5; 2, then 8; 5 | 49; 15, then 100; 61 | 300 KB: 50; 8, then 80; 36 |
| From arrival to reply, mean, ms | 21, 40 | 18, 40 | 7, 248 | 2.6 |
| Polls per read | 5.7, 4.2 | 5.7, 3.6 | 7.1, 4.1 | |
| Its profile, healthy: barrier; TLS; frames; uploads, % | 34; 13; 17; 16 | 32; 12; 18; 16 | 23; 33; 13; 13 | |
| Last new shard: half of the servers; 90%; the last, s | 23; 30; over 35 | 26; 33; over 35 | 25; 33; over 35 | 7 |
| Full redundancy, s | 24.7 | Over 34 | Over 34 | 7 |

A read's limit is two idle round trips, one from the client and one for the barrier. The limit of the bytes counts one reply per read, 2 copies and a seal per upload, and 10 ranges per read of a dead owner.
Repair's limit is the detection and the delay. An audit of all 1,783,567 small photos found no error, and no run returned a wrong or a deleted photo.

- **The machines are busy, and mostly with packets.** The server takes 0.4 of a machine's 2 cores, and its tunnel twice that. A server handles about 9,000 poll packets per second, by calculation four fifths of all.
  Nine tenths of a small read's time is its barrier, whose packets pass four tunnel queues.
- **The bad day's tail is its first two seconds**: a p99 of 561 and 432 ms with killed servers, and 125 to 250 afterwards. That is 3.1 and 2.9 times the healthy p99, against a target of 2.5.
- **The last servers are on starved machines, or have more work.** In the fault, the 5 slowest took 117 to 457 ms per read, and their hosts withheld 0.65 to 1.2 cores. Most of the next 25 had a quarter more reads than the median.
  Repair has no long tail of its own: its pacing holds all servers back alike.
- **The masters and the maps are no bottleneck.** 7 million reads caused 14 to 31 lookups.
- **A step in the load fails reads.** The rate rose sixfold within an instant, and 2 to 6 drivers then fell behind for 5 to 20 s. That was not traced.
- **With 300 KB, the cluster collapsed**, from the second in which repair began. Its demand was about its capacity, so a tenth of the reads at most should have failed.
  Direct replies fell from 142 to 36 per server and second, 122 barriers timed out, and the requests for a reconstruction rose to 167, of which 10 had a dead owner.
  Neither 32 cores nor the simulated network had shown this.

**Cost.** 64 core-hours for 45 servers, and 234 for 300, a third of which was the start. Logs and histories must be fetched by group, because they exceed one transfer.

## Does the fix of the collapse hold on machines?

[The fix](congestion-collapse.md) was developed on shaped links of one machine. The real collapse had tunnels that share the servers' cores, so only such machines can confirm it.
90 servers and 45 drivers keep each machine's load, and are enough if the earlier build collapses on them too.

Each build ran once at 23,300 reads/s, which is 259 per server, on the same machines. 6 servers were killed at 20 s.

| Failed reads of about 240,000 in each 10 s | 0 s | 10 s | 20 s | 30 s | 40 s | Shard bytes per byte served |
| --- | --- | --- | --- | --- | --- | --- |
| 61721e7 | 112,206 | 86,920 | 76,592 | 57,596 | 1,851 | 2.23 |
| 58ad214 | 340 | 0 | 0 | 0 | 306 | 1.23 |

The earlier build collapsed before any fault, in every driver, although 4 of its drivers had missed the start and so lowered its load by 9%. It recovered after 40 s, probably because new, replicated photos had become half of the reads.
The new one failed reads in 3 drivers, and had a p99 of 348 ms in the fault's first 10 s. **The comparison favors it:** an earlier run had left it with 60,000 unsealed photos, which need no reconstruction.
That run, at 180 reads/s per server, failed 394 reads before the fault and none after it; the earlier build's drivers missed its start. The collapse on 300 machines has not been repeated with the fix. This cluster cost 46 core-hours.

## The final code on 300 servers

The runs on 300 servers failed reads at the step in the load, and collapsed with 300 KB. Three fixes followed: the congestion signal, shared lookups (K973) and the backlog rule (K974).
One machine reaches a twentieth of the rate, and 90 machines have neither the clients' 300 peers nor the masters' load. **Does the final code carry 120,000 reads/s through the bad day, and does the collapse stay away?**

Commit 9ce76df, 152 drivers, 40 s per run and the fault at 15 s; otherwise as above. The delivered rates are 6% higher, because reads of deleted photos are counted too.

| | 8 KB, killed | 8 KB, paused | 300 KB, killed |
| --- | --- | --- | --- |
| Reads | 5,115,005 | 5,107,984 | 1,704,376 |
| p99 of each 10 s, ms | 502 / 502 / 348 / 213 | 586 / 363 / 223 / 185 | 4,391 / 8,913 / 5,112 / 3,277 |
| Failed in each 10 s | 3,772 / 607 / 2 / 0 | 1,691 / 0 / 0 / 0 | 2,745 / 3,897 / 2,853 / 1,940 |
| Where they failed | 4,230 in one driver | All in 3 drivers | Nearly all in 5 drivers |
| Over 2 s | 2,938 | 2,888 | 20,121 |
| More failures, in volumes that had lost over 4 members | 0 | 0 | 512 |
| Master lookups | 41 | 27 | 379 |

**The collapse is gone:** 0.7% of the reads failed, against 85%. No run returned a wrong or a deleted photo, and the masters were no bottleneck.
**The step in the load still fails reads**, in a few drivers, so K973 and K974 were not its whole cause. The p99 with 8 KB is also higher than before, even ahead of the fault.
The machines were others and were not sampled, so a slower host cannot be told from a regression. The moves and the repair did not finish in 25 s, and no audit followed. This cluster cost 195 core-hours.
