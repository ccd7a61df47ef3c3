# K551: a disk that missed the first start after f728bdf could start alone

**Trigger.** Servers have their first start after the upgrade while one disk is unmounted, and take deletes. Later they start with only that disk.
With 10 such members on real processes, 136 of 200 deleted photos were served (1 run). f728bdf answered 503 for all, from the host's copy of `expected`, which is no longer written.

**Cause.** The disk has an identity but no [record](K2-alternating-directories.md). It names no other directory, so its set counted as complete, and the host's record was compared only with directories
that have an ID. The search of `planStart` begins with one directory, and so never reaches a second one with an identity and without a record.

| Option | Verdict |
| --- | --- |
| Refuse whenever the host has a record and no directory has one | A server that is restored as a whole from a backup of f728bdf would need the option, which marks every journal as damaged |
| Refuse only if a configured directory is also missing or empty, or if just one is configured (chosen) | A complete restore starts as before, and counts as an old disk |

**Limits.** Without the host's state, such a disk cannot be told from the only one that its server has had. The same holds for two or more such disks after the others were removed from `--dir`.

**Tests.** `datadir.TestDirectoryThatMissedTheFirstRecordsCannotStartAlone` fails without the fix. `TestRollbackOfAllDirectoriesToBeforeTheirRecordsNeedsNoOption` pins the choice.
