# K1451: the manual's recovery kept every segment, and filled the disk

**Found by** an independent tester of the second fixes (a model). An index of 71 MiB with 45 segments did not recover on a disk of 500 MiB, and the failure looked like the end of the archive.

**Cause.** The fix of [K1361](K1361-standby-of-recovered-index.md) used single-user mode, which has no checkpointer, and so removes no restored segment. PostgreSQL takes any ordinary failure of `restore_command` for a missing file.

**Fix.** The commands run an ordinary server with the same options, on a socket in `$PGDATA` and without `hot_standby`, and stop it once it accepts connections. A failed copy of an existing file exits with 255, which aborts the recovery.
They also pass `archive_mode = on`, so that restored segments do not wait to be archived again.

**Cost.** Longer commands. The recovery now archives its new timeline itself, so the manual tells a drill to turn that off. Our test met this too: its second recovery followed the timeline of its first, and now reads a copy of the archive.

**Test.** `TestRecoveryOfTheIndexAlone` supplies a late segment only after an early one is removed, and also lets a copy fail.
