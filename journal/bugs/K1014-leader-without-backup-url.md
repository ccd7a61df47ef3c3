# K1014: a leader without `--backup-url` stopped the backup silently

**Found by** an independent tester of the backup (a model).

**Trigger.** One of 3 masters restarted without the variable, and later led. The backup got none of 50 uploads, and no status line, metric or alert showed it.

**Cause.** The status came from the coordinator, which such a leader does not run.

**Fix.** The masters' state records the backup, so the leader reports it as failing, with an unknown age. Both alerts fire, and the S3 collector waits. `backup --stop` ends a backup on purpose.

**Cost.** A cluster that has ended its backup needs that command once. The backup still waits for a leader with the URL. Masters that have lost both their log and the URL know of no backup.

**Tests.** `wholecluster.TestScenarios/leader-without-a-backup-url`.
