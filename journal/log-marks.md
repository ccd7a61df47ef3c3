# Marks on lost and damaged logs

## Problem

Three tests gave 404 for acknowledged photos. One log could not be opened while two replicas were on old disks, and the
recovery then removed it. A start erased a damaged last frame as torn. A start skipped a damaged frame header without a trace.
All are beyond the tolerance, but in each a server had seen the loss and then forgotten it. The only evidence that was kept, the
[upload mark](disk-faults.md#three-lost-logs-gave-404), showed nothing once any log had a needle.

## When a mark clears

These two histories give the same listings:

| Replica | History 1 | History 2 |
| --- | --- | --- |
| A | Log lost | Log lost |
| B and C | Restarted | On old disks |

| Option | Decision |
| --- | --- |
| Two unmarked peers are enough | Heals history 1, and gives 404 in history 2, which is the first test |
| The journals hold the needle count | It lags by the last uploads, which are the ones in doubt ([incomplete-indexes.md](incomplete-indexes.md)) |
| Only a caught-up peer is enough (chosen) | History 1 ends as `incomplete`. Its photos are readable, and an ID that it lacks gets 503 |

The cost is an `acknowledge` after a lost log and a restart of all three replicas. Two kinds of exact evidence spare that in the common cases.
The log keeps a digest of its needles, so it knows when it has copied back exactly what it lost. And it has a revision, so a
directory that is mounted again, or a file whose permissions are corrected, ends the mark of the log that stood in for it.
The digest does not return to zero if the peers first supply an unacknowledged needle; the mark then stays, which is safe.

Wrong guess: that every empty log of a volume with an upload mark could count as marked, which would leave one rule. A disk that is older
than the volume would then be treated worse than any other old disk, and `power-loss-with-two-old-disks`, which is within the tolerance, could not heal.
So the upload mark stays, for three such disks only.

## Torn or damaged

A frame proved only its predecessors to be synced, so the last frames had no proof.

| Option | Decision |
| --- | --- |
| Every invalid frame marks the log | Each power loss under load would need an operator |
| A commit record at the end of the file | A truncation removes it too |
| Sync a checkpoint before the acknowledgement | Exact, but doubles the syncs of an upload |
| Write a checkpoint after each sync, and leave it to the next (chosen) | One more dirty page per sync. Its cost was not measured |

A power loss can therefore hide damage to the frames of the last sync. The photo is then denied only if all three copies are hit.
Counting gaps in the file was not an option: direct writes and erased frames leave gaps in intact logs. A digest needs no record of them.
The checkpoint lies in bytes that were zero, so the format keeps its version.

## Files that cannot be read

A recovery used to remove an unreadable log once its replacement had caught up. Now only the leader's drop order does, after the seal.
The file marks the log at each start, so the replica asks for that seal at once. A log with lost frames is kept the same way,
because the comparison with the index covers only the needles that it can still list.

A damaged last frame now stays listed, so its logs are kept and `seal` used to fail after 30 s. It now succeeds once the other photos are on 14 shards, as
it does beside an unreadable log, and `status` names what is left.

## A log that is replaced under a running server

The scrub read only the open file, and checked that its path existed. It now compares the checkpoint under the path with the one in memory.
If they differ it asks for a seal, and writes the current checkpoint into the other file, so a restart before the seal finds a marked log and not an old one.

## A delete with a wrong checksum

A tombstone held the key and the cookie. An incomplete volume accepts the delete of an ID that no index lists, so a wrong checksum erased the real photo when its log returned.

| Option | Decision |
| --- | --- |
| Refuse such deletes | A photo in a kept or absent file could not be deleted |
| Store a cancellation | It ignores the key and 4 bits of the checksum |
| A longer record for all tombstones | A new format, for a rare case |
| A record with a 64-bit hash of the whole ID (chosen) | It fits the existing record, and costs a read one more lookup in memory |

Cancellations have no such hole. No photo ID can name their keys, so a delete cannot store one. The uploader sends one only for a
cookie that it drew for a single transmission and has abandoned, so it can match no acknowledged photo, whatever its checksum.
