# K1031: the documented `sqlite3 .backup` never ended beside puts

**Found by** an independent tester of the clients (a model). With 20 puts a second and an index of 83 MiB, it still ran after 60 s. Without puts it took 0.2 s.

**Cause.** It copies in steps, and starts again whenever another process has written. No test ran the command.

**Fix.** The manual uses `VACUUM INTO`, which reads one snapshot, and gives the commands of the restore. The tests take every command of that section from the manual.

**Cost.** The log cannot be reset while the snapshot is read.

**Test.** `TestBackup/SQLite_snapshot`, in which `.backup` had not ended after 20 s.
