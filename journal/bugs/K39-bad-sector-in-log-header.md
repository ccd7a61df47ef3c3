# K39: a bad sector in a log's first block was never repaired

**Found by** an independent tester of the storage path (a model). Every scrub failed while `status` was healthy. Without the other replicas, no photo could be read after a restart.

**Cause.** The repair of the header returned the read error instead of writing, and `Open` did not fall back to the first frame's salt after one.

**Fix.** The scrub rewrites the whole block from memory, which needs no read, syncs it and requests a seal. A header that cannot be repaired makes the log
report itself as damaged. A start that meets the block first serves every frame from a marked, read-only log.

**Cost.** The volume is sealed early. K176 covers damage to the first frame's header too.

**Tests.** `needlelog.TestRepairHeaderDurablyRewritesAnUnreadableBlock` and `wholecluster.TestFileFaults/bad-block-log-0`.
On real processes, both scrubs of the original case succeed, and all 38 photos are readable.
