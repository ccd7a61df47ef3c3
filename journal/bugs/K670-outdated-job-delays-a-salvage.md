# K670: a job from before the loss delayed a salvage

**Trigger.** Five members stopped, and the leader noticed the last a moment after the others. It had started a rebuild meanwhile. A volume has one job at a time, so the merge of the journals
waited behind a rebuild that could never finish. In the simulated cluster it ended only when the members returned, 9 s later.

**Fix.** The planner cancels any job of another epoch while the placement has `NeedsTombstones` or is fenced. I first missed the fence, and a retirement then waited 10 s in the same way. A rule for rebuilds with too few sources would have left copies and encodes.

**Test.** `TestSweep/salvage` in `test/wholecluster` and `TestScenarios/master-backup-before-a-retirement` timed out without it.
