# K367: an unmounted `shards/` counted as wiped

**Found by** an independent tester of the operator's tools (a model), by reading, and reproduced on real processes.

**How it showed.** A server whose `shards/` was a mount point started without that mount. Its shards were rebuilt under the empty mount point, where the next mount hid them.

**Cause.** `checkMount` examined only the path of the data directory.

**Fix.** It examines and records the mount points of the three subdirectories too. A subdirectory that has volume files ([K387](K387-writes-under-an-unmounted-subdirectory.md)) counts as a copy of its disk, and needs no mount.

**Cost.** A start reads the mount table 4 times per directory. A subdirectory that is empty and no longer has its own mount needs the file `allow-unmounted`.

**Tests.** `datadir.TestUnmountedSubdirectoryIsNotTakenForAWipedOne` failed before. On real processes, the server exits with the mount point's name and writes nothing there.
