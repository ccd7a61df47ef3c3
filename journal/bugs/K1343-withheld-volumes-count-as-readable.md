# K1343: `check-stop` said SAFE while no photo was readable

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** All servers had restarted without their peer. Every read gave 503, but `status` exited with 3, and the failure tolerance was 2.

**Cause.** A member counted as serving once it had synced, and a sync ignores the attachment.

**Fix.** The status, its metrics and `check-stop` count a withheld volume as unreadable. The planner does not: it would offer a restore, and refuse the copy as the source that ends the wait.

**Cost.** A returning site is UNREADABLE until its attach, although it reads from the survivor. `/readyz` is unchanged for that reason.

**Tests.** `sites.TestJournalsConvergeAfterAPartitionAndRestarts`.
