# K114: tombstones used up a full server's reserve, so it could drop no file

**Found by** an independent tester of the core (a model). With one disk full, 72,000 deletes made `compact` and `drain` fail for good.

**Cause.** A drop first persists its epoch. Placements and tombstones took their space from one reserve of 1 MiB.

**Fix.** The reserve has 2 MiB, and a write that adds tombstones never gets the last one. A write returns the released space that it has not used to
that part, or waiting tombstones would take it. A placement that shared a failed write with tombstones is written again alone.

**Cost.** 1 MiB per data directory. A disk that is already full at the upgrade has only the last MiB, so it takes no tombstones until a drop frees space.

**Test.** `tombstone.TestTombstonesLeaveAFullDiskSpaceForPlacements` failed before.

**Reran** `deletes_exhaust_reserve.py`: the full server refuses tombstones, and all 8 volumes are compacted.
