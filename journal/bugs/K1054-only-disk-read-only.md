# K1054: a server whose only disk is read-only does not start

**Found by** the developers, as the remainder of [K1046](K1046-read-only-disks-serve-nothing.md). Such a server serves its shards until it stops. With 5 of a volume's members restarted in that state, the volume is unreadable although every shard is intact.

**Cause.** A start stores a boot, so that peers can detect a rollback, and needs one writable directory for it.

**Not yet tried.** A start that serves only the verified ranges of shards, and never answers the read barrier.
Until then, copy the directory to a working disk.

**Test.** `shardstore.TestOnlyDirectoryOpensWhileItIsReadOnly` is expected to fail.
