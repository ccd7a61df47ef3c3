# Uploads: the needle log and replication

An upload is acknowledged after three fsyncs. It must cost little CPU, and survive two of its three
replicas returning with old disks.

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

Not adopted:

- `pwritev`, padding, early writeback and smaller writes gained nothing beyond the noise, or lost.
- `fallocate` gained 20 to 28% above, but with the mutex and one writer it measured 581 µs against 496 µs
  without it (a busier run). It also needs an end-of-log marker other than the file size. It is worth
  measuring again on a quiet machine and a journaling file system.
- `O_DIRECT` halves the CPU of the write. But the newest photos are read most and the seal reads every one,
  and a direct write plus one uncached read cost 768 µs, against 496 µs for the buffered write alone in the
  same run. Using it on the secondaries only, with reads preferring the primary, is the untried option with
  the most headroom.

## The cost of one upload

The roofline for buffered writes is three loopback transfers, estimated at 220 µs each (twice the 110 µs
that sendfile takes to send one), and three appends at 400 to 500 µs: about 2,000 µs with the client.

`go test -run '^$' -bench Upload -benchtime 600x ./internal/replica` measures the same thing. It ran at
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
  because frames are written out of order.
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
