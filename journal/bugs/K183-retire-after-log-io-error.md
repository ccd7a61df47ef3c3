# K183: `retire` erased the last log after a read of it had failed

**Found by** an independent tester of the fixes to logs and drops (a model). The only live log had an unreadable sector. `salvage` printed `lost` for that photo, and `retire` erased the log, so a repair of the disk came too late.

**Cause.** A salvage record covered a log by its needle count alone. Only shards were excluded after a failed read.

**Fix.** The server notes in the record that its log is damaged. Such a record covers the log only if no photo was lost. As for shards, a checksum mismatch counts too.

**Cost.** If the sector stays unreadable, the volume needs `retire --discard-unsalvaged`, which the error says. Salvage records have the optional key 12.

**Test.** `wholecluster.TestScenarios/retire-after-an-io-error-in-a-log` fails without the fix.
