# Rules of dropping files

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## The leader proposes

The leader orders a drop only when all of these hold:

- 10 slots have reported a full sync under the current epoch, and that epoch is of the current incarnation.
- The leader has confirmed its leadership since it read the report that lists the file.
- A surplus shard: the slot's member is live and has verified its own copy since it started.
- A shard of another generation: the volume is readable without it, and the generation is not retained.
- A log: steps 4 and 5 of the seal are done. On an `unreachable` server: step 5 is done, and the index is complete.
- A log that cannot be opened or has lost frames: step 5 is done, and the index is complete or `bellstore acknowledge --drop-files` is running.
- A journal: the server is no longer a member and keeps no other file of the volume.

These rules preserve the full redundancy. One request carries the orders of many volumes.

## The server verifies

The server sends one request to each member of those volumes. A member is a *witness* if its journal holds exactly
the order's placement and, for a sealed volume, it has the intact shard of its slot and generation. Every drop needs
witnesses in 10 slots, and the evidence for the file:

| File | Evidence |
| --- | --- |
| A shard of the current generation | The witness of its slot has another copy, and has verified it since it started |
| A shard of another generation | The witnesses' shards do not retain it, and each needle of its index is indexed or deleted. Before the seal, the replicas' logs stand for the index |
| The same, with further needles | The index is complete, so they were never acknowledged, and it shares a needle with the file, so both are of one volume |
| A log | Each needle that it holds now is indexed or deleted. If the index is complete, it may also have needles that are corrupt or unreadable, which were never acknowledged |
| A log or an index that cannot be read | The index is complete |
| A journal | Each witness has its tombstones, which the server sends if necessary. The server keeps no other file of the volume |

The server then checks that its journal has no other placement, and that the log has not grown. While it erases, it gives no
evidence under a later placement. So two servers never rely on each other's copy.

Needles and tombstones travel in pages. A server verifies one order per volume at a time, and holds about 2 million needles for all of them.
A verification continues after the leader's call has timed out.

During `bellstore acknowledge --drop-files`, an order may also release the needles of a log that fail verification. If the index is
incomplete, it also releases unreadable logs, and generations that are not retained and have fewer than 10 intact shards. A wrong
order of that kind can erase the remains of photos that already read as unavailable.

The leader counts those shards on every running server. If a member holds one with photos that the index lacks, the volume is first encoded again
with each photo that the generation can supply. That needs 14 live members.

The loss counts as acknowledged only once those files are dropped. After a failure the volume is still `incomplete` for `status`, `list` and `check-stop`.

An I/O error proves no damage. The command fails while one keeps it from reading an omitted photo in a shard or a log. Repair the disk and restart
its server, or remove the file while the server is stopped.

The leader reads omitted photos from the logs again every 5 minutes, after a scrub, and before `--drop-files`. It encodes the volume again if one has become readable.

A shard of another generation can also be dropped if the same server has a later verified copy of it.

### Missing evidence

No command gives up photos while a running server may have a file of their volume that it cannot serve:

| Condition | Remedy | If the files are lost for good |
| --- | --- | --- |
| Any running server has a data directory out of service. The leader cannot know what that holds | Repair the disk, and restart the server | Replace the disk, or run `bellstore disk drain` on it |
| An `unreachable` or `isolated` server reports a shard or a log | Repair the network | Stop the server |

These commands then fail, name the directory or server, and change nothing:

- `acknowledge --drop-files`, if shards are kept for the omitted photos.
- `retire --discard-unsalvaged`.

The files of a server that is down count as lost. One whose start hangs, or fails for lack of a directory, is down too, but reports that to the leader if it can reach one.
Its directory then counts as out of service for 15 s. On a read-only disk the server repeats its start every 3 s. After any other failure it exits, and its supervisor must repeat the start, as the systemd unit does.
Repair such a disk, or copy it to a working one and start the server there, before you give photos up. To give its files up, stop the server and wait 15 s.

### Shards that stay

A shard with photos that the index lacks stays, and `wait_reason` in `status --json` names its server. Other work on the volume continues,
but a drain of that server fails.

| Cause | Remedy |
| --- | --- |
| A server has returned after `acknowledge --drop-files`, or an encode was abandoned before the logs were lost, and the seal could not decode all of it | Repeat `bellstore acknowledge --drop-files`, which recovers what it can and gives up the rest. It fails for 10 intact shards of which no member holds one |
| The shard of an abandoned encode lists an upload that was never acknowledged, and its other photos were compacted away while its server was down | Its server cannot tell it from the next case. Remove the file in the same way |
| Masters that lost their log have created a volume with the ID of an unreported one | The older volume cannot be read. The server logs the path of each shard, to copy or remove while it is stopped |

## Draining a stopped server

A drain that succeeds allows the operator to erase the disks. So it fails for a server that is not live, or has a directory out of service, in the cases below.
Its slots are still replaced. It stays in `status`, also after an empty server has taken its address.

| Volume | Servers | To give up the server |
| --- | --- | --- |
| It may lack photos, or has no complete log | Its present and former replicas | `bellstore acknowledge VOLUME`, then `drain` |
| It is sealed, and may lack photos | Any that may hold a shard of any generation | The same |
| It is sealing, and has no complete log | The same | The same |
| It is sealed, and has fewer than 10 intact shards | The same | Wait for its recovery, or salvage it. Then `drain` |

A server may hold a shard if its last report had any file of the volume, if a directory is out of service, or if it has not reported to the current leader.
Start it with all of its disks if you can: the volume then takes what it needs.

## Retired volumes

A retired volume has no members. `bellstore retire --discard-unsalvaged` stores a *discard record* on each live server, without a master in between, and a server erases files only under such a record.
For a sealed volume, a server that returns later learns of it from a peer. For an unsealed one it keeps its files, and `status` shows the volume until the command is repeated, or a salvage puts it back in service.

A record counts only under the fence that it was made for: masters that recover without learning of a fence can put its volume back in service.

An upload that is acknowledged after the fence would be unreadable. So the retirement of an unsealed volume waits until one of its replicas has no
upload permit. It fails if its quorum returns meanwhile, and any other server that returns meanwhile keeps its files.

## Other removals

These need no order, because they remove nothing that the server does not keep:

| Removal | Condition |
| --- | --- |
| A `.tmp` file, an aborted transfer, a log whose creation failed | It was never installed or reported |
| The second log or journal of a volume on one server | Its contents are durable in the first |
| The old file of a rewritten journal | The new one holds the same tombstones |

A repair writes a new file beside the corrupt one, which is then dropped as a surplus shard.
The decisions are in `internal/rules/dropcheck`, and their execution is in `internal/server/filedrop`.
