# K1453: a SQLite snapshot from before the upgrade accepted the new gateway's log

**Found by** an independent tester of the second fixes (a model), who killed a gateway after its first put, and installed an earlier snapshot beside the log. 2 of 200 keys gave 404.

**Cause.** Every file of 8072b2b, and every new file, has stamp 0 ([K1023](K1023-sqlite-restore-beside-old-log.md)), which the first log names. The upgrade's new tables also raised the schema cookie above the snapshot's.

**Fix.** Before any change of the schema, a file with stamp 0 gets two stamps and a checkpoint that truncates the log. With one stamp, page 1 would still name 0 as the previous one.
A single commit with two random values would not follow the file's stamp, so a crash before the checkpoint would refuse the file's own log.

**Cost.** Two commits and a checkpoint, once for each file.

**Test.** `TestSnapshotOfTheFirstReleaseRefusesALaterLog`.
