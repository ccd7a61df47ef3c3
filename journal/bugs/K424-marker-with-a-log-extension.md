# K424: Any `*.log` file in an unmounted subdirectory counted as a copy of its disk

**Found by** an independent tester of the fix of [K387](K387-writes-under-an-unmounted-subdirectory.md) (a model). With `mount.log` in the mount point, a start without the mount wrote 15 or 16 shards there. No photo was lost.

**Cause.** That fix checked only the extension.

**Fix.** The whole name must be that of a journal, a log or a shard. This costs nothing.

**Test.** `datadir.TestUnrelatedFileInAMountPointIsNotACopy` failed with that name. On real processes, nothing is written under the mount point.
