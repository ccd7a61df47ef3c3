# K327: a hung or read-only disk lost the mark of a supersession

**Found by** reading the code (a model), and reproduced on real processes. The data directories of 3 replicas took no new file, and copies of them took uploads. All six processes were killed,
and the originals restarted on repaired disks. A photo of the copies got 404.

**Cause.** The mark of [K240](K240-restart-forgets-supersession.md) was only in the data directories, which were written one after another.

**Fix.** The host's state directory gets the mark too, with the successor's address. It applies only to a disk whose last boot has the superseded version,
so the successor may share that directory. State files are also written to all directories at once.

**Limit.** A server that can write neither a data directory nor the state directory counts as an old disk after its restart.

**Cost.** One read of the state directory per start, which waits up to 10 s if that hangs.

**Tests.** `wholecluster.TestScenarios/successors-replace-read-only-originals` and `datadir.TestHungDirectoryDoesNotDelayTheStateFileOfAnother` failed before.
On real processes, the photos now get 503.

The host's mark was deleted with [K442](K442-originals-displace-their-copies.md): the peers refuse such an original, and its scenario still passes.
