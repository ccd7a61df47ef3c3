# K18: unsealed photos waited for the scan of their log

**Found by** the project's own measurements of [restarts](../restart.md). After a restart of all 3 replicas, reads failed until one scan had ended.

**Cause.** Only the index in memory located a needle, and a start builds it from every frame header.

**Fix.** Until then, a read bisects the file. A primary writes its frames in the order of their keys' sequence numbers, and the salt marks the next frame
after any offset. A second pass covers frames that are up to 128 positions out of order, as on a secondary. A miss is 503, never 404.
A stored index would cover every order, but is a new format that can itself be outdated or damaged.

**Still open.** A needle that is further out of order in all 3 logs, as after a repair of each, still waits for the scan. `needlelog.TestSearchFindsNeedlesThatAreFarOutOfOrder` is the expected failure.
Its frames are in random order and nothing locates them, so any search must read the frame headers, which is the scan. Only a stored index would help, and only for logs written with it.

**Cost.** By calculation, a search of 30 GB reads about 17 windows of 256 KiB or more, beside the scan. 16 searches of a log run at once.

**Tests.** `replica.TestPhotosAreServedBeforeTheScanOfTheirLogEnds` failed before. `needlelog.TestSearchFindsNeedlesOfConcurrentUploadsInFewReads` bounds the reads.
The restart with 30 GB was not repeated.
