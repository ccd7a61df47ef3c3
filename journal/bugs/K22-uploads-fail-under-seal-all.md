# K22: uploads failed when all writable volumes were new, beside a slow disk

**Found by** the project's [release audit](../release-audit.md): 92 failed uploads and 5 slow reads while `seal --all` ran twice a second on a slow machine. Its logs were not kept,
and continuous seals alone did not reproduce it. Frozen disks did: after a seal of all volumes beside 4 of them, 24 of 24 uploads got 503.

**Cause.** After such a seal there is no older volume, and a new one waited for slow disks in two ways.

1. It took no upload for up to a minute while a member that answers polls had not caught up, which needed the creation of its journal.
   That wait protects reads: [no wait and a shorter one both failed them](../deletes.md#members-that-are-still-joining).
2. Every new volume can have a slow server among its replicas, and has one if those fill one of 3 racks. The leader replaced such volumes after 10 s, with the same choice of racks. An upload retries for 8 s.

**Fix.** The wait stays, but no longer includes a disk. A member catches up and gives grants while it creates the journal of a first epoch (`Member.ObserveCreation`).
A crash then loses only the placement, which leaves the state of a member that was down at the creation. Its reports, reads and confirmations still need the file,
so 10 members have persisted the volume before the upload mark, and so before the first acknowledgement.
A fence that the member has yet to persist, as after a restart of the masters, does not delay a volume that was created under it.

2 s after a volume's creation, the leader notes the members that lack their files if a log is among them. It avoids those as replicas, and creates a further volume if all others wait.

| Real processes, 4 of 16 disks frozen | Before | After |
| --- | --- | --- |
| Failed uploads after the seals, of 24 | 24 | 0, within 0.1 s |
| The same, with the 4 as one of 3 racks | 24 | 0, within 2.0 s |
| With a restart of the master before the seals | 24, without the exception for fences | 0, within 0.2 s |
| Failed reads of the new photos after 4 other members were killed | No photo | 0 |

**Cost.** A volume that avoids a slow rack may have two replicas in another one, as beside a dead rack. With 5 or more slow members, a first upload now waits up to 5 s for its mark, where it was refused at once.
A member of an earlier release still waits for its disk, and so does one that joins an empty volume under a later epoch.

**Tests.** `faults.TestUploadAfterASealOfAllVolumesBesideSlowDisks`, `faults.TestUploadAfterASealOfAllVolumesBesideSlowReplicas`,
`lease.TestPendingFenceDelaysNoVolumeThatItsLeaderHasCreated` and `journalsync.TestMembersThatAreCreatingTheirJournalsGiveGrantsAndConfirmNothing`.
