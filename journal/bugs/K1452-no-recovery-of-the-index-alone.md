# K1452: the manual could not recover the index alone

**Found by** an independent tester of the second fixes (a model), who lost only the database, and so had no covered time. Either command exited with 0, and 50 of 50 archived keys gave 404.

**Cause.** `date -d ""` is midnight. The second command relied on the `recovery.signal` of the first, and without it PostgreSQL ignores the archive.

**Fix.** Each command is complete, and refuses an unset variable and an empty archive. The manual says which one applies.

**Cost.** None.

**Test.** `TestRecoveryOfTheIndexAlone`.
