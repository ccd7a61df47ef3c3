# A listing proves its set of volumes, and a removal is permanent

## The problem

`list` promises every live photo or an error. It guessed its set of volumes in three places, and each guess had a reproduction:

| Guess | Result |
| --- | --- |
| Without a leader, the servers know every server | A volume on servers that joined later was omitted ([K5](bugs/K5-list-omits-a-volume.md)). The guard for it failed after 10 drains ([K25](bugs/K25-list-after-drains.md)) |
| A drain mark in the log is still true | `drain --cancel` after a backup made it false ([K316](bugs/K316-outdated-drain-marks.md)) |
| A volume without an upload mark is empty | b3288a9 stored the mark after its first reply |

Two patches had tried to tell true marks from false ones ([K248](bugs/K248-empty-servers-hide-volumes.md), K316). Neither could, because the disks are the same in both cases.

## The rule

10 members persist a volume before its first upload. So the log has every volume if fewer than 10 known servers are neither *merged* nor *removed*, and if every server is known.

- **Merged.** A leader has adopted the server's inventory under the current incarnation. That is committed for each server.
- **Removed.** A drain has finished, or an empty server has taken the address and no volume needs the old one. The ID never gets a slot again, so a mark of any age is true.
- **Known.** The log, the placements, the servers' address books and those that `master recover` imported name it. After a recovery only the operator can say that these are all: `confirm-servers`.

Only a leader can evaluate that. Without one, `list` prints what it finds and exits with 1.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Commit the proof once, or per server | The earlier code committed one bit per incarnation. A server that returned later with 10 unknown IDs in its address book could not revoke it. Revoking the bit at any unknown ID would fail the listing of a cluster with 20 of 300 servers down | Per server. A late ID adds to the count, and the 10 absent servers need no longer be present at one moment. It costs one entry per server and start of all masters |
| Where removals are stored | Only in the log, as first designed. After a loss of the log, a drained server that still ran got slots again, although its operator might erase it. A restore of the older log then had a false mark. And every past drain had to be repeated | Also in each server's `peers` file. The set only grows, so a union is always right. This is the attempt that K25 had to give up, made sound by the permanence |
| Put the removal into the address book entry | Gossip would spread it. But only a server itself raises its entry's version, and a dead one never does | A separate list. A heartbeat carries only its length, except with the whole inventory |
| How a removed server gets a new ID | A random ID must reach every directory at once, or the next start finds two owners. An ID from the leader would be given again to an old copy of the disks | The identity stores a count, and the ID is derived from it. Copies merge by the highest count, like the fence |
| When it gets it | The first plan waited until the server had no files. In a cluster of 14, its surplus shard may be one that the volume lacks, and it is the only target, so that could wait for good. So could waiting until no placement names the old ID, because a volume keeps its replicas' IDs until its shards are verified. Both are by reading: a hang in the simulation that seemed to confirm the second had another cause | As soon as a drain of the old ID would succeed, apart from surplus files. Its files then are those of any former member |
| A replaced server whose disks return | It could stay drained. But no operator asked for that, and an unmounted disk is enough to cause it | It takes a new ID by itself |
| Register the servers that only address books name | The first inventory after a loss of the log would mark all others as down, and end the wait for them | They stay unregistered. `status` shows them, and `drain` registers one |

A replaced server is removed only while the proof holds, because it may otherwise hold a volume that the log lacks (K248). The same holds for the drain marks of earlier releases.

## Checks on real processes

A cluster of f728bdf with 11 drained servers, 10 of them stopped, had its 3 masters upgraded one at a time. `list` succeeded after each, and the 11 were removed.
It also succeeded after a start of all masters, and after a loss of all logs with `master recover` and `confirm-servers`, without a repeated drain. That run found two faults:

- A server exited after taking its new ID. The simulation restarts an exited node, and had hidden that. `operations.TestDrainIsCanceled` covers it.
- `master recover` counted removed servers as silent, so a cluster that had replaced half of its servers would always have needed `--force`.

## Costs

- In an outage of the masters, `list` waits 10 s for a leader before it prints.
- A script that names a server by its ID must read the ID again after `drain --cancel`.
- The drain marks of an earlier release count as absent if all masters start at once in the upgrade. With 10 or more absent servers, some drains must be repeated.
- An empty, incomplete volume of an earlier release needs `acknowledge`.

## What no rule can detect

Masters start on a backup without `master recover`, and no running server has heard of 10 members of a later volume. Every reachable disk then has the bytes that it had before that volume existed.
`list` had to succeed then, so it succeeds now.
