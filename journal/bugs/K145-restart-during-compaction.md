# K145: a member that restarted during a compaction lost its slot

**Found by** an independent tester of the fixes to jobs and deletes (a model). After an outage of 2.7 s, 2 of 8 slots were moved despite the repair delay. The fix of K70 caused it.

**Cause.** Four encodes failed in under 2 s, before the server counted as down, and the count outlived its restart.

**Fix.** A slot moves no earlier than 10 s after the first failed transfer, and the count is cleared while the server is down.

**Cost.** A member with failing writes delays a compaction by 10 s instead of 2 s.

**Test.** `lifecycle.TestCompactionKeepsAMemberWhoseTransfersFailDuringARestart` failed before.

**Reran** `restart_during_compaction_moves_shard.py`: 12 jobs failed, and none of the 8 slots moved.
