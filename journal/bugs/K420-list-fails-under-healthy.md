# K420: After a power loss during a volume's first upload, `list` failed for good while `status` was HEALTHY

**Found by** an independent tester of the storage path (a model), on real processes. All nodes were killed during that upload, and one replica returned after the repair delay. 9004693 has it too.

**Cause.** The logs held the unacknowledged needle, and the journals no upload mark. The leader took the incomplete index for harmless, and dropped the logs without waiting for the third.
A listing trusts a missing mark only if the volume has no needle either.

**Fix.** The leader uses the listing's rule. So it keeps the logs until that replica completes the index.

**Cost.** If that replica never returns, `status` says INCOMPLETE until `acknowledge`, which `list` needed before too.

**Test.** `lifecycle.TestIncompleteIndexWithANeedleAndNoUploadMarkWaitsForALateReplica` failed before. On real processes, `list` succeeds after the return.
