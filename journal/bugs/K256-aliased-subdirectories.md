# K256: A server erased files that it saw under two paths

**Found by** an independent tester of the storage path (a model), as a lead, and reproduced on real processes.

**Symptom.** All 14 servers restarted with a second data directory whose `replicas/` was a bind mount of the first, and 21 of 21 logs were gone. A symbolic link left 3 of 21,
and none of 98 journals. A log that was moved to the other directory and replaced by a link lost its only file too.

**Cause.** Only the root of a data directory was locked. The two paths counted as two copies, so the start merged one into the other and removed it.

**Fix.** A start also locks `journals/`, `replicas/` and `shards/`, before it removes any temporary file. The lock belongs to the inode, so it finds links and bind mounts, within
a server and between servers. The server does not start after a conflict, or if one of those subdirectories holds a symbolic link. A subdirectory may still be a link or a mount of its own.

**Limit.** [K329](K329-views-with-own-inodes.md) covers a FUSE view, and a bind mount of a single file.

**Cost.** 3 more descriptors per directory. A server whose files are symbolic links must have them replaced before it starts.

**Tests** that fail without the fix: `datadir.TestSharedSubdirectoryIsRefused` and `TestSubdirectoryMayBeASymbolicLinkButItsFilesMayNot`. On real processes each case now ends with an error that names the path, and every file stays.
