# Faults and cold disks on separate machines

## Questions

The history checker runs on one kernel: its power losses, links and clocks are emulated, and its nodes share cores, so a recovery saturates them all at once.
Only separate machines answer these:

1. **Do the promises hold when real machines fail?** That covers power losses that drop unsynced writes, partitions, pauses, lost machines, a lost rack, packet loss and clock skew. One kernel has one wall clock, so skew has never been tested.
2. **Is [K11](bugs/K11-reads-after-a-total-outage.md) a property of shared cores**, or do reads also fail after a total outage when each node has its own?
3. **Does a server carry the bad day from a capped disk**, with a p99 of half of f728bdf's? On one machine all servers share one device.

45 servers are the smallest cluster with 15 racks in which 1 server in 15 can fail. They get 2 cores each, beside 3 masters and 10 drivers.

The first run left two questions for a second one, on 45 servers of 3 cores and 40 drivers:

4. **Do the fixes of K950 and K11 hold**, and what remains of K11 when the same load is spread over four times the drivers, so that they have spare CPU?
5. **Does the final code carry a server's whole share**, now that [the collapse](congestion-collapse.md) and the cold client's lookups (K973) are fixed? Both were causes of the earlier failure.

## Method

An independent tester (a model) wrote the recorder and the checker, on the public Go client and plain HTTPS. The checker finds 16 of 16 planted violations.
The drivers together sent about 3,300 reads, 200 uploads and 40 deletes per second with TLS, and verified every byte. Volumes of 64 MiB sealed and compacted throughout.
Each run ended with a read of every photo and a listing, except the second. A failed read is excused only if it was an HTTP request to a faulty node, or overlapped an outage beyond the tolerance.
After such an outage, 2 s count from its end. The machines are those of [the load runs](brief-load-on-machines.md#the-machines).

## Faults

**No run had wrong bytes, a false 404, a returned delete or a lost upload.** The table counts the other violations: reads that failed or took over 2 s.

| Fault | fe28a50, 10 drivers | 7160490, 10 drivers | 9ce76df, 40 drivers |
| --- | --- | --- | --- |
| Reads in the run | 1,960,959 | 507,193 | About 1.1 million |
| The drivers' cold start | 772, mostly in one | 9 | 0 |
| Power loss of a rack; the same behind a partition | 0; 21 | | 0; 0 |
| 2 racks and a master cut off | 79 | 13 | 0 |
| 2 racks paused; a one-way cut of one | 8; 40 | | 0; 0 |
| 2% loss, with reordering and duplicates, everywhere | 0 | | 0 |
| 25% loss in one rack, and 400 ms in another | 0 | | |
| All masters cut off, or without power | 0 | | |
| A third of the clocks 3 h ahead and a third 3 h behind, with power losses | 0 | | |
| A rack's disks at 15 operations/s | 0 | | |
| A rack and a machine destroyed, and a master paused during the repair | 0 | | |
| The servers split in halves | 0 | | |
| Total pause | 6,412 | 1,285 | 0 and 0 |
| Total partition | 7,906 | 6,896 | 0 and 0 |
| Total power loss | 535 | 24 | 0 |
| Slowest failure of the Go client, s | 8.3 | 7.9 | 2.99 |

- **Every violation within the tolerance was one bug**, which no run on one machine had shown. A server that rejoined took its clients' backlog for an overload, and refused new HTTP reads for 1.3 s (K950).
- **My first guess for the partition was wrong.** I suspected TCP's retransmission backoff. The counters showed drivers without idle CPU for 4 s, 29% of it in the handshakes of their own HTTP backlog, beside half-idle servers.
- **The last run passed, but it changed three things**: the code, a quarter of the load per driver, and 3 cores per server. It shows that clients with spare CPU miss nothing. It does not show that K11 is fixed.

## Capped disks

200 operations/s per disk, 450 MiB for the heap and the page cache, 1.8 GB of shards per server, 2,500 operations/s and TLS. 3 servers fail at 15 s of 45, and 5% of the shards move. The builds ran in turn.

| Killed / paused / killed | f728bdf | fe28a50 |
| --- | --- | --- |
| p99 of the first 10 s, ms | 132 / 115 / 140 | 80 / 62 / 54 |
| Worst 10 s p99, ms | 178 / 167 / 154 | 215 / 114 / 83 |
| p50, ms | 20 / 19 / 17 | 9.5 / 9.7 / 7.8 |
| Failed reads, or over 2 s | 0 | 0 |

The medians differ by 1.5x, which misses the target of 2x. The first run's worst window is its last seconds, and was not traced.

## A server's whole share

9ce76df on 45 servers of 3 cores, from the page cache, with photos of 300 KB and TLS, for 40 s each. These hosts were quieter than those of the earlier runs; their links were not calibrated.

| Killed / paused / killed | Half: f728bdf | Half: 9ce76df | Whole: 9ce76df |
| --- | --- | --- | --- |
| Reads/s per server, as delivered | 213 | 213 | 425 |
| p99 of the first 10 s, ms | 58 / 106 / 62 | 62 / 56 / 47 | 110 / 98 / 69 |
| Worst 10 s p99, ms | 86 / 119 / 101 | 62 / 108 / 70 | 655 / 348 / 342 |
| Failed; over 2 s | 0 | 0 | 62; 66 / 0; 1 / 0; 0, of 765,000 each |
| Server CPU per read, µs | 2,743 / 2,791 / 2,841 | 2,012 / 2,057 / 2,014 | 1,545 / 1,589 / 1,577 |

The rate counts reads of deleted photos too. The whole share was carried for the first time, but only one run of three kept every promise, and the median p99 is 3.6x the healthy one. The 62 failures were not traced.

**Cost.** 62 core-hours for the first cluster and 113 for the second. The second was idle for its last 9 minutes, because another benchmark overran.
