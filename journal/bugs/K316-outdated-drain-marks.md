# K316: Drain marks in a backup let the masters confirm a list that lacked a volume

**Found by** reading the code (a model), and reproduced in the scheduler's tests by a developer (a model). Servers were drained in the backup, and had returned to service and got a volume since.
They were down during the restore. The leader did not count them as absent, so it confirmed that it knew every volume, and `list` would omit that one.

**Cause.** The leader trusted the drain and replacement marks of a log that it knew might be old.

**First fix.** Once a server shows a placement that the log lacks, every drained or replaced server counts as absent again, until it is drained again or the volumes are confirmed.

**Its cost.** After a restore from a backup, a cluster with 10 or more such servers fails `list` until all but 9 are drained again. The error names them.

**What it left open.** If no running server holds a placement that the backup lacks, the marks are trusted. The masters and the running servers then have the same disks as after a plain restart of the masters
with servers that are drained for good. `list` must succeed there, or every restart would need each past drain again. So no rule can tell the two apart. The volume is listed again once one of its members returns.

**Fix.** That proof assumed that a drained ID can return to service. It [no longer can](../provable-listing.md): `drain --cancel` gives the server a new ID, which the address books name and the backup does not have as removed.
The first fix is deleted. An address book that arrives after the confirmation now counts too.

**Tests.** `scheduler.TestServersThatReturnedToServiceAfterABackupDoNotCountAsRemoved`, `TestDrainMarksBecomeRemovalsOnlyWhileEveryVolumeIsKnown` and `TestLateAddressBookWithUnknownServersEndsTheConfirmation`.
