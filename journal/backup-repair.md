# Verifying and repairing a backup, and erasing what it must not keep

## Problem

`backup verify` read everything on one machine, 3.3 days for 900 TB at 25 Gbit/s. Its only remedy was a whole new backup, and a lost catalog stopped the covered time for good.
A retired volume kept its bytes, and a paused job could store deleted photos after their removal.

## Verification

| Option | Verdict |
| --- | --- |
| Jobs of the leader's coordinator | The results would have to survive a failover in the checkpoint, and a foreign backup has no coordinator session |
| A periodic scrub | An hour without changes must read no photo, and a bucket charges for each read |
| **The command calls the servers, 5 s at a time, and holds the cursor** | Chosen. A volume continues on another server, and no master is needed after the start |

The cursor is the name of a segment. Names start with the commit number, so whatever a garbage removal rewrites meanwhile sorts after it.

A missing `checkpoints/N.copy` looked like a leader that had stopped between its two writes. The two differ: a writer removes `N - 1` only after both. So the copy is required once `N - 1` is gone.

## Repair

Only `--repair` replaces anything, because a directory that is half mounted or being copied also looks damaged.

- A damaged segment is **marked in the index**, and its needles count as not stored. The ordinary copy job does the rest, in parts of 10 s and across failovers. It needs no second read of the segment.
- The segment leaves the index only once each undeleted needle is in another one, or a complete generation lacks it. Dropping it first would have turned a photo that the cluster lacks too into a false 404 of a final catalog.
- A lost index starts as **one missing segment with every needle of the cluster**. My first idea was an empty index. A restore during the repair would then have succeeded with a part of the volume, under the old covered time.
  Nothing is committed if the cluster cannot list its needles.

Not repaired: both copies of the marker, a checkpoint or a list. The command cannot read the volumes then.

## Erasure

A retired volume's needles become garbage, and the leader removes them by `--max-garbage-age`. It commits an empty catalog and does not remove the directory: a paused job would otherwise find its number free, and commit.
If recovered masters put the volume back in service, it is copied again.

A job whose commit fails reads the newest index, and removes what that does not refer to. It cannot just remove its own segments, because its commit may have succeeded and have a successor.
A segment still remains, until the volume's next garbage removal or compaction, if the job was paused past a removal **and** its process dies between that write and this step.

## Tests

`internal/backup/repair_test.go` damages and removes each kind of object. `test/backup/repair_test.go` repairs 5 at once under TLS with a server down, and restores the result.
