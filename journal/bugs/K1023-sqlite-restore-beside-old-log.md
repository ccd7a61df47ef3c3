# K1023: a SQLite index that was restored beside its old log served other keys' bytes

**Found by** an independent tester of the clients (a model), who copied a backup over the index of a killed gateway. Of 2,000 keys, 26 to 1,138 gave 404, and up to 16 gave another key's photo.

**Cause.** Nothing ties a write-ahead log to its file, so SQLite applied the pages of the old log to the backup. The gateway checked neither the file nor the key of a row, and the manual gave no restore command.

**Fix.** Each commit writes a random stamp and the previous one to page 1, in `user_version` and `application_id`. Before SQLite opens the file, the gateway reads the log, and requires a committed page 1 that has or follows the file's stamp. [A counter did not suffice](K1363-second-sqlite-restore.md).
The output of `VACUUM INTO` has the same stamp and other pages, and is told by its higher schema cookie. Each start also runs `integrity_check`, and a lookup compares the key of its row.

| Option | Verdict |
| --- | --- |
| `integrity_check` alone | Rows that were overwritten in place mix into a valid tree. Closing the database also writes the wrong log into what may be the only backup |
| `confirm-restore` refuses, or deletes, any log | After a crash and a restore of only the store, the log has acknowledged writes |
| A rollback journal | A hot journal has the same problem, and readers would wait for writers |
| Read the stamp through SQLite with `immutable=1` | By our reading of its pager, it takes a file whose checkpoint was interrupted for corrupt |

The parser verifies the log's checksums. A kill between the two writes of a frame leaves a new header over an old page, which must not refuse a start.

**Limits.** The log of an 8072b2b gateway has no stamps, so only the other two checks apply. A page-identical copy from within the log's own span is accepted, and the log then brings it to the newest state.

**Cost.** One more page in each commit: 3.9 to 4.2 ms for a put. 0.5 to 0.7 s per start with a million keys in the page cache.

**Tests.** `TestSQLiteRefusesTheLogOfAnotherFile`, `TestSQLiteAcceptsItsOwnLogAfterACrash`, `TestSQLiteRefusesADamagedFile`, `TestLookupNeverReturnsTheRowOfAnotherName` and `TestBackup/SQLite_snapshot`.
