# K32: Paced seals and scrubs could fall behind for good

**Found by.** The project's own calculation.

**Symptom.** On 14 servers, `--scrub-interval 20s` asked for 3.5 MB/s per server, as 4.2 TB in 14 days do. One disk was capped at 90 reads/s, and its server got 83 client reads/s with the cache evicted every 0.1 s. In one run of 150 s, up to 53 s passed between scrubs of a volume, under HEALTHY. Scrubs still completed. The backlog of seals remains a calculation.

**Cause.** A class's share of the time did not depend on how late its work was.

**Fix.** A seal that starts an hour after the freeze, and a scrub that is late by a tenth of the interval, run in the class `Overdue`, which gets half of the time. Its minimum rates exceed the 0.8 MB/s per shard and the 3.5 MB/s per server that the full scale needs.

**Cost.** Reads compete with a larger share while work is overdue. A single saturated disk per server still cannot seal a sustained peak of uploads, and a periodic scrub still waits until its server runs no other job.

**Tests.** `shardjob.TestMinimumRatesOfOverdueJobsKeepUpAtFullScale` and `lifecycle.TestSealAndScrubThatFallBehindAreOverdue`. In one rerun of the scenario, the longest time between scrubs fell from 53 to 28 s, and the p99 of the reads rose from 70 to 90 ms. The number of scrubs only rose from 35 to 38, and other work shared the cores in the first run, so the comparison is weak.
