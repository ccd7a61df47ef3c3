# K329: a server erased a log that it saw through FUSE or a bind mount of the file

**Found by** the developer of K256's fix (a model), and reproduced on real processes. In each case a start removed the only file of a log.

**Cause.** The locks of [K256](K256-aliased-subdirectories.md) belong to the inodes of directories. A FUSE view has its own, and a mounted file shares none.

**Fix.** A start creates an empty file in each subdirectory, and fails if it appears in another data directory. It also fails if a file of a subdirectory is a mount point.

**Limit.** A view is not detected if it is of another server's subdirectory, if its listings are stale, or if neither side takes a new file.

**Cost.** A server with several directories creates and removes 3 files in each at its start.

**Tests.** `datadir.TestViewWithItsOwnInodesIsRefused` and `TestSubdirectoryMayBeAMountPointButItsFilesMayNot` failed before.
On real processes, both starts end with an error that names the path, and every file stays.

[K502](K502-subdirectory-of-another-server.md) covers the view of another server's subdirectory.
