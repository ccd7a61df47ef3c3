# When the S3 gateway may delete an overwritten photo

The index and the store are backed up separately, and the manual recovers the index to the store's covered time. The backup also has later tombstones, so deleting a replaced photo at once
lost both versions ([K1022](bugs/K1022-restore-loses-overwritten-keys.md)). A mirror at the peer site has the same shape: deletes are synchronous, and uploads are not.

| Option | Verdict |
| --- | --- |
| A fixed delay | One stuck volume stops the covered time for any length of time, and a cluster without a backup would keep bytes for nothing |
| Restore no tombstone after the covered time | Returns deleted photos, which the main job forbids |
| A column in `garbage` | Gateways of 8072b2b would ignore it during an upgrade, and every claim would skip the waiting rows |
| A table `replaced`, which feeds the queue (chosen) | Earlier gateways never see it, so the schema keeps version 1, and they can still restart |

`GetCoverage` gives a caller with the `write` scope the age of the time that both the backup and the peer site cover. It fails while either is unknown, and the gateway then retains.

**Clocks.** The gateway reads the database's clock before the call, and subtracts the age, so a difference between the clocks cannot release a photo early. It also takes the backup's own time, in whole seconds as `restore` prints it,
if that is earlier: PostgreSQL compares the printed time with its own clock. If that clock is behind, the recovery goes past the covered time, and names photos that the backup may lack. No retention helps there, so the manual states it.

**The time of an overwrite** is that of its commit, which the transaction cannot know. A margin of the transaction's timeout would make a timeout matter for safety. So the row has no time, and the collector stamps it once it is visible.

**The index's archive** is a third bound, because a recovery cannot pass its end: see [K1360](bugs/K1360-archive-ends-before-covered-time.md), and [K1450](bugs/K1450-failover-leaves-a-gap-in-the-archive.md) for failovers.

**A delete** stays immediate, and also releases the retained versions of its key, because whoever deletes a key means all its bytes. So a key that was deleted after the covered time lacks its photo after a restore,
and `check` lists it. That includes the source of a move, whose target the recovered index does not have yet.

**Cost.** An overwritten photo needs a leading master to be deleted, even without a backup. Its row is inserted, stamped and moved before the two steps of the queue, all but the first in batches of 1,000.
A snapshot of the index gains nothing beyond the covered time: the store's backup goes on, and has the tombstones of later overwrites.
