# K248: Empty servers on old addresses made restored masters omit a volume

**Found by** a developer (a model), from a tester's lead. The masters were restored from a backup that lacked a volume. Its 14 members were absent,
and empty servers had the addresses of 5. `list` succeeded without that volume.

**Cause.** Replaced servers did not count as absent for the confirmation of [K5](K5-list-omits-a-volume.md), although their disks may hold what the log has lost.

**Fix.** A replaced server counts until a leader has known all volumes after its replacement. That state was an optional key, which the [permanent removal](../provable-listing.md) has replaced.

**Cost.** If 10 servers are absent or newly replaced after a start of all masters, `list` fails until enough of them return or are drained.

**Test.** `bulk.TestListAfterARestoreOfTheMastersOmitsNoVolumeOfReplacedServers`, on real processes.
