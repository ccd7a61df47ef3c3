# K1010: a repeated restore of a volume printed a time after its lost deletes

**Found by** an independent tester of the backup (a model).

**Trigger.** The first restore failed on a missing segment, and printed no time. The repeat printed one 35 s too late, and 40 photos that were deleted before it were served.

**Cause.** The time advanced as soon as the new members matched the backup. K560 had stored the first time only for `--all`.

**Fix.** A failed restore prints its time too. The volume keeps its time in the checkpoint until a restore succeeds, and that of the restore while it is incomplete. See [the covered time](../covered-time.md).

**Cost.** A later restore of a volume that is still incomplete prints the old time.

**Tests.** `backupsync.TestLaggingVolumeKeepsItsOwnCoveredTimeUnderEveryLeader`, `TestCheckpointKeepsTheTimeOfARestoreUntilTheVolumeIsComplete`, and `wholecluster.TestBackups/recovery-commands`.
