# K325: a restart made a shard with a bad sector count again

**Found by** reading the code (a model), and reproduced on real processes. A read met the sector while no master ran, and the server restarted.
With 4 other members down, `status` gave a failure tolerance of 0 for a volume that had 9 readable shards.

**Cause.** Only a checksum mismatch marked the file. That mark was also skipped while the directory was stalled, as it is during a slow, failing read.

**Fix.** An I/O error gets a mark of its own, and a stall no longer skips either. A start reports such a shard as corrupt, and reads it back from the device.
If every block is intact, the mark is removed. A lasting mark was rejected: a passing fault of 5 controllers would have left a volume unreadable in `status` for good.

**Cost.** After a passing error, the shard counts again only once it has been read back, at the pace of an urgent repair. It serves reads meanwhile.
An earlier release takes the mark for that of a corrupt shard.

**Tests.** `shardstore.TestShardWithAnIOErrorCountsAfterARestartOnlyIfItReadsBack` and `TestCorruptShardInAStalledDirectoryIsMarked` failed before.
On ext4 over a faulty device, the shard no longer counts, and a passing error leaves no mark.

**A discard during the read-back.** `acknowledge --drop-files` drops the shards of another generation if fewer than 10 are intact, and took a shard that awaited its read-back for lost.
9 intact shards could thus be erased seconds before the tenth returned. The report now has `AwaitsReadBack`, and `isDecodable` counts such a shard.
Counting every corrupt shard was rejected, because the discard of a generation with real damage would never end.
`dropcheck.TestFileIsErasedOnlyWithItsEvidence` has both cases.

**A bad sector in the last block.** The mark extends the file, and the file system first reads a partial last block to zero its end. On a loop device that ended before that block,
`ftruncate` failed with EIO on both ext4 and XFS (Linux 7.3), and left the size unchanged. The shard thus counted again after a restart. The fake file system had hidden this, and now fails in the same way.

| Option | Verdict |
| --- | --- |
| Read the last block of every shard at the start | A second seek per file, for up to 75,000 files |
| Truncate the file to a block boundary | It destroys the checksums of up to 4 MiB, also after a passing error |
| Rename the file | Every concurrent use of its path would have to follow |
| Always create a second file | It needs an inode, which a full disk may lack, and the stored marks must still be read |
| **Create an empty file if the extension fails** | Chosen. The start already lists the directory |

A crash between the two removals of a drop leaves the empty file, which no later shard matches, because install IDs are random.
`shardstore.TestShardWithAnUnreadableLastBlockDoesNotCountAfterARestart` failed before.
