# K249: A disk without free inodes could not drop a journal

**Found by** an independent tester of the operator's tools (a model). With 3 such servers, `compact --all --wait` failed, and the drops were repeated every second.
The volumes that stayed degraded in that case are [K241](K241-member-never-catches-up.md).

**Cause.** A drop replaces the journal's file, as a write of a state file does. That needs a second inode, and the reserve released only bytes.

**Fix.** Such a write borrows the inode of the reserve, which is created again afterwards. A new journal does not, because it would keep it.

**Still possible.** Another process that takes each freed inode or byte also takes the reserve.

**Test.** `tombstone.TestDiskWithoutInodesDropsAJournal`. The tester's script passes with `--repair-delay 10s`, and fails with it before the fix.
