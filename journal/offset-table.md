# The offset table

## Problem

An uncached read took two device reads: an index page, and then the record. A server with 10 million photos has 280 MB of index pages
for its own shards, which photos push out of the page cache. On a disk of 200 IOPS, that halves the capacity.

## Options

The sizes are calculated. Only the last was built.

| In memory | Bytes per photo | Assessment |
| --- | --- | --- |
| The pages, locked | 28 | 280 MB |
| The whole ID and the size | 17 | It proves absence and needs no check, but takes 170 MB of heap |
| A 64-bit hash of the ID, and the size | 13 | No check, 130 MB |
| **The key, the size and one byte of the cookie** | 5.5 | The server must compare the record's header, which costs one `pread` from the page cache |

Without that comparison, `sendfile` would give a photo to a caller who has guessed a key, and keys are sequence numbers. The cookie's byte lets
only 1 wrong guess in 256 load a record. Every miss and mismatch goes to the index as before, so repeated keys, damaged headers and
incomplete indexes need no new rule.

A table is built by the first lookup in its 64 index pages, which reads 256 KiB in place of 4 KiB. A scan after the start would read
280 MB beside the first requests, also for volumes that nobody reads, and would need a job and its pacing.

A coordinator's lookup for a reconstruction still reads a page, one device read in 11. A table of all ten shards would be ten times as large.

## Measurements

One data shard of a volume of 100,000 photos on a real file system, with the page cache dropped before each read. The figures count the loads
that missed the cache and went to the disk's scheduler, per read.

| Reads since the file was opened | Index | Table |
| --- | --- | --- |
| 20 | 2 | 1.1 |
| 100 | 2 | 1.02 |
| 1,000 | 2 | 1.002 |

A server with 10 million photos has 1,000 such files, so it should be at 1.1 after 20,000 reads. We did not run one.
A cold `bellbench run` with 12,000 photos gave 0.86 device reads per read with and without the table, presumably because so small an index
stays cached. For cached reads the table [changes nothing measurable](congestion-control.md#measurements).
