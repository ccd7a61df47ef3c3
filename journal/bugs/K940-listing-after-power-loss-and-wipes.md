# K940: Listings failed after a total power loss with wiped disks

**Found by** the history checker, in nearly every round of `total-power-loss-wipes`: all nodes lose power, and the masters and up to 4 servers start on empty disks.
Listings failed for up to 21 s after the fault with "no member has a complete index or a caught-up log". No answer was wrong.

**Wrong guess: that a timer of the store ends the failures.** The checker stands in for an operator, and runs `acknowledge` on each incomplete volume 20 s after a fault.
Without that the listings fail for good. It is the limit of [K24](K24-incomplete-after-wipes.md).

The whole-cluster simulation listed every volume continuously, and acknowledged after 45 s:

| Wiped servers | First successful listing |
| --- | --- |
| 4 members without a log | Within 1.3 s |
| Any, of a volume without an upload | Within 0.5 s |
| 1 or 2 replicas | The first one after `acknowledge`, in 0.03 s |

On real processes, after the fix below, 4 rounds left 18 volumes incomplete. All 157 listings that failed with that message began before their volume's `acknowledge`.

## The wait for an operator is needed

After the power loss no log is caught up, and one is absent. These histories are both within the tolerance, and every running node has the same bytes in them:

| Replica | History 1 | History 2 |
| --- | --- | --- |
| A and B | Restarted | Restored from snapshots of their last boot |
| C | Wiped | Its disks are intact, and an empty server has its address |

In history 2 only C has the last uploads, and a listing from A and B would omit them. The detection of rollbacks does not help, because it needs a missed start or a current directory.
Only a further synced write in each upload could tell them apart ([options](../incomplete-indexes.md#wiped-replicas-not-changed)). The guarantees now state the wait under "Not promised".

## The wait before it was not

**Cause.** An empty server marks the earlier IDs at its address as replaced, which skips the repair delay. The leader searched only its registered servers for those.
After a loss of the masters' log, a wiped ID is never registered, so it counted as merely down. That broke the promise that a wiped server is repaired without the delay.

**Fix.** The leader first registers the IDs that the address books have at that address. They stay unmerged, so they still count against the [proof of the volume set](../provable-listing.md).

| Time from the masters' start, with the default repair delay | Before | After |
| --- | --- | --- |
| Until `status` shows a volume with a wiped replica as `incomplete` | 304 s | Under 10 s |
| Until a volume with 4 other wiped members is healthy | 309 s | Under 10 s |

The seal, which `acknowledge` needs, had waited 30 s. An empty server whose first heartbeat precedes every address book that names its predecessor still waits for the delay.

**Not changed.** A listing retries each incomplete volume for 10 s before it fails. It could stop once the leader reports `incomplete`.
But that status lags an `acknowledge` and the return of a replica, so listings that succeed now would fail.

**Tests.** The whole-cluster scenarios `power-loss-with-a-wiped-replica-and-masters` and `power-loss-with-wiped-members-and-masters` failed before.
`power-loss-with-a-wiped-replica` pins the wait for the operator.
