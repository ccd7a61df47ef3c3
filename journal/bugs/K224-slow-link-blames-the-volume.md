# K224: a coordinator on a slow or lossy link failed a delete that others could serve

**Found by** an independent tester of request histories (a model): 1 of 3,211 deletes got 503 beside 4 servers whose links dropped large packets.
A rerun of that checker failed 1 of 1,172 beside 4 links of 2 Mbit/s.

**Cause.** A member that answered polls and no round counted as a failing disk. If 5 rounds got through and 5 did not, the coordinator blamed the volume, and the caller tried no other.

**Fix.** Only an error reply shows a failing disk. After a call has timed out, the next asks the member to refuse within 1.5 s if its write still stalls. The write continues.
The checker then failed none of 4,292 deletes beside those two faults.

**Cost.** One optional field. Beside hung disks on servers of earlier versions, a delete without a quorum takes 25 s to fail.

**Not changed.** Such a coordinator still adds 5 s to a delete. A second coordinator after 2.5 s was built and left out: it doubles the load of a busy
cluster, which `router.TestDeleteWaitsForASlowCoordinator` forbids.

**Test.** `journalsync.TestCoordinatorTellsHungDisksFromLinksThatPassOnlyPolls`.
