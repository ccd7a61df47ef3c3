# K1344: `restore VOLUME` succeeded and restored no photo

**Found by** an independent tester of the operators' tools (a model).

**Trigger.** A sealed volume lost all shards before the first copy had reached it. The command exited with 0, and 100 of 100 photos gave 503.

**Cause.** A restore failed only for photos that an index lists. Without any index, it counted none.

**Fix.** It also fails if it leaves the volume incomplete, and the backup covers no known time of it.

**Cost.** So does a repeated `restore --all` with incomplete volumes, if the masters have lost the time of the first.

**Tests.** `wholecluster.TestScenarios/restore-before-the-first-copy`.
