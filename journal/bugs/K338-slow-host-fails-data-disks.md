# K338: A slow state directory or an unrelated dead mount failed a server's start

**Found by** an independent tester of the storage fixes (a model). With a mount in `/etc/fstab` that hung or failed after 15 s, or a state directory that failed after 13 to 39 s,
a server with healthy disks exited with "no data directory is usable". The slow cases were a regression of K329 and K337. The lasting hang also stopped 9004693.

**Cause.** Each data directory read the host's expected mount points 5 times, within one operation whose watchdog blames that disk. Each read accessed every path of `/etc/fstab`, to resolve its links.

**Fix.** A start reads that list once, outside those operations. A path that is in the mount table has no link, and is not accessed. The others are resolved in parallel, for up to 40 s.

**Cost.** If such a path hangs, a directory without an identity stays out of service, as in K337. The error names the path.

**Tests.** `datadir.TestSlowListOfMountPointsFailsNoDataDirectory` and `vfs.TestHungMountInFstabIsSkippedOrNamed` fail without their parts of the fix.
On real processes, the server is ready after 1 s beside the dead mount, and within 82 s beside the slow state directory.
