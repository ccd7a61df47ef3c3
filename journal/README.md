# Journal

One page for each design decision: the problem, the options that were tried, the wrong guesses, and the measurements.
A page describes the code of its time, with the names that it had then. [The manual](../README.md#documentation) describes the present.

## Reads

| Page | Topic |
| --- | --- |
| [map-freshness](map-freshness.md) | Correcting wrong caches without expiry times or the masters |
| [reader-map](reader-map.md) | When a reader fetches the whole map |
| [degraded-reads](degraded-reads.md) | Who reconstructs a photo, and one very popular photo |
| [attempt-planner](attempt-planner.md) | One peer table and one planner for retries and hedges |
| [congestion](congestion.md) | Steering and limiting reads by reply delay |
| [bad-day-tail](bad-day-tail.md) | What the slowest 1% of the reads wait for in an outage |
| [unanswerable-reads](unanswerable-reads.md) | Invented volume IDs, and reads of unreadable volumes |
| [restart](restart.md) | Reads just after servers restart |
| [direct-reads](direct-reads.md) | The CPU cost of a healthy read |
| [offset-table](offset-table.md) | Locating a record without reading the index |
| [http-reads](http-reads.md) | HTTP reads through a server or the gateway |
| [nginx-revalidation](nginx-revalidation.md) | Caching in nginx without serving a deleted photo |

## Uploads and deletes

| Page | Topic |
| --- | --- |
| [uploads](uploads.md) | The needle log and its replication |
| [deletes](deletes.md) | Read leases, and the sync of tombstones |
| [batch-deletes](batch-deletes.md) | Merging and pacing deletes |
| [deleted-bytes](deleted-bytes.md) | Erasing the copies of abandoned uploads |

## Volumes and jobs

| Page | Topic |
| --- | --- |
| [layout](layout.md) | Whole or striped needles in a sealed volume |
| [placement](placement.md) | Random members or copysets |
| [lifecycle](lifecycle.md) | The leader's planner for seals, moves and repairs |
| [shard-jobs](shard-jobs.md) | The throughput of seal, repair and scrub |
| [encode-runs](encode-runs.md) | Keeping two runs of one encode apart |
| [epochs](epochs.md) | The cost and the pacing of placement changes |

## Overload and pacing

| Page | Topic |
| --- | --- |
| [request-control-size](request-control-size.md) | The count of tuning constants and lines before and after the redesign |
| [admission](admission.md) | One admission controller and one memory limit |
| [overload](overload.md) | The class shares and memory budgets that admission replaced |
| [http-overload](http-overload.md) | The HTTP window that admission replaced |
| [io-scheduler](io-scheduler.md) | One scheduler per disk, and one pacing rule |
| [job-pacing](job-pacing.md) | Silent sources, and small steps for jobs beside reads |
| [bad-day](bad-day.md) | The first pacing of repair, by its own duration |

## Lost and damaged data

| Page | Topic |
| --- | --- |
| [disk-faults](disk-faults.md) | Lost logs, and full, hung or congested disks |
| [log-marks](log-marks.md) | Remembering that a log has lost photos |
| [lost-directories](lost-directories.md) | Missing directories and unmounted disks |
| [incomplete-indexes](incomplete-indexes.md) | Volumes that stayed incomplete with no photo missing |
| [verified-drops](verified-drops.md) | Why servers verify each order to erase a file |
| [salvage](salvage.md) | Saving photos from a volume that has lost its quorum |

## Masters and servers

| Page | Topic |
| --- | --- |
| [master-recovery](master-recovery.md) | Raft with old or empty disks |
| [master-storage](master-storage.md) | Checksums for the masters' files |
| [identity](identity.md) | Other clusters, and copies of a server |
| [usable-servers](usable-servers.md) | When a server counts as live |

## Network

| Page | Topic |
| --- | --- |
| [transport](transport.md) | One RPC protocol, with one call per connection |
| [spare-connections](spare-connections.md) | The dials and duplicated trees of an outage's first seconds |
| [congestion-control](congestion-control.md) | Reno in place of BBR between near peers |
| [derived-ca](derived-ca.md) | TLS from the cluster key alone |

## Operators' tools

| Page | Topic |
| --- | --- |
| [bulk-data](bulk-data.md) | Exact listings, imports and backups |
| [bulk-pacing](bulk-pacing.md) | The read p99 beside the bulk commands, and their retries |
| [dashboard-in-an-outage](dashboard-in-an-outage.md) | What the dashboard can know about failed reads |

## Scale and benchmarks

| Page | Topic |
| --- | --- |
| [benchmark-method](benchmark-method.md) | A cheap load generator, and a fair comparison |
| [interference-benchmarks](interference-benchmarks.md) | Reads beside other work, and comparing two builds |
| [baseline](baseline.md) | The first working version against later commits |
| [past-figures](past-figures.md) | The figures that were published before the redesign of request control |
| [scaling](scaling.md) | 300 and 1,000 server processes on one machine |
| [leader-load](leader-load.md) | The leader's memory, CPU and failover |
| [real-machines](real-machines.md) | Every run on separate machines, the collapses included |
| [bad-day-45-machines](bad-day-45-machines.md) | The new request control on 45 machines, cached and cold |

## Checks of the promises

| Page | Topic |
| --- | --- |
| [simulation](simulation.md) | The decision code under seeded faults, and mutation tests |
| [whole-cluster-simulation](whole-cluster-simulation.md) | Sweeping disk faults through real servers |
| [promise-check](promise-check.md) | The first and the latest independent check of recorded histories |
| [release-audit](release-audit.md) | Its repetition with a new recorder and checker |
| [listing-audit](listing-audit.md) | The third check, after the redesign of request control, and the omissions of `list` |
| [safety-review](safety-review.md) | Sequences in which two safety mechanisms meet |
| [dependency-audit](dependency-audit.md) | The code's assumptions against its libraries and the kernel |
