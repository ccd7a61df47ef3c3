# K172: `check-stop` printed UNSAFE for a healthy cluster with many volumes, and delayed reads

**Found by** an independent tester of the fixes (a model), in one run. The fix of K37 caused it.

**Cause.** Each server started one sync per volume, all at once. Their queries filled the polls that reads wait for, and the syncs missed the limit of 3 s.

**Fix.** The check notes the number of the next poll, and accepts every grant to that poll or a later one, as a read does. A peer with equal journals grants
all shared volumes in one reply. Only the volumes that still lack a quorum of such grants are synced, 32 at a time. One that lacks it at the deadline does not count.

**Measured** on 16 server processes with 1,508 volumes, which is about 1,320 per server, and 6 calls per row:

| Cores | Program | UNSAFE | Duration of a call | Slowest read, with and without the calls |
| --- | --- | --- | --- | --- |
| 1 | Before | 6 | 3.6 to 4.0 s | 2,254 ms; 47 ms |
| 1 | After | 0 | 1.3 to 1.5 s | 280 ms; 65 ms |
| 3 | Before | 0 | 1.7 to 1.8 s | 690 ms; 12 ms |
| 3 | After | 0 | 1.1 s | 96 ms; 10 ms |

Up to 5 deletes per second changed no verdict.

**Tests.** `journalsync.TestLeaseCheckSharesItsSyncsBetweenVolumes` fails without the shared grants. `TestLeaseCheckListsOnlyTheVolumeThatCannotStoreATombstone` shows that the check is as strict as before.
