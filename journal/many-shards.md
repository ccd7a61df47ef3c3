# A server with 75,000 shards: start, descriptors and idle CPU

## Problem

On f728bdf a server held one descriptor for each shard, read the headers one disk at a time, and checked every file every 2 s. From 14,000 shards, the estimates for 75,000 were
75,400 descriptors, a start of 12 minutes on hard disks, 0.36 idle cores, and 3.1 GB of offset tables.

## Results

`BenchmarkDenseServer` and `BenchmarkDenseStart` in `test/scale` have 75,000 sparse shards on 12 directories, and journals of one tombstone in a log directory. All are single runs on a noisy machine.
The hard disks are modelled: 10 ms for each first use of a file, each 16 inodes, each 64 names, and each quarter of a synced write.

| Change | Without | With |
| --- | --- | --- |
| Headers from all disks at once, 3,000 shards (modelled) | 32.8 s | 3.6 s |
| The same, 75,000 shards (modelled) | Not run | 72 s, with 6,768 operations on a disk |
| Descriptor cache, under an open-file limit of 20,000 | The start fails from 21,000 shards | 5,500 to 5,600 descriptors |
| Checks in batches, idle cores | 0.36 (calculated) | 0.144 and 0.093 |
| Also no scan of all journals for each heartbeat, and fewer for moves | | 0.029 |

The start takes 16% longer than one read for each header. Without a log directory the journals are on the same disks, which would double it (calculated).
A file of all headers would make it seconds, but would be a second copy to keep true, and the target is 120 s.

## Descriptors

| Option | Verdict |
| --- | --- |
| Open the file for each read | 11 to 17 µs for the two calls of a read, against 0.6 to 1.0 µs |
| A cache library, keyed by file | A lookup and a record of the access for each read, and an eviction would close a file that a reply still sends |
| CLOCK over entries that the files own, with counted descriptors (chosen) | 0.9 to 1.2 µs in 3 runs, so 0.3 µs more, and no lock. A section stays valid, because its next call opens the file again |

These figures are from `vfs.BenchmarkDescriptorCache`. The cost of a whole read was not compared.
A file that was replaced before it is reopened is no new fault: one that is overwritten in place looks the same, and the checksums of its blocks and index pages name their shard.
The size checks leave the cache as it is, or each pass would flush it.

The offset tables use the same code, by bytes. Their 2 GiB cover about two thirds of a dense server's data shards, and a miss costs one more read of the device.

## Checks

Each interval checks the sizes of 128 shards of a directory, and lists a larger directory less often. Up to 127 shards on a disk nothing changes. With 6,250, a truncation
or a removal that no read meets takes up to 100 s to show. `check-stop` still checks every size.

Found by reading: each report of a verified shard read its header, and a shard is verified after its install or a scrub. A new leader's request for the inventory would then take 75,000 reads in a row.
Only the evidence for a drop now makes that read.

## Left open

Each new volume rewrites `expected` in all 13 directories, which took 134 ms of CPU with 75,000 journals, part of it under a mutex that deletes take (`BenchmarkRecordOfANewVolume`).
Encoding the list once gave 83 ms in one noisy run, and was not kept. An append-only list would remove the cost.
