# K144: a disk that was full at the upgrade refused tombstones

**Found by** an independent tester of the fixes to jobs and deletes (a model). With 5 such disks, 1,866 of 4,000 deletes failed. The fix of K114 caused it.

**Cause.** Tombstones could not use the last MiB of the reserve, and a full disk cannot grow the 1 MiB reserve of 9004693.

**Fix.** The part for placements and state files is 512 KiB.

**Cost.** That part is halved. Until a drop frees space, such a disk has half as much space for tombstones as under 9004693.

**Test.** `tombstone.TestFullDiskWithHalfAReserveTakesTombstones` failed before. The test of K114 still passes.

**Reran** `upgrade_with_full_disks.py`: 4,000 of 4,000 deletes succeed.
