# What the fixes since 8072b2b cost a read

The fixes of the [memory limit](connection-memory.md) charge every connection and reply, and those of the [duplicates](duplicates-in-a-partition.md) add to the read barrier. Both are on the path of every read.

These are alternating runs of 8072b2b and 6911d10a on a reserved machine, with 30 servers and the driver on 8 cores, and the photos in memory. The host withheld under 0.2 s of CPU time in each. No read failed.

| Workload | Measure | 8072b2b | 6911d10a |
| --- | --- | --- | --- |
| 2 servers paused and 5% of the shards moving; 4,000 operations/s of 300 KB, Zipf 0.8 | Worst p99 of 10 s, ms | 8.5 / 8.8 / 6.1 | 7.6 / 10.5 / 6.6 |
| | Server CPU per read, µs | 1,043 / 1,039 / 962 | 979 / 1,015 / 978 |
| The Go client with TLS, 128 reads of 20 KB in flight | Reads/s | 18,808 / 17,007 / 19,683 | 18,638 / 18,316 / 18,506 |
| HTTPS, the same | Reads/s | 7,831 / 8,998 / 9,107 | 9,162 / 9,747 / 8,781 |

Every median lies within 5% of the other build's, except the first, which is 11% lower. That is inside the spread of the runs, so no cost is measurable. 1,000 servers and cold disks were not measured.
