# Uploads: the needle log and replication

An upload is acknowledged after three fsyncs. It must cost little CPU, and survive two of its three
replicas returning with old disks.

## Results

`taskset -c 0-11 bellbench compare --bellstore BIN --weed WEED --measures upload_cpu,seal,repair --dataset-gb 3`,
at commit 071274a, on an otherwise idle 32-core AMD EPYC virtual machine. Three alternating runs:

| Measure | bellstore | SeaweedFS 4.18 | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| CPU per upload with the driver's, µs | 2,551, 2,583, 2,487 | 10,658, 4,470, 4,667 | 1.83 | 2: missed |
| Uploads/s | 2,764, 2,430, 2,642 | 1,055, 2,440, 2,371 | 1.11 | |
| The disk's limit in uploads/s | 3,279, 2,738, 2,805 | | 94% reached | 80%: met |

The peer's first run was the first on a new machine, whose memory had never been touched.

`go test ./test/scale -run '^$' -bench 'Deletes|PutDirectory' -benchtime 1x`, one run each:

| Operation | Per second | p50, p99 |
| --- | --- | --- |
| Deletes, one at a time | 327 | 2.9 ms, 4.5 ms |
| Deletes, 128 at a time | 1,424 | 72 ms, 279 ms |
| Deletes with a member down, 1,000 at a time; each waits for the 2 s lease | 454 | 2.02 s, 2.48 s |
| The same on 8 oversubscribed cores | 294 | 2.4 s, 8.0 s |
| `put` of 100,000 files of 20 KB, on 8 shared cores; again from its manifest | 2,255; 43,547 | |

## What each change gained

Server CPU per upload in µs. "Idle" is the machine above with 4 GB; "busy" is 8 cores at a load average near 100.

| Change | Machine | Before | After | Decision |
| --- | --- | --- | --- | --- |
| Direct I/O on the secondaries, one write per sync (7d8f008) | idle | 2,207, 2,323 (a third run did not start) | 2,157, 2,180, 2,327 | Kept |
| | busy | 2,681, 2,934, 2,874 | 2,442, 2,543, 2,966 | |
| `sendfile` from the primary's log to the secondaries | busy | 2,442, 2,543, 2,966 | 2,786, 2,607, 2,892 | Dropped |
| Clients refresh the pool every 30 s, not 2 s (384468f) | busy | 1,455, 2,746, 2,966 | 1,466, 2,972, 2,651 | Kept: one constant; refreshes were about 6% of a profile |
| `fallocate` ahead of the log, keeping its size (061c307) | idle | 4,950 (first run), 2,903, 2,726 | 2,840, 2,389, 2,648 | Kept, mainly for the [seal](shard-jobs.md) |

None of these gains exceeds the range of its runs.

**Wrong guess: that the page cache was half of the cost.** Direct I/O saved 4 to 11% at the median. It stays because
a writable volume now fills one page cache instead of three. Its price is that all reads of such a volume go to the
primary, unless they are hedged or viral. Peak `replicated_reads` did not fall on shared cores (27,608 and 25,531 per
second before; 27,528, 27,692 and 27,699 after). The effect on a primary's network link was not measured. The format
is unchanged: a direct write repeats the partial last block, as writeback does.

**Roofline.** An upload makes 10 copies of 300 KB (1 in the driver, 6 in sockets, 1 into the page cache, 2 for
alignment) and 4 checksums. At about 10 GB/s for data outside the CPU cache, that is 420 µs. The rest has no single
owner. A profile with direct I/O and `sendfile` gives the sockets 27%, the runtime's monitor thread 10%, the
secondaries' writes 9%, the scheduler 6%, the syncs 6%, the primary's write 5% and checksums 5%. On tmpfs, with no device
at all, an upload still takes 2,141 to 2,414 µs. The remaining headroom is in wake-ups around blocking system calls,
for example through io_uring, which was not tried.

## The second sync, and what was cut instead

The second sync of [K3](bugs/K3-damaged-frame-taken-for-torn.md) was the suspect when uploads per CPU second fell to 1.5 times SeaweedFS's. A profile of 30 servers and the driver on 8 cores of a noisy machine,
at 2,400 µs per upload, gave both syncs together 6 to 7%, the sockets 23%, the runtime's monitor thread 9%, the secondaries' alignment copy 5.6%, the primary's write 5.5% and stack growth 2.7%.

| Change | Gain by itself | Decision |
| --- | --- | --- |
| One sync for the frames and a checkpoint that announces them | At most 5%, from the profile | Not built. A power loss during that sync leaves the same bytes as damage after it, so either an acknowledged photo can get 404, or a total power loss makes volumes incomplete |
| A gap that puts a secondary's content on a block boundary, so that `pwritev` takes it from the receive buffer | 2,554 and 2,385 µs before, 2,446 and 2,284 after | Kept. It adds 2 KiB per photo to two logs, and a second small read per frame to a start. Earlier releases read the gaps as those of a restart |
| One stack growth at the start of each per-upload goroutine | `newstack` fell from 2.8% to 1.0% of the profile | Kept |
| A receive buffer of the declared size | At most 2.4% | Not built: a stalled sender would hold memory that it has not filled |

