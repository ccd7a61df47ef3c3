# K1041: the shipped unit disabled the guard against unmounted disks

**Found by** an independent tester of the operator's work (a model). With the disk at the default directory, a boot without it wrote 25 MiB to the root file system under a new ID. 25 of 601 photos vanished under the mount.

**Cause.** The unit named that directory in `StateDirectory=`. In a sandboxed unit, systemd binds each such directory to itself, so the path was always a mount point.

**Fix.** The unit creates the directory with `ExecStartPre=`. The program also reads `mountinfo`, and ignores a mount that shows the very directory that it covers. That protects an old unit, and an override with `ReadWritePaths=`.
Only the new unit lets a running server see an unmount.

**Checked** under systemd 252 as the init of a private namespace: a start on the root file system, with the disk, without it under both units, with it again, and a lazy unmount.

**Cost.** 8072b2b has recorded the bound directory as a mount point. A directory with data lists that record itself, and starts. One that is emptied later needs `allow-unmounted`, as its error says.
A container's bind mount of a host directory still hides the host's mounts, so its start must depend on them.

**Tests.** `vfs.TestDirectoryBoundToItselfIsNoMountPoint` and `product.TestServerUnitBindsOnlyTheStateDirectoryOfTheHost`.
