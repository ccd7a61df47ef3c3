# Indexes that stay incomplete with no photo missing

## Problem

The [release audit](release-audit.md) left six volumes `incomplete` after a total power loss with 2 wiped or rolled-back disks. That is within
the tolerance, and the store should heal without an operator. After a power loss no log is caught up, so a complete index needs a listing of all three.

## Rolled-back replicas: fixed

The seal replaces a member that is down. If that replica then returned on a disk older than the volume, it had no journal and no slot, so it
ignored the placement and never created a log. It was live, so the leader stopped waiting for it and dropped the other logs.

A listed replica now persists the placement and creates an empty log, as a member does. The leader waits up to 10 s for that log, and encodes again.
The rule for a complete union is unchanged. `power-loss-with-two-old-disks` and `TestReplicasOnDisksOlderThanTheVolumeCompleteItsIndex` fail without the change.

## Wiped replicas: not changed

A wiped server has a new ID, so nobody answers for the old one. If the leader knew that those logs were destroyed, the union of the others would be
complete within the tolerance. It cannot know that. These two histories give it the same reports:

| Replica | History 1 | History 2 |
| --- | --- | --- |
| A | Restarted | Rolled back |
| B | Wiped | Wiped |
| C | Wiped | Down with an intact disk. An empty server has got its address |

Both have 2 lost replicas. In the second, only C has the last uploads, and a complete index answers them with 404.

| Option | Decision |
| --- | --- |
| Count a replica as an empty log once a new server has its address | False 404s in history 2. `reused-replica-address` builds such a state, with B rolled back |
| Count it as empty after a timeout | The same, without any new server. Downtime has no limit |
| Store the needle count in the journals in the background | It misses the last uploads before a power loss, which are the ones in doubt |
| Store it before each acknowledgement | Sound, but adds syncs on further servers to every upload. Not built |
| Keep the server ID outside the data directories too | A reinstalled machine loses it, and a cloned one duplicates it |

So only an operator can state that a disk is gone. The cost is small: such a volume has 14 shards and serves every photo that it has.
Only an ID that its index lacks gets 503 instead of 404. A replica that returns late [still completes the index](bugs/K24-incomplete-after-wipes.md).

## Empty indexes: not changed

The audit's final run left one empty volume `incomplete`. Its disks were not examined. An empty index does not show that no photo is missing:

| Journals | Why the index cannot be completed |
| --- | --- |
| No upload mark | The mark is stored after the first acknowledgement, so a power loss can precede it. History 2 then leaves the first photos only on C. Such a volume already counts as healthy, and keeps its 503 |
| An upload mark | The volume took an upload, and no journal says how many. "Every photo was deleted" and "the photos are on C" give the same reports |