**Wrong guess: that an empty vector is harmless.** The first version passed one whenever a batch exceeded 2 MiB. The kernel answered `EINVAL`, and the write silently went through the page cache. Only the profile showed it.

## The cost of one append

Each variant computes the CRC of 300 KB, writes it, and joins a group commit, 1,200 times. The machine is a
32-core virtual machine with ext4 (no journal) and other work running (load average about 7). Figures are
the median and range of 5 alternating runs, in µs of process CPU per append; kernel threads are not counted.

| Variant | CPU, 1 writer | Appends/s | CPU, 16 writers | Appends/s |
| --- | --- | --- | --- | --- |
| No sync (the floor for buffered writes) | 161 (139-933) | 6,664 | 3,319 (1,200-7,108) | 2,215 |
| Two `pwrite` calls, header and content | 508 (332-533) | 1,131 | 1,022 (575-1,244) | 2,988 |
| One `pwritev` | 517 (359-648) | 1,142 | 948 (700-1,137) | 3,614 |
| Writes of 64 KiB | 612 (444-681) | 1,016 | 1,632 (1,219-1,752) | 2,427 |
| Frames padded to 4 KiB | 601 (318-623) | 1,124 | 1,160 (943-2,103) | 2,626 |
| `fallocate` of the whole file | 405 (383-832) | 1,344 | 733 (474-795) | 3,274 |
| `sync_file_range` after each write | 484 (361-870) | 1,259 | 1,019 (653-2,142) | 2,605 |
| `O_DIRECT`, with a copy for alignment | 212 (171-281) | 2,259 | 679 (388-724) | 1,842 |
| `O_DIRECT` and `fallocate` | 230 (154-270) | 2,084 | 382 (236-488) | 3,410 |

**Wrong guess: that concurrent writes to one file overlap.** The first version reserved an offset and wrote
with no lock held. The first row shows the result: 16 writers cost 20 times the CPU of one, and were slower.
The likely cause is ext4's exclusive inode lock for buffered writes, whose waiters spin. A mutex around the
two writes took 16 writers from 708 µs (634-862) to 409 µs (394-469), and from 1,725 to 2,152 appends/s
(a separate run of 640 appends, load average 140). That is commit d22d076. Writes still overlap the sync.

Not adopted at that stage:

- `pwritev`, padding, early writeback and smaller writes gained nothing beyond the noise, or lost.
- `fallocate` gained 20 to 28% above, but with the mutex and one writer it measured 581 µs against 496 µs
  without it (a busier run). It also needs an end-of-log marker other than the file size. It is worth
  measuring again on a quiet machine and a journaling file system.
- `O_DIRECT` halves the CPU of the write. But the newest photos are read most and the seal reads every one,
  and a direct write plus one uncached read cost 768 µs, against 496 µs for the buffered write alone in the
  same run. Using it on the secondaries only, with reads preferring the primary, is what the
  section above measures.

## The cost of one upload

The roofline for buffered writes is three loopback transfers, estimated at 220 µs each (twice the 110 µs
that sendfile takes to send one), and three appends at 400 to 500 µs: about 2,000 µs with the client.

`go test -run '^$' -bench Upload -benchtime 600x ./internal/server/replica` measures the same thing. It ran at
a load average of about 140, so the figures are upper bounds:

| Clients | Before the mutex, µs | With it, µs |
| --- | --- | --- |
| 1 | 5,172, 3,297, 4,540 | 3,376, 4,613, 2,827 |
| 16 | 3,757, 2,357, 14,761 | 3,214, 2,881, 2,082 |

A run at a load average of up to 333 gave 2,174, 3,025 and 3,427 before, and 2,938, 1,843 and 6,723 after, for
16 clients. Neither run separates the mutex's gain from the noise. In a profile, system calls take 59% of
the CPU (`pwrite` 18%, `fdatasync` 11%), the scheduler 13%, CRCs 4% and CBOR 3%.

## Recovery without reading the content

Each frame records the synced prefix of the log, so only the frames of the last batch need their content
verified. `BenchmarkOpen` opens 30 GB with 100,000 needles in 0.35 s from the page cache, allocating 21 MB.
Uncached, that is 100,000 small reads, which was not measured and would take minutes on a rotating disk. An
index checkpoint would remove them, at the price of a second file to keep consistent.

Three rules turned out to be necessary. Removing any one fails a test.

- The synced offset is the start of the first append in progress, not the end of the last synced one,
  because a crash can keep a later frame and tear an earlier one.
- A torn frame is erased on opening. Otherwise the next append declares it synced.
- An intact tail is written again. After a failed fsync, Linux can keep the pages readable and clean, so a
  restart would list a needle that is not on the disk.

