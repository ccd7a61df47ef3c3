# K502: two servers could share a subdirectory through FUSE or NFS

**Found as** a lead of [K329](K329-views-with-own-inodes.md), by reading. A lock does not cross such a view, and each server would report the other's files, which the leader drops as surplus.

**Fix.** Each subdirectory has an empty file that names its server, and a start refuses another name. It lists again after creating its own, for two starts at once.
A file only in mounted subdirectories would miss a view of a plain one.

The lead's second half was true too: a directory that slow appends keep stalled skipped the check for removed shards. That check now always starts.

**Cost.** 3 inodes per directory. **Limit.** A view with stale listings is found only at a later start.

**Tests.** `datadir.TestViewOfTheSubdirectoryOfAnotherServerIsRefused` and `shardstore.TestRemovedFileIsDetectedInAStalledDirectory`. No real NFS mount was tried.
