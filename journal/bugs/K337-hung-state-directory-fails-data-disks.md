# K337: a hung state directory of the host took healthy data directories out of service

**Found by** an independent tester of the operator's tools (a model). With the state directory frozen or on a mount that answers nothing, a start ended after 60 s per disk with "no data directory is usable".

**Cause.** [K244](K244-hung-host-blocks-start.md) bounded one read. The list of mount points is read and written earlier, within an operation of each data directory, whose watchdog then blamed that disk.

**Fix.** Every read of the state directory times out after 40 s, and the record of a mount point after 10 s. While such a call hangs, further ones fail at once.
Without the list, a directory that has no identity stays out of service, because it may be an unmounted disk.

Calls that fail slowly, and the mounts of `/etc/fstab`, are [K338](K338-slow-host-fails-data-disks.md).

**Cost.** A new or wiped disk is not used until a start finds the state directory working, or it has the file `allow-unmounted`.

**Tests.** `vfs.TestHungStateDirectoryDelaysOnlyOneCall` and `datadir.TestHungHostKeepsOnlyDirectoriesWithoutAnIdentityOutOfService` fail without their parts of the fix.
In the tester's script, all three servers are ready within 52 s.
