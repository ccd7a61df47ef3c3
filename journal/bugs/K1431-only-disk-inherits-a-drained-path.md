# K1431: a server's only disk inherited a path that 8072b2b had drained

**Found by** an independent tester of the fix of [K1043](K1043-disks-inherit-the-state-of-a-path.md) (a model). The disk stayed `draining`, and a cluster of 14 created no volume.

**Cause.** A drained entry of 8072b2b has no ID. It applied unless a sibling's set named the disk, and this one had no sibling.

**Fix.** Such an entry applies only beside a sibling, as every drain needs one.

**Cost.** None.

**Test.** `TestOnlyDiskDoesNotInheritADrainOfAReleasedList`.
