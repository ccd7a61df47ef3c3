# K72: A running scrub or move postponed seals and repairs

**Found by.** An independent tester of the storage path (a model).

**Symptom.** A volume stayed writable for up to 181 s after its replica died, instead of 33 s.

**Cause.** The planner ran no step while a job of the volume ran, and canceled one only for an urgent repair.

**Fix.** While a scrub, a move or a check of retained shards runs, the planner tries the seal and repair steps on a copy of its state. If one is due for 1.5 s, the job is canceled. That counts as no failure, and the job starts again afterwards. A compaction continues unless the repair is urgent, because it restores every shard itself.

**Cost.** The canceled job loses its progress. The corrupt files that a canceled scrub had already repaired are missing from the count of its operation.

**Tests.** `lifecycle.TestSealCancelsAScrub` and `TestRepairCancelsAScrubOrAMoveWhichThenResumes`. In the original scenario, the volume stays writable for 34 s.
