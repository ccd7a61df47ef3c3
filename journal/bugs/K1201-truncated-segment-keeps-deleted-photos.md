# K1201: a truncated segment of the backup kept its deleted photos

**Found by** an independent tester of the backup (a model), by reading.

**Trigger.** A segment is truncated, and the cluster lacks one of its photos too, as after a restore from it. `verify --repair` cannot replace the segment, and every garbage removal failed on it.

**Cause.** The removal rewrites a segment from its whole contents, and refused one of another size.

**Fix.** Once a repair has marked it, the missing bytes are written as zeros. The copy stays marked, so `verify` still reports the lost photos, until they are deleted.
A segment with a read error is not rewritten, because it may hold the last copy of a photo. The backup then reports that it keeps deleted bytes.

**Cost.** None.

**Tests.** `backup.TestTruncatedSegmentThatNoRepairReplacesLosesItsDeletedNeedles`.
