# Shard jobs: seal, repair and scrub

## Results

All runs use `taskset -c 0-11` on an otherwise idle 32-core AMD EPYC virtual machine, with the sources in the page
cache. `bellbench compare --bellstore BIN --weed WEED --measures upload_cpu,seal,repair --dataset-gb 3`, at commit
071274a, alternating, in MB/s:

| Measure | bellstore | SeaweedFS 4.18 | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Seal | 934, 864, 829 | 319, 620, 589 | 1.47 | 2: missed |
| Seal on tmpfs (`--dir /dev/shm`) | 1,438, 1,518, 1,371 | 684, 808 | 1.93 | |
| Seal of 4 GB, at ffa6a63 | 928, 474, 339 | 396, 644 | 0.91 | |
| Repair | 379, 478, 469 | 221, 183, 204 | 2.3 | 4: missed |
| Repair of 4 GB, at ffa6a63 | 444, 643, 464 | 157, 176 | 2.8 | |

Where the peer has two figures, its first run passed the time limit of the benchmark. bellstore syncs every shard
within the interval.

`bellbench compare --bellstore BIN --measures seal_p99,repair_p99,scrub_p99 --popularity uniform --dataset-gb 1.5`,
at half of the peak read rate:

| During | Read p99, ms | Ratio to healthy (target 1.5) | The job's MB/s |
| --- | --- | --- | --- |
| Nothing | 2.53, 2.59, 2.56 | | |
| Scrub | 2.75, 3.20, 2.91 | 1.14: met | 408, 432, 427 |
| Seal | 96, 72, 56 | 28: missed | 150, 151, 181 |
| Repair, with 2 of 30 servers down | 59, 17, 56 | 22: missed | 21, 24, 20 |

The cause of the two misses was not isolated. The seal lasts 1.2 s and covers 15 volumes of 12 MB, which is two
stripes each, so a byte rate hardly applies. All 15 change epochs and are replaced at once, and each epoch makes 14
members sync a journal and poll each other. A repair has two epochs per shard. Spacing out the epochs of different
volumes is the next thing to try. The seal's throttle of 48 MiB/s is four times a server's share of the peak upload
rate; it was not compared with the earlier 192 MiB/s.

## What the measures timed

- **Repair included a lease wait.** It ended when the whole cluster was healthy, which needs the seal of each writable
  volume with a dead replica, 2 s after its freeze. `ec.rebuild` leaves such volumes alone. It now ends when every sealed
  volume has 14 shards. This correction, not a faster rebuild, is what raised the ratio.
- **Repair included a part of failure detection.** The last rebuild often ended up to 1 s after the others, which is the
  possible skew between the heartbeats of the two killed servers. Restarting the masters makes both time out together.
- **The disk has two speeds.** Twelve synced direct writes of 2 GB ran at 2.1 to 2.7 GB/s for the first ten, and then at 0.65
  and 0.52 GB/s. A seal follows uploads of three times the dataset, so from about 4 GB on it measures the slow
  phase: 1.4 bytes per photo byte allow about 400 MB/s. The disk probe now writes as many bytes as the uploads.

## Roofline

A seal copies each photo byte about 5.5 times (out of the log, and 1.4 times each into a socket, out of it and into the
page cache), checksums it 3.8 times and encodes it once. At about 10 GB/s per pass that is 1 s of CPU per GB, so the
disk is the limit: 2.5 GB/s allow 1,800 MB/s. A profile of a 2.5 GB seal on a busy machine took 6.7 s per GB, of which
checksums were 10%, the coder 3%, writes and writeback 12%, the runtime's monitor and scheduler 15%, and sending polls 8%.
Dropping the logs took another 1 to 1.5 s of a 4 GB seal, because this file system discards each extent synchronously.

A rebuild receives, checksums and decodes 10 bytes per byte: about 3 s of CPU per GB, or 4,000 MB/s on 12 cores. The
measured repair lasts 0.6 s, and shards of 20 MB do not amortize new connections, first touches of buffers and two epochs.
One rebuild of a 1.5 GB shard runs at 680 MB/s by itself (`BenchmarkOneVolume`, on 32 cores).

## Options

| Change | Seal of 4 GB before, MB/s | After | Decision |
| --- | --- | --- | --- |
| Direct I/O on the secondaries' logs (7d8f008) | 321, 518 | 324, 488, 622 | No effect on the seal |
| Preallocate shards and logs (061c307) | 234, 289, 315 | 928, 474, 339 | Kept |
| Sync each shard every 8 MiB | 928, 474, 339 | 486, 353, 423 | Dropped |

- Preallocation gained nothing in a 2 GB seal on a busy machine: 499, 617 and 780 before; 614, 446 and 501 after.
- **Wrong guess: that one final flush stalled the seals.** All 15 encodes ended within 50 ms of each other, after 4 to 11 s.
  The periodic sync tested that. The disk's slow phase explains it better.
- Direct I/O for parity was not built. Parity is 4/14 of the 12% that writes take, and each first reconstruction would
  read the device.
- A scrub used to evict each shard in order to read the device, popular photos included. It now reads with
  `O_DIRECT` (172daef). The p99 before that change was not measured.

## Large needles

An encode held one whole record per data shard, up to 640 MiB. It now holds segments of 2 MiB (eabff63). A content
checksum fails only at the end of a record, when its first segments are already in the parity. So a record of several
segments is verified in a first pass, which selects an intact log. Restarting the encode instead would save that read,
but would repeat up to 42 GB of writes for one damaged photo.
