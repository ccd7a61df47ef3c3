# K73: One file that could not be dropped stopped its volume's maintenance

**Found by.** Independent testers of the storage path and of the protocols (models).

**Symptom.** After a bit flip in an inode, or a move across a broken link, compactions, scrubs and drains of the volume never ran. `status` said HEALTHY.

**Cause.** The planner waited for every obsolete file before those steps, with no bound.

**Fix.** It waits for 20 s, and then continues while it repeats the order. The rules that permit a drop are unchanged. An operation still waits for the files that its result depends on: a move for those of its source, a compaction for all. A volume whose drop, job or encode makes no progress for a minute is `stalled`, which makes `status` exit with 3 and raises an alert.

**Cost.** A compaction can start while an older generation still takes space on a server. The file itself stays until the disk or the link is repaired.

**Tests.** `lifecycle.TestUndroppableFileStopsNoMaintenance`, `TestCompactOperationFailsWhileAnOldShardStays` and `TestCompactionThatMakesNoProgressIsStalled`. Both original scenarios pass.
