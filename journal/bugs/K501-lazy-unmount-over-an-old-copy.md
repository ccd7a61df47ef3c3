# K501: after a lazy unmount, a server wrote to an old copy under the mount point

**Found as** a lead of [K387](K387-writes-under-an-unmounted-subdirectory.md), and reproduced on real processes by a developer (a model). On f728bdf, 26 files under the mount point changed. The disk would have lacked them after its next mount.

**Cause.** A whole directory was recognized by its `identity`, which a copy has too.

**Fix.** Each open and each heartbeat compare the device and inode of the directory with those that the start has locked. The lock keeps that inode from being reused.
The same run changes no file. This replaces K387's reads of the mount table, and the wrapper that a start installed while a timed-out open could still run.

Extending those reads to whole directories was rejected. Every server with mounted disks would pay for them, and they miss a rename and a mount on top of another.

**Cost.** One `stat` per open. **Limit.** The check and the open are not atomic.

**Test.** `datadir.TestOldCopyUnderAMountPointTakesNoFile`.
