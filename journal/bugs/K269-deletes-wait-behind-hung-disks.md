# K269: Deletes with a quorum timed out behind volumes on hung disks

**Found by** an independent tester of deletes (a model). 11 of 14 servers each had one of two disks frozen, and a batch covered about 460 volumes without a quorum.
About half of the deletes in the other volumes got 503 after 30 s. Before the batch, none failed.

**Cause.** A coordinator recorded stalls per server, and since [K267](K267-stall-of-one-disk-fails-other-deletes.md) a server with a working directory has none. So the batches waited in order, and 4 left the window per second.

**Fix.** A member whose write stalls lists the journals of that directory. The coordinator counts it as stalled for those volumes, until it confirms one of them or has sent no such list for 4 s.
The rules of [K147](K147-deletes-queue-behind-lost-quorums.md) then apply: a batch without a quorum takes no room from others, and fails within 5 s. It also shares no call to that member.

| Real processes, the same frozen disks | Before | After |
| --- | --- | --- |
| Volumes without a quorum | 212 | 236 |
| Their batch failed after | 19.1 s | 5.0 s |
| 60 other deletes, median and maximum | 14.4 s, 17.8 s | 2.9 s, 5.8 s |

**Cost.** One optional field, with 5 bytes for each journal of the directory. The first list arrives after about 3.5 s, so deletes wait that long once. Members of earlier releases send none.

**Tests.** `lease.TestVolumesOnHungDisksOfWorkingServersDoNotDelayOtherDeletes` and `journalsync.TestDeleteInAnotherDirectoryPassesThoseOfAHungOne`.
