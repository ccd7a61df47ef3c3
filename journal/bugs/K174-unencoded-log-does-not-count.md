# K174: `check-stop` and the failure tolerance ignored a log that awaited its encode

**Found by** reading the code (a model), and reproduced in the planner's tests, not on real processes.

**Symptom.** A log returns with photos that an incomplete index lacks. `status` showed a tolerance of 4. After `acknowledge`, one damaged needle made `check-stop` ignore the whole log.

**Cause.** The tolerance counted only shards. The fix of K140 took a damaged log for one whose intact photos were already encoded.

**Fix.** Both use the planner's record of the logs that the current generation was encoded from or compared with. Any other nonempty log counts. A new leader has no such record,
so it counts every log until it has encoded them again. The priorities of jobs still use the tolerance of the shards.

**Cost.** The tolerance of an incomplete volume is 0 until its logs are encoded, unless several of them are complete.

**Tests.** `lifecycle.TestDamagedLogOfAnAcknowledgedVolumeIsNeededUntilItIsEncoded` and `TestToleranceCoversPhotosThatOnlyALogHolds` fail without the fix.
