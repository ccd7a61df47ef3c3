# K240: A restart made a superseded server current on its old disks

**Found by** a developer (a model), from a tester's lead. Copies had superseded the 3 replicas of a volume and taken uploads. The copies were killed,
and the originals restarted. All 13 photos of the copies got 404, under HEALTHY.

**Cause.** The supersession was only in memory, so any restart bypassed the checks of [K117](K117-original-replaces-a-paused-copy.md).

**Fix.** The `peers` file records it, in an optional key that earlier releases ignore. The next start continues as superseded, and resumes under the same checks.
`--reclaim-id` skips them, for a copy whose disks are lost.

Marking the files as outdated at the supersession needs no flag, and was rejected without building. A stray copy of a whole cluster would leave no intact journal.

**Cost.** A restarted original returns after about 17 s and needs a leader, where it returned at once. An original that never ran beside its copy is still an old disk.

**Tests.** The scenario `successors-are-down-and-originals-restart` of `wholecluster.TestScenarios`, and `faults.TestRestartedServerStaysSupersededUntilItReclaimsItsID`.

Since [K442](K442-originals-displace-their-copies.md), only `--reclaim-id` ends a supersession, and the peers also refuse an original that never ran beside its copy.
