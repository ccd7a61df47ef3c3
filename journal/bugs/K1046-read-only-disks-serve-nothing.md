# K1046: read-only disks served nothing

**Found by** an independent tester of the core (a model). With 5 disks that ext4 had made read-only, or 1 beside 4 stopped servers, 69 to 73 of 200 reads failed, although every shard was intact.

**Cause.** A failed write took the directory out of service, and the server forgot its shards.

**Fix.** The server lists each failed directory, and uses its files if no other has the shard. Each call opens the file read-only, and closes it again.

| Option | Verdict |
| --- | --- |
| A read-only state that stays in the reports | The leader would count shards that cannot be dropped or marked as corrupt, and a drop could rely on them |
| Keep the open descriptors | The disk could not be unmounted, and an evicted descriptor cannot be opened for writing again |
| Unreported files that serve only the reads of photos (chosen) | No rule changes. The reader verifies the photo, and the read barrier is as before |

A call that takes 0.5 s fails, and the directory gets no other until it returns, so a hung disk holds few threads. A file with a wrong size or checksum is not used again.

**What remains.** `status` calls such a volume unreadable, and no repair uses those shards. A server whose only disk is read-only cannot store a boot, so it serves only until its next start.

**Cost.** An `open` for each read of such a file. All 200 reads now succeed in both cases.

**Tests.** `TestReadOnlyDirectoryServesVerifiedRangesAndReportsNothing` and `TestHungReadOnlyDirectoryBlocksNoRead`.
