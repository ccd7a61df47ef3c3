# K117: Superseded servers replaced their paused copies, and denied the copies' photos

**Found by** an independent tester of the [fix of K28](K28-superseded-by-a-stopped-copy.md) (a model). The copies of a volume's 3 replicas were paused for 25 s.
The originals resumed on their old disks, and every photo uploaded since the copy got 404, under HEALTHY.

**Cause.** The new boot took the successor's disks out of service although they held the only logs, and forgot that its own files were outdated.

**Fix.** The server resumes only if the leader's `check-stop` proves every volume readable without it, and none may lack photos that it could hold ([K250](K250-unrelated-volume-keeps-a-server-superseded.md)). Probes follow that check.
The server then raises the expected revisions of its logs and journals, so they count as damaged until they have caught up, also after a restart.
Those marks alone were rejected without building: the pause would still have ended in a lasting 503. They cover a fault between the check and the catch-up,
for the volumes that the old disk knows. For a later volume, the server counts as one empty disk in that interval.

**Cost.** A superseded server stays out while no master leads, or while any volume is unreadable, or one that may need its disks is incomplete. It runs one `check-stop` per 15 s meanwhile.

**Tests.** The scenarios `successors-with-uploads-are-isolated`, `successors-with-deletes-are-isolated` and `successor-stops-and-peers-roll-back` of
`wholecluster.TestScenarios` fail without the fix. `server.TestOutdatedJournalIsDamagedUntilItsCatchUp` covers the marks of journals.

The tester's script now passes: 503 during the pause, then 200.

The automatic reclaim was deleted with [K442](K442-originals-displace-their-copies.md). `--reclaim-id` now sets the marks.
