# K388: requests fail after a SAFE stop while two pairs of racks are cut apart

The reads are **fixed**, and so are the uploads without a stop. `check-stop` now refuses the stop.

**Found by** an independent tester of the fix of K365 (a model), on real processes.

**How it showed.** 14 servers are in racks of 4, 4, 3 and 3, and the links 0-1 and 2-3 are down. `check-stop` of one server of rack 0 prints SAFE, and it is stopped.

- Up to 1 in 100 reads through another server of rack 0 gets 503 after 2 s, also a minute later (5 of 5 runs; up to 9 in 100 on 9004693). None fails through other racks, or before the stop.
- Uploads through the other racks get 503 (67 and 80 of 80). In 3 runs, `status` said UNREADABLE for up to 18 volumes. The inspected ones were writable and mostly empty, and their photos read.

Both cases pass without the cut. No loss or wrong answer was seen.

## Reads

**Cause.** After the stop, a router in rack 0 reaches 9 members. With fewer than 10, a read [stopped asking](../unanswerable-reads.md#unreadable-volumes) once one coordinator had failed it.
That coordinator could be in rack 0 too, while the 6 members in racks 2 and 3 had leases.

**Fix.** The read continues while an untried member responds and has not lacked a lease in the last 4 s. Beside a volume that really has no quorum, all members soon have.

**Rerun.** Of 3,840 reads through rack 0, 23 failed before with rejected packets, and 20 with dropped ones. None failed afterwards, and the slowest took 0.9 s.

**Cost.** In `unreadable-volumes` at 500 reads/s, 4 to 7 reads continued per run, of about 1,800 without a quorum. The cores were saturated and shared. The p99 after the kill was 102 to 420 ms
in 6 runs before, and 81 to 324 ms in 8 runs afterwards. One of those 8 failed 14 reads in a way that was not traced. [K14](K14-nine-members.md) can do that in this workload.

**Limit.** The record of missing leases is per server. Reads of volumes without a quorum can thus make a router stop as early as before.

**Test.** `saturation.TestReadPassesCoordinatorsInItsOwnPartition` failed in 8 of 8 runs before.

## Uploads

Each server is cut from some peers, so the [guarantees](../../docs/guarantees.md#not-promised) let uploads time out. `check-stop` answers only for reads.

**Causes.** The first needs no stop.

1. The replicas are in 3 racks, and any 3 include a cut pair. A new log must merge both others, so no new volume takes an upload. Older volumes do while the router reaches all replicas, and the primary its secondaries.
2. After the stop, the members in rack 0 reach 9 slots, cannot catch up with a new volume, and give no grant. Only the 4 in rack 1 get a lease, which each log needs for its catch-up.
   `status` calls these volumes unreadable, although they have acknowledged no upload.

**What failed.** Each cell is one run of 32 HTTP uploads, 25 s after `seal --all`. Empty volumes from before the cut stayed writable, and may have taken some.

| Program | Failed without the stop | With it |
| --- | --- | --- |
| Unchanged | 15 | 32 |
| Random replicas, up to 2 in a rack | 0 | 13 |
| The same, and a catch-up with 9 slots under a volume's first epoch | 0 | 11 |

The first change leaves some new photos with one copy after the loss of a rack. With the second, the simulation's `old-disks-at-the-previous-epoch` returns a deleted photo. Both were left out.

**Fix of the first cause.** The leader [knows the cut links](../failure-tolerance.md), and chooses replicas that reach each other. That alone left the older volumes
writable for good: `upload-with-cut-racks` still found one with a cut pair after 8 simulated minutes. A cut between replicas now counts like a log that cannot catch up,
so the volume leaves the pool after 10 s and is sealed after 30 s. The second cause remains, and showed in 6 of 8 runs.

**Fix of the second cause.** The verdict was wrong. After the stop, the members of racks 2 and 3 sync only through those of rack 0, which can never catch up again. So no new volume starts,
and a restart of rack 0 would stop the epochs of the old ones. `check-stop` now removes each member that reaches fewer than 10 of the remaining slots, until none is left or all do, and refuses in the first case.
Without cut links that is the earlier rule.

**Not built.** A member could skip the catch-up of a volume that was created after its process started, which the failed experiment could not tell from an old disk. That needs a proof from the leader for each boot,
and replicas that are chosen by their reach. It would only help if such a server fails, where all 13 others are cut from peers and no upload is promised.

**Test.** `wholecluster.TestScenarios/check-stop-with-cut-racks` gets SAFE without the fix.
