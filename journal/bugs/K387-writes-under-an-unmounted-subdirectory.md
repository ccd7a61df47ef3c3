# K387: a server wrote under the mount point of an unmounted subdirectory

**Found by** an independent tester of the fix of [K367](K367-unmounted-subdirectory.md) (a model). 9004693 shows it too.

**How it showed.** After `umount -l` of `shards/`, `journals/` or `replicas/`, a running server wrote 14, 14 and 1 files under the mount points, under HEALTHY.
A start without the mount did the same if the mount point held a file such as `.keep`. The next mount hid those files. No photo was lost.

**Cause.** Only a start checked the mounts of the subdirectories, and it took any file for a copy of the disk.

**Fix.** Only a journal, a log or a shard makes a copy. A subdirectory that had a separate mount at the start must keep it: `checkPresence` takes the data directory
out of service otherwise, and each creation of a file checks it first. An unreadable mount table does not count as an unmount.

The first attempt had only the check in `checkPresence`. On real processes, 3 journals were created before the next heartbeat, and the next start took them for a copy.

**Cost.** With such a mount, each heartbeat and each new file read the mount table once per mounted subdirectory. Other layouts have no added I/O.
The whole data directory stays out of service until a restart.

**Limits.** The check and the creation are not atomic. Volume files that an earlier release wrote under a mount point still count as a copy.

**Tests.** In `datadir`, `TestUnrelatedFileInAMountPointIsNotACopy`, `TestUnmountOfASubdirectoryTakesItsDirectoryOutOfService` and `TestNoFileIsCreatedBeforeAnUnmountIsDetected` failed before.
On real processes, both of the tester's cases leave no file under the mount points, and every photo reads after the remount (1 run each).

A comparison of inodes has since replaced the reads of the mount table ([K501](K501-lazy-unmount-over-an-old-copy.md)).
