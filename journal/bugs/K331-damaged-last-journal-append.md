# K331: after a power loss, a damaged last tombstone looked like an interrupted append

**Found by** reading the code (a model), and reproduced on real processes. All 14 XFS file systems were shut down just after a delete, and each journal lost its last byte.
The deleted photo got 200, under HEALTHY. That is beyond the tolerance, but other damage to journals gives 503 there.

**Cause.** The synced size is written after the sync of an append, and became durable only with the next append or the kernel's writeback. It is [K3](K3-damaged-frame-taken-for-torn.md) in a journal.

**Fix.** An append of tombstones is followed by a second sync. A member confirms a delete after it, or after 500 ms, as it does for the list of expected files.
Reads see the tombstone after the first sync. One sync cannot suffice: whatever it covers, a power loss during it can leave the same bytes as the damage.

**Limit.** A member whose second sync fails or takes over 500 ms has confirmed without it. If it then loses power and that append before the sync ends, it counts as an old disk.

**Cost.** Two syncs per batch of deletes instead of one. Medians of 40 deletes by 4 callers, in one run on 3 loaded cores, with a delay added to every sync of all 14 servers.
No delete and no concurrent read failed.

| Delay | Before | After |
| --- | --- | --- |
| None | 30 ms | 62 ms |
| 100 ms | 160 ms | 301 ms |
| 400 ms | 484 ms | 894 ms |
| 1 s | 1.1 s | 1.6 s |

Where 5 or more of a volume's journals were on disks with 14 writes/s, an independent tester (a model) saw 83 of 150 deletes fail, against 58 before.
With 1.4 to 1.6 s added to every sync of all 14 servers, and 3 deletes per second on one volume, another saw 33 of 100 fail, against none.

**Tests.** `tombstone.TestDamageToTheLastAppendIsDetectedAfterAnImmediatePowerLoss` failed before, and `TestHungSyncOfTheSizeDelaysOnlyOneRecord` bounds the wait.
On real processes, the photo gets 503, and `status` lists the volume as unreadable.
