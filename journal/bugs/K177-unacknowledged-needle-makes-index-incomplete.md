# K177: a corrupt upload that was never acknowledged made a complete index incomplete

**Found by** reading the code (a model). An independent tester of the storage path (a model) reproduced it on real processes.

**Symptom.** A late log had a needle that the complete index lacked, and that needle was corrupt. The next generation was incomplete, so `list` failed until `acknowledge`.

**Cause.** The encoder took every omitted needle for a lost photo.

**Fix.** A complete index has every acknowledged photo, which the drops of shards and of unreadable logs already rely on. So it stays complete unless one of its own needles is lost.
The check of the logs reads the needles that it lacks, and passes if each is corrupt in every log. A server drops its log if each of them fails verification there. K275 extends that to unreadable blocks.

**Cost.** The check reads the needles that a complete index lacks, until one is intact.

**Tests.** `shardjob.TestCorruptNeedleThatWasNeverAcknowledgedLeavesTheIndexComplete` and `dropcheck.TestFileIsErasedOnlyWithItsEvidence` fail without the fix.
With the script of that tester, the cluster stays healthy and `list` succeeds.
