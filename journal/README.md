# Journal

One page for each design decision: the problem, the options that were tried, the wrong guesses, and the measurements.
A page describes the code of its time, with the names that it had then. [The manual](../README.md#documentation) describes the present.

## Reads

| Page | Topic |
| --- | --- |
| [boot-claims](boot-claims.md) | Why a later boot claims its slot before it counts toward a read quorum |
| [duplicates-in-a-partition](duplicates-in-a-partition.md) | Contacts and takeovers, and how many duplicates any protocol can tolerate |
| [control-bursts](control-bursts.md) | What the bad day's slow reads wait for, and spreading the bursts |
| [resumable-ranges](resumable-ranges.md) | Hedges that ask for other bytes, and large photos on several coordinators |
| [read-barrier](read-barrier.md) | A read quorum of 7, digest polls, and no timed leases |
| [read-planner](read-planner.md) | One planner, one window per destination, and what the bad day's tail consists of |
| [digest-polls](digest-polls.md) | Polls as datagrams or on a stream, and their roofline |
| [ranges-as-barrier](ranges-as-barrier.md) | A reconstruction as its own barrier, and overlapping a disk read |
| [map-freshness](map-freshness.md) | Correcting wrong caches without expiry times or the masters |
| [reader-map](reader-map.md) | When a reader fetches the whole map |
| [degraded-reads](degraded-reads.md) | Who reconstructs a photo, and one very popular photo |
| [attempt-planner](attempt-planner.md) | One peer table and one planner for retries and hedges |
| [congestion](congestion.md) | Steering and limiting reads by reply delay |
| [bad-day-tail](bad-day-tail.md) | What the slowest 1% of the reads wait for in an outage |
| [unanswerable-reads](unanswerable-reads.md) | Invented volume IDs, and reads of unreadable volumes |
| [restart](restart.md) | Reads just after servers restart |
| [cost-of-the-guards](cost-of-the-guards.md) | The read path before and after the fixes of the memory limit and of the duplicates |
| [direct-reads](direct-reads.md) | The CPU cost of a healthy read |
| [raw-file-calls](raw-file-calls.md) | Sending cached pages without waking the monitor thread |
| [reconstruction-cost](reconstruction-cost.md) | The CPU cost of a decode |
| [request-tracing](request-tracing.md) | Request IDs, `Server-Timing` and the slow log |
| [offset-table](offset-table.md) | Locating a record without reading the index |
| [http-reads](http-reads.md) | HTTP reads through a server or the gateway |
| [nginx-revalidation](nginx-revalidation.md) | Caching in nginx without serving a deleted photo |

## Uploads and deletes

| Page | Topic |
| --- | --- |
| [uploads](uploads.md) | The needle log and its replication |
| [deletes](deletes.md) | Read leases, and the sync of tombstones |
| [archived-tombstones](archived-tombstones.md) | Keeping old tombstones only on disk |
| [batch-deletes](batch-deletes.md) | Merging and pacing deletes |
| [upload-permits](upload-permits.md) | Bounding uploads without a leader, so that a volume can be retired |
| [deleted-bytes](deleted-bytes.md) | Erasing the copies of abandoned uploads |

## Volumes and jobs

| Page | Topic |
| --- | --- |
| [bursts-of-jobs](bursts-of-jobs.md) | What reads wait for beside a job |
| [layout](layout.md) | Whole or striped needles in a sealed volume |
| [placement](placement.md) | Random members or copysets |
| [lifecycle](lifecycle.md) | The leader's planner for seals, moves and repairs |
| [shard-jobs](shard-jobs.md) | The throughput of seal, repair and scrub |
| [encode-runs](encode-runs.md) | Keeping two runs of one encode apart |
| [repair-spread](repair-spread.md) | Rebuilding a failed disk on many servers |
| [epochs](epochs.md) | The cost and the pacing of placement changes |

## Overload and pacing

| Page | Topic |
| --- | --- |
| [congestion-collapse](congestion-collapse.md) | Keeping the goodput when a fault exceeds the capacity |
| [http-admission](http-admission.md) | Admitting HTTP reads by their time in the socket |
| [request-control-size](request-control-size.md) | The count of tuning constants and lines before and after the redesign |
| [admission](admission.md) | One admission controller and one memory limit |
| [connection-memory](connection-memory.md) | Charging what a peer makes a node hold, and who loses it |
| [load-evidence](load-evidence.md) | Which waits are evidence of a node's load |
| [overload](overload.md) | The class shares and memory budgets that admission replaced |
| [http-overload](http-overload.md) | The HTTP window that admission replaced |
| [io-scheduler](io-scheduler.md) | One scheduler per disk, and one pacing rule |
| [pacing-per-disk](pacing-per-disk.md) | Pacing jobs per disk, for hard disks |
| [job-pacing](job-pacing.md) | Silent sources, and small steps for jobs beside reads |
| [bad-day](bad-day.md) | The first pacing of repair, by its own duration |

## Lost and damaged data

| Page | Topic |
| --- | --- |
| [disk-faults](disk-faults.md) | Lost logs, and full, hung or congested disks |
| [log-marks](log-marks.md) | Remembering that a log has lost photos |
| [absence](absence.md) | The evidence that each "no upload" and "no tombstone" needs |
| [lost-directories](lost-directories.md) | Missing directories and unmounted disks |
| [incomplete-indexes](incomplete-indexes.md) | Volumes that stayed incomplete with no photo missing |
| [verified-drops](verified-drops.md) | Why servers verify each order to erase a file |
| [salvage](salvage.md) | Saving photos from a volume that has lost its quorum |
| [salvage-in-place](salvage-in-place.md) | A salvage that keeps the photo IDs |

## Masters and servers

| Page | Topic |
| --- | --- |
| [dense-restarts](dense-restarts.md) | Starts, failovers and a lost log device |
| [master-recovery](master-recovery.md) | Raft with old or empty disks |
| [master-storage](master-storage.md) | Checksums for the masters' files |
| [identity](identity.md) | Other clusters, and copies of a server |
| [configured-cluster-id](configured-cluster-id.md) | A stated cluster ID and a declared recovery, in place of inference |
| [provable-listing](provable-listing.md) | Proving that a listing has every volume, and removing servers for good |
| [failure-tolerance](failure-tolerance.md) | One calculation, with racks and cut links |
| [changing-disks](changing-disks.md) | Adding, replacing and draining disks, and the log directory |
| [disk-identity](disk-identity.md) | A disk's state follows its ID, and when a server may start as a new one |
| [many-shards](many-shards.md) | The start, descriptors and idle CPU of a dense server |
| [paged-inventories](paged-inventories.md) | A failover with 800,000 volumes |
| [usable-servers](usable-servers.md) | When a server counts as live |

## Network

| Page | Topic |
| --- | --- |
| [handshakes](handshakes.md) | The cost of TLS handshakes, and pacing that did not help |
| [transport](transport.md) | One RPC protocol, with one call per connection |
| [connection-model](connection-model.md) | Multiplexed calls, and connections for 50,000 clients |
| [spare-connections](spare-connections.md) | The dials and duplicated trees of an outage's first seconds |
| [congestion-control](congestion-control.md) | Reno in place of BBR between near peers |
| [host-names](host-names.md) | Stale and failing DNS (K448, K452) |
| [derived-ca](derived-ca.md) | TLS from the cluster key alone |

## Operators' tools

| Page | Topic |
| --- | --- |
| [manual](manual.md) | What the manual keeps. [rules/](rules/) has the details that it leaves out |
| [bulk-figures](bulk-figures.md) | Time, memory and interference of the bulk commands |
| [bulk-data](bulk-data.md) | Exact listings, imports and backups |
| [manifest-keys](manifest-keys.md) | A manifest keyed by path and content, and its migration |
| [bulk-pacing](bulk-pacing.md) | The read p99 beside the bulk commands, and their retries |
| [dashboard-in-an-outage](dashboard-in-an-outage.md) | What the dashboard can know about failed reads |

## Backup, sites and S3

| Page | Topic |
| --- | --- |
| [sites](sites.md) | Attaching two sites, and deletes that need both |
| [mirroring](mirroring.md) | Mirroring volumes, and reading from the peer |
| [mirror-claims](mirror-claims.md) | What the lag, HEALTHY and `--wait` of a site rest on |
| [mirror-transfers](mirror-transfers.md) | Mirroring over slow and lossy links |
| [site-exclusions](site-exclusions.md) | The two exclusions of attached sites |
| [backup](backup.md) | Continuous backup and restore: the decisions, the state and the next steps |
| [backup-fence](backup-fence.md) | The model of the restore of one lost volume |
| [backup-repair](backup-repair.md) | Verifying and repairing a backup, and erasing retired volumes from it |
| [covered-time](covered-time.md) | One function for the covered time, and storing it |
| [backup-transfers](backup-transfers.md) | Backups and restores over slow and lossy links |
| [s3](s3.md) | The S3 gateway: the decisions, the figures and the next steps |
| [s3-retention](s3-retention.md) | Keeping an overwritten photo until a restore no longer needs it |
| [s3-index-verification](s3-index-verification.md) | Serving only the gateway's own, intact and writable index |
| [backup-and-s3-check](backup-and-s3-check.md), [backup-and-s3-second-check](backup-and-s3-second-check.md) | Independent checks of both |

## Scale and benchmarks

| Page | Topic |
| --- | --- |
| [faults-on-machines](faults-on-machines.md) | Power losses, partitions, clock skew, capped disks and a whole share of the load, on 45 machines |
| [brief-load-on-machines](brief-load-on-machines.md) | Where the time goes on 45 and 300 machines, at the full request rate |
| [scaling-measurements](scaling-measurements.md) | Earlier measurements of scale |
| [earlier-performance](earlier-performance.md) | The figures up to the first read planner |
| [time-split](time-split.md) | Where the time goes on a bad day of 300 servers, beside the limits |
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
| [site-history-check](site-history-check.md) | An independent check of two sites |
| [claims-and-rollbacks-check](claims-and-rollbacks-check.md) | An independent check of claims, rollbacks and relocated shards |
| [simulation](simulation.md) | The decision code under seeded faults, and mutation tests |
| [intermittent-tests](intermittent-tests.md) | The causes of the tests that failed now and then |
| [whole-cluster-simulation](whole-cluster-simulation.md) | Sweeping disk faults through real servers |
| [site-simulation](site-simulation.md) | Two simulated sites, and judging what their commands claim |
| [promise-check](promise-check.md) | The first and the latest independent check of recorded histories |
| [final-audit](final-audit.md), [last-changes-check](last-changes-check.md) | An hour of recorded histories with backups and restores, and the check of the last fixes |
| [release-check](release-check.md) | Installation, the rolling upgrade and the data of each release |
| [release-audit](release-audit.md) | An earlier audit, with a new recorder and checker |
| [read-barrier-check](read-barrier-check.md), [read-path-check](read-path-check.md), [dense-server-checks](dense-server-checks.md) | Independent checks of the barrier, the planner and transport, and dense servers |
| [listing-audit](listing-audit.md) | The third check, after the redesign of request control, and the omissions of `list` |
| [safety-review](safety-review.md) | Sequences in which two safety mechanisms meet |
| [testing-identity-and-recovery](testing-identity-and-recovery.md) | A check of the cluster ID, recoveries and listings |
| [server-fault-checks](server-fault-checks.md) | A check of permits, directory records and copies of servers, with recorded histories |
| [tolerance-and-manifest-check](tolerance-and-manifest-check.md) | A check of the failure tolerance and of the manifests |
| [rollback-checks](rollback-checks.md) | A check of the rollback rules and of the simulation's oracle |
| [settled-leads](settled-leads.md) | The verdicts on the suspected losses and wrong answers of f728bdf |
| [exclusions](exclusions.md) | Each exclusion of the guarantees against the brief: fixed, or why not |
| [dependency-audit](dependency-audit.md) | The code's assumptions against its libraries and the kernel |

## Bugs

[Each bug](bugs/README.md) has a page with its cause and fix. [Leads](leads.md) lists the unconfirmed suspicions.
