# Layout of a sealed volume

## Whole or striped needles

Commit 04f5750 has the striped layout, and the next commit removes it. There,
`taskset -c 0-5 go test -run '^$' -bench Layouts ./internal/striped` reads both layouts from 15 in-process servers over the
real transport and coder, from the page cache, and verifies every photo. The layouts alternate, on 6 cores that other
work also used. In both, the client knows the offsets and decodes by itself, with no lease check and no coordinator.

| Reads/s | Whole | Striped |
| --- | --- | --- |
| 2 KB, healthy | 64,268 / 31,170 / 42,656 | 1,420 / 8,149 / 3,048 |
| 2 KB, 1 server in 15 down | 34,593 / 16,780 / 15,024 | 2,522 / 4,923 / 1,991 |
| Standard mix, healthy | 4,134 / 3,722 / 17,087 | 3,797 / 2,630 / 1,673 |
| Standard mix, 1 in 15 down | 2,554 / 5,310 / 6,226 | 1,934 / 2,005 / 3,947 |
| 20 MB, healthy | 288 / 286 / 230 | 207 / 242 / 208 |
| 20 MB, 1 in 15 down | 225 / 178 / 156 | 216 / 224 / 245 |
| Requests per read, healthy and with 1 down | 1.0 and 1.6 | 10 and 10 |
| Shard bytes per byte served, with 1 down | 1.6 | 1.0 |

Whole needles stay. They won every round except for 20 MB photos during an outage, and most photos are under 2 MB.
Uncached, a striped read would also cost 10 disk reads. The striped reader copies each strip once more than it must, which
may explain its loss on healthy 20 MB reads.

## Problem

A server holds about 1,400 shards of 3 GB, each with the index of 100,000 needles. A healthy read should cost
one index read and one `sendfile`, the server must start in seconds, and a 30 GB volume must be sealed, moved
and repaired in bounded memory. Reed-Solomon decodes damaged or swapped sources without an error, so the
format has to detect both.

## Choices

The rejected options in this table were calculated, not built, except for striping.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Needle position | Whole, in one data shard: 1 request per healthy read | Striped over 10 shards: 10 requests per read |
| Files | One per copy: 1 descriptor, and a rename installs it | Separate data, index and checksum files: 4,200 descriptors, and crash states in which they disagree |
| Checksums | A table at the end, one per 4 KiB (0.1%) | Inline: a record is no longer contiguous, so no `sendfile` |
| Index | Pages on disk, fence keys in the header | On the heap: 3.9 GB per server. Binary search on disk: 10 page reads. `mmap`: a bad sector becomes SIGBUS |
| Install ID | In the file name, so adoption is a rename | In the header: adoption would overwrite a block of a good file |

Measured from the page cache (`go test -bench . ./internal/server/shardstore`, one run): 1,400 full-size sparse shards
open in 59 ms and take 3.7 KB of heap each. A lookup and its section take 1.9 µs with no allocation.

## Throughput

`go test -bench . ./internal/server/shardjob` runs a 1 GB volume on 18 in-process servers that share one ext4 disk,
with sources in the page cache and synced output. The variants ran alternately for 3 rounds. The 32-core
machine had a load average of 128 to 282 from other work, so only large, repeated differences mean anything.
Figures are MB/s: needle bytes for a seal, bytes of new shards otherwise.

| Variant | Seal | Copy | Rebuild of 4 shards |
| --- | --- | --- | --- |
| **Chosen: 1 MiB chunks, 3 stripes in flight** | 1,218 / 1,170 / 1,907 | 1,172 / 1,943 / 922 | 591 / 1,937 / 1,275 |
| No writeback until the final sync | 645 / 1,232 / 924 | 953 / 643 / 676 | 867 / 676 / 662 |
| 1 stripe in flight | 544 / 1,429 / 1,265 | 265 / 847 / 461 | 289 / 658 / 469 |
| 6 stripes in flight | 958 / 1,214 / 1,646 | 1,067 / 1,403 / 224 | 932 / 1,703 / 1,547 |
| 256 KiB chunks | 1,117 / 1,314 / 958 | 709 / 632 / 750 | 474 / 757 / 882 |
| One write at a time per file | 558 / 1,363 / 1,326 | 1,480 / 912 / 1,059 | 758 / 1,098 / 2,213 |

- Three stripes in flight made copy and rebuild at least twice as fast as one in every round. Six showed no
  clear gain for twice the memory.
- Early writeback made copy faster in every round. Smaller chunks made copy and rebuild slower in every round.
- `pwrite` is 52% of the CPU profile and CRC-32C is 8%. We guessed that concurrent writes were spinning on the
  inode lock. A mutex per file did not lower the CPU time of a seal (3.8 to 4.5 s per GB, against 3.1 to 4.4).
- A seal writes 1.4 bytes per needle byte, so one disk that streams 3.2 GB/s limits it to 2.3 GB/s. Direct I/O
  is the untried next step: it would remove the copy into the page cache.

## Failure handling

- **Checksums are seeded with the shard's identity and the block number.** A rebuild of parity has no photo ID
  to check its output against, so its inputs must prove where they come from.
- **A failed range is bisected down to single blocks.** Excluding a source for a whole chunk would fail once 5
  shards are damaged within the same MiB, although every block can be decoded.
- **One generation has one manifest.** A restarted server runs a polled encode job again, possibly with more
  tombstones. Targets refuse the second encoding, so the two are never mixed.
- **A needle that is corrupt in every reachable log does not block the seal.** This extends the design: failing
  would leave all other photos on as few as one disk. The encode runs again without the needle and marks the
  index incomplete. The replica check still counts the needle, so the master keeps the logs. A first version
  skipped it to prevent endless encodes, which would have dropped a log after a temporary read error.
- **A dropped file is closed at once.** A first version delayed the close and checked the size before each read,
  to protect a `sendfile` in progress. The transport already does both.
