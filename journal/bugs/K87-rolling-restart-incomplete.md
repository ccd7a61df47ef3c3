# K87: A rolling restart beside a dead server left volumes incomplete

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** No photo was lost, but `list` failed until `acknowledge`.

**Cause.** A restarted log catches up only with both peers, and `check-stop` printed SAFE for the last log that had caught up.

**Fix.** `check-stop` counts only logs that have caught up, since the fix of K36. The rolling restart therefore waits for the seal, at most 30 s after the death plus its duration.

**Test.** `faults.TestRollingRestartBesideADeadReplicaLeavesItsVolumeComplete` fails on 9004693. The tester's script passes.
