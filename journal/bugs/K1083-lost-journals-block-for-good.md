# K1083: after the loss of 9 journals, no command served the intact shards

**Found by** independent testers of the core and of the backup (models).

**Trigger.** 9 of 14 servers restarted with an empty log directory. All shards and the backup were intact, and every recovery command failed.

**Cause.** A recovery forced no epoch while all members were live, and a damaged journal catches up only beside 6 intact ones.

**Fix.** It forces an epoch if the live members cannot catch up, also after a rollback. Under that epoch, the leader orders each such journal to catch up, and the merge supplies the tombstones. Without a backup, `salvage --accept-lost-deletes` states the loss.
I first let any journal catch up under a forced epoch. Disks that are rolled back into an old forced epoch would then have passed their rollback check, so only the leader's order allows it.

**Cost.** None.

**Tests.** `wholecluster.TestScenarios/salvage-without-journals` and `TestBackups/recovery-commands`.
