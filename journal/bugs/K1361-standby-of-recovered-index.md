# K1361: each standby of a recovered index promoted itself

**Found by** an independent tester of the first fixes (a model). After the manual's recovery, a new standby became a second primary at the first commit. The gateway later moved to it, and 20 of 20 keys gave 404.

**Cause.** Our new commands left the recovery target in `postgresql.auto.conf`, which `pg_basebackup` copies.

**Fix.** The manual passes the settings on the command line, at first in single-user mode, which [filled the disk](K1451-recovery-keeps-every-segment.md). A later `ALTER SYSTEM RESET` would be a step that can be forgotten.

**Cost.** None.

**Test.** `TestBackup/PostgreSQL_archive` requires that no file has a recovery setting.
