# K3: after a power loss, a damaged last upload looked like a torn write

**Found by** the project's own checks. If power failed within a second of an upload and all 3 copies were damaged, the photo got 404, and `status` was healthy.

**Cause.** The checkpoint that shows a frame to be synced became durable up to a second after the acknowledgement.

**Fix.** On every replica, an append is committed only by a sync that follows the write of its checkpoint. That sync also carries the next batch of frames.
A failed write of the checkpoint now fails the append. The whole-cluster simulation no longer excuses this case.

**Cost.** An upload waits for two syncs instead of one. Appends of 100 KB to one log on a shared virtual disk, as medians of 3 runs:

| Writers | Before | After |
| --- | --- | --- |
| 1 | 282 µs per append | 335 µs |
| 16 | 118 µs | 136 µs |

**Test.** `needlelog.TestDamagedLastFrameIsNotTakenForTornAfterAnImmediatePowerLoss`. On real processes, the original case now gives 503, and `status` is degraded.
