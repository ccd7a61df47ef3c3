# K369: a drain failed at once while its only target restarted

**Found by** an independent tester of the operator's tools (a model), and reproduced on real processes.

**How it showed.** One of 15 servers was down for 12 s during the drain of another. The drain failed after 3 s with "no server can take slot 0", and cleared its mark.

**Cause.** A move without a target failed at once, so the 3 rounds of the drain ended within moments.

**Fix.** The move of an operator's drain waits for a target for the 30 s that any operation may be unable to act. A resumed drain keeps its mark and is repeated, so it does not wait.

**Cost.** A drain for which no server has space fails after about 90 s instead of at once. An intent has one more optional field.

**Tests.** `lifecycle.TestDrainWaitsForATargetUntilTheIntentTimeout` and `scheduler.TestDrainOutlastsARestartOfItsOnlyTarget` failed before. On real processes, the drain succeeds.
