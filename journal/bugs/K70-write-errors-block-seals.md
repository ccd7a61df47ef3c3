# K70: One member with write errors blocked its volumes' seals and compactions

**Found by.** An independent tester of the storage path (a model).

**Symptom.** 64 MiB of one disk refused writes while its probe passed. Volumes stayed `sealing` through dozens of failed encodes, one with a single copy.

**Cause.** An encode skipped a target only when its transfer began, and the leader never learned which target had failed.

**Fix.** A job skips a target at any point of its transfer, up to the number that the leader allows, and names it in the new `JobStatus.FailedTargets`. A rebuild may skip all targets but one. A compaction needs all 14, so the leader moves the slot of a member on which 4 encodes have failed.

**Cost.** A seal's first attempt still fails, so that a brief fault leaves no degraded volume. Without a spare server the compaction waits, and the volume is `stalled`.

**Tests.** `faults.TestMemberWhoseShardWritesFailBlocksNoEncode`, `shardjob.TestJobNamesOrSkipsATargetThatFailsAfterItsTransferBegan`, `lifecycle.TestCompactionReplacesAMemberWhoseTransfersKeepFailing` and `TestRebuildKeepsTheShardsOfTheTargetsThatWork`. The original scenario heals in 17 s.
