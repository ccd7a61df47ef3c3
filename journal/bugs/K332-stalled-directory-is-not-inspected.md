# K332: slow writes froze the reported free space of a directory

**Found by** reading the code (a model), and reproduced on real processes. While a sync took 15 s, the disk lost 200 MiB, and `status` showed the old figure.

**Cause.** A heartbeat skipped the checks of free space and presence while any operation had run for 500 ms. Overlapping slow appends keep that true.

**Fix.** On a stalled directory the check runs in the background, one at a time, and the next heartbeat has its result.

**Cost.** None.

**Test.** `datadir.TestStalledDirectoryIsStillInspected` failed before. On real processes, the figure falls by 200 MiB.
