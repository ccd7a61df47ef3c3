# K18: unsealed photos waited for the scan of their log

**Found by** the project's own measurements of [restarts](../restart.md). After a restart of all 3 replicas, reads failed until one scan had ended.

**Cause.** Only the index in memory located a needle, and a start builds it from every frame header.

**Fix.** Until then, a read bisects the file. A primary writes its frames in the order of their keys' sequence numbers, and the salt marks the next frame
after any offset. A second pass covers frames that are up to 128 positions out of order, as on a secondary. A miss is 503, never 404.
A stored index would cover every order, but is a new format that can itself be outdated or damaged.

**Frames that are further out of order.** A merge or a repair appends older needles, so a log is a few sorted runs. The log's first block now lists where each starts, and a read searches the runs, the latest first.
The first 128 frames of a run may have any order, so the 384 entries cover at least 49,000 frames in random order. The list is written with the checkpoint, and a scan rebuilds it, also for the logs of earlier releases.

| Option | Verdict |
| --- | --- |
| An index file beside the log | It covers any order in one read, but is another file to drop, move, reserve space for and check |
| A list of runs in unused bytes (chosen) | No new version, and no write in a log without merges. Each further run costs a search up to about 600 header reads |

**Limit.** A needle beyond the 384th run of all 3 logs still waits for the scan. So does one in a log that no start of this release has scanned.

**Cost.** By calculation, a search of 30 GB reads about 17 windows of 256 KiB or more, beside the scan. 16 searches of a log run at once.

**Tests.** `replica.TestPhotosAreServedBeforeTheScanOfTheirLogEnds` failed before. `needlelog.TestSearchFindsNeedlesOfConcurrentUploadsInFewReads` bounds the reads, and `TestSearchFindsMergedAndRepairedNeedles` covers runs.
The restart with 30 GB was not repeated.
