# K1045: an import stopped with "the cluster is full" at 99% free

**Found by** an independent tester of the operator's work (a model). Seals yield to reads, so 62 to 113 volumes waited in log directories of 12 times the volume size, and `put` stopped after about 1,000 of 2,200 files.

**Cause.** The leader counted only the log directory of a server that had one. The server would have used a data disk, but only below 2 MiB of free space.

**Fix.** The leader first looks for replicas with room in their log directories, also for a smaller volume, and then counts the data disks. The server puts a new log on a data disk unless the log directory has room
for all its writable logs to fill. Journals leave a log directory that another program has filled, and return only when it has 5% free, so that their own size cannot move them back and forth.

**Cost.** Uploads to such a volume wait for hard disks. The import now ends with 2,200 files and 133 volumes sealing, and 0 of 825 other requests fail.
With every log device filled by `dd`, 900 uploads and 400 deletes succeeded, and the journals returned once the space was free.

**Tests.** `placement.TestFullLogDirectoriesGiveWayToTheDataDisks` and `datadir.TestFullLogDirectoryGivesWayToTheDataDisks`.