## Orderings that could give a false 404

| Ordering | Rule |
| --- | --- |
| A secondary confirms, rolls back and merges before the primary has synced | The primary writes inside the listing barrier before it sends, so the listing waits |
| A needle reaches one peer after its listing, and the other loses it before its listing | Both boot IDs are read before either listing |
| A directory fails and its log is replaced, in one process | The boot ID belongs to the log, and the primary checks that its log is still open before it acknowledges |
| Both peers have dropped their logs and journals, and answer an old route as empty replicas | Recovery ends with a new sync, which reveals that the logs are obsolete |
| A merge adds a needle and finishes during a lookup | The caught-up flag is read before the index |

The first two have tests that fail without their rule. The last three rest on reasoning, except that a test
covers the new boot ID.

## Departures from the first design

- **A replica accepts a second needle under an existing key.** A primary with an old disk can reuse the key
  of an upload that is still in flight. Rejecting the second cannot keep keys unique: two replicas can each
  get a different one first, and a merge cannot tell which was acknowledged, so it keeps both. Indexes use
  the cookie too, so rejection would only cost a second index and fail a valid upload.
- **A log is also full at 1,000,000 needles**, which bounds its index and its listing. That seals a 30 GB
  volume early only if its photos average under 30 KB.

## Choosing the volume of a retry

In [the audit](release-audit.md), 99 uploads failed after 8 to 10 s while one rack had slow disks or could not reach the other servers. Those
servers answer the uploader's probes, so none was suspect. A retry excluded only the failed volume, for at most 2 s, which is also the length of
the next attempt. With 5 racks, 3 volumes in 5 have a replica in the faulty one, so about 1 upload in 10 fails 4 times.

Avoiding only the replicas of an upload's own attempts gains little, because 2 of the 3 are healthy and the rack has 3 more faulty servers.
An error that names the replica would mislead, because an isolated primary names a healthy one. Neither was built. Instead a process counts each server's failed
attempts since its last success, and a retry takes the volume with the lowest sum. First attempts stayed random, so the counts needed no timer.

| Failed uploads in one episode; 20 servers in network namespaces | Before | After |
| --- | --- | --- |
| A rack cannot reach the other servers, and another has disks at 40 operations a second | 93 | 1 |
| A rack has disks at 20 operations a second, and another is cut off from the client | 80 | 0 |

Each figure is one run, and the two commits differ in other changes too. In the regression test, 5 uploads made 60 attempts before, and at most 10 after.

An upload still waited for a primary whose own sync was slow, for as long as it answered probes. With syncs of 2.5 s on 4 of 16 servers, 1, 0 and 5 of 280 uploads
failed before and none after, but the p90 stayed at 23 to 26 s. The run with 0 before had no slow upload at all, presumably because no writable volume had a slow replica.

## A primary with a slow disk

In the audit's final run, 151 uploads failed. 59 of them ran until their deadline of 20 s. Another 45 ended on a log that had not caught up,
and 18 on a new volume that waited for a member. The history is gone, so we do not know whether those had a usable volume.

The experiment ran 16 servers on in-memory disks, with 28 uploads a second for 25 s, half of them over HTTP, and a deadline of 20 s. One rack's syncs ran one at a time, and took 1 s or 2.5 s.
Of 8 writable volumes, 1 to 3 had no replica in that rack. At 1 s, half of the others were sealed after 3 s. A batch is 6 concurrent runs at each speed: 8,400 uploads.
Batches alternated, on 10 shared cores at a load average of 70 to 210.

| Changes, cumulative | Failed uploads in each batch | p99 of a run |
| --- | --- | --- |
| None | 906, 850, 762 | 6 to 20 s; 20 s in most |
| A volume that waits for a member replies `conflict`, which is charged to no replica | 517*, 614 | 4 to 20 s; 20 s in most |
| The primary fails an attempt 1 s after a secondary's timeout | 262*, 1, 5 | 4 to 7 s; up to 15 s* |
| First attempts avoid the replicas that failed in the last 10 s | 25, 11, 1, 1 | 4 to 10 s |

\* Starved of CPU: healthy servers missed probes and leases.

**Wrong guess: that a better choice of volumes would do.** Nearly all failures were uploads in one primary's queue, which no choice can take back. The timeout
is on the primary, because only it can tell a slow disk from a slow link of the client. It cannot cancel its sync, so the uploader cancels the attempt.
The first change's gain is within the noise. The last did not measurably reduce failures. It kept the median under 0.05 s in the last 12 runs
at 2.5 s; without it, the median was 2 s in 3 of 12. It also sends fewer attempts, and so fewer cancellations, to the slow disks.

The cost: if every volume has a slow replica, an upload that a slow primary would have finished now fails, after about 10 s. In earlier batches, which sealed
volumes at random and did not count the usable ones, the worst runs failed 542 of 700 uploads before, and 678 after.
