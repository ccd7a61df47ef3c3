# Lost directories and unmounted disks

## Problem

A server that found no journal for a volume created an intact, empty one, unless it had a shard or a log of that volume.
With 11 of 12 directories unmounted on every server, those journals formed quorums and returned deleted photos
(`TestSafetyMissingMountsGiveNoWrongAnswer`). A server whose only disk was unmounted became a new server, and stored replicas
under the mount point.

## Telling a lost journal from a new one

| Option | Verdict |
| --- | --- |
| A flag for "this server has lost a directory" | It also marks every later volume. With the flag on 9 members, a new volume never has 6 intact journals. It misses a removed file |
| That flag with a time, compared with the volume's creation | It needs a clock or a master that no rollback affects |
| Only the masters' order creates an intact journal | A leader that fails after a few orders leaves a volume that never catches up |
| Mark every journal that starts from a later epoch than the first | It misses writable volumes, which are at their first epoch |
| Every directory lists the server's files (chosen) | It is exact per volume, needs no other node, and does not care how the file was lost |

A journal is listed after its file is durable, and only once it has a tombstone or a mark. The other order would
let a power loss during a creation mark all 14 journals of an empty volume for good. A delete is confirmed only after the listing.
That costs one write per directory and volume, which the upload mark normally pays in the background. Grants do not wait for it.

The wait ends after `StallTimeout`, because one hung disk must not stop the deletes of the others. So a loss goes undetected if the
only directories that remain had stalled or failed that write. That member then counts as one on an old disk, as it does if no remaining
list is readable.

## A directory that returns

Copies with different conditions used to merge as damaged. After a loss on all members, the return of every disk would then
have left the volume unreadable for good. Letting any intact copy win is wrong too: its replacement may have caught up, confirmed deletes,
and been lost in turn (`six-outdated-journals`). Each file therefore has a revision, which rises when it is written as intact.
Naming the directory in the list would also work, but would mark the journals that an operator copies to another disk.

## Where a mount point is remembered

| Option | Verdict |
| --- | --- |
| `/etc/fstab` | Used. It also covers the first start, but not a disk that something else mounts |
| The server's other directories | Used. They do not cover the only disk |
| A file per mount point in the host's state directory | Used. It needs no network, and survives a change of address and a loss of the masters |
| The masters or the peers, by address | Not built. A server could write no identity before one of them answers, and a wiped server must route reads without a master |

A container that keeps no state directory, and binds an unmounted path of its host, shows none of these signs for its only disk.
It starts as a new server. The volumes count that as one wiped member.

A directory whose own list names the missing mount point is accepted. It is a copy of that disk, or the same directory outside a
sandbox, since systemd turns a unit's state directory into a mount point.

## Two findings from reading

| Finding | Reproduced by | Fix |
| --- | --- | --- |
| A read stalls after its lease check, the journal is dropped, and the map names the server again. The read returns a deleted photo | `TestLeaseDoesNotCoverAJournalThatIsDroppedDuringTheRead`, on a fake journal | The read compares the journal's count of drops before and after both checks |
| A directory fails while the journals load, before their failure handler is registered. They stay on it | `TestJournalLeavesADirectoryThatFailsDuringTheStart` | A new handler is called for the directories that have already failed |

An encode and a delete also consult the journal after a lease check. A drop in between makes the encode keep deleted needles, whose
tombstones the members still hold, and makes the delete of an already deleted photo answer "not found".
