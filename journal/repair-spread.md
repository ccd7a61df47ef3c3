# A failed disk is rebuilt by the whole cluster

## Problem

At f728bdf a live server rebuilt its own missing shards, one at a time. A disk of 18.7 TB would have taken 127 days beside reads. On real
processes all 15 shards of a failed directory went to one server, at 13 MB/s. After the loss of a server, the rack rule did nearly the same:
with 14 or 15 racks, only one or two racks lack a shard of a volume, and the busiest target got 13 and 3.9 times the mean.

## Decision: one rule for disks and racks

The job queue counts the queued and running rebuilds of each target. A server is *busy* at 1.5 times the mean, and at least 2.

- A member that is not busy rebuilds its shard in place, which needs no epoch. A single lost shard thus behaves as before.
- A busy member's shard goes elsewhere through the ordinary move: one target and one slot per epoch. Nothing in the epoch rule or in the drops changed.
- The policy prefers a second shard in a rack to a busy server, and never exceeds 4. The automatic rebalance later undoes that, with copies that cost a tenth of a rebuild.

A member keeps its slot if it has a log, a corrupt shard or one of another generation, and after any failed job. A corrupt shard supplies most of its own blocks. After
a failure, the rebuild in place is the one that depends on the fewest other things.

| Option | Verdict |
| --- | --- |
| Spread only if the server reports a failed directory | Misses a replaced disk, removed files and a wiped directory, which all look healthy |
| Always rebuild elsewhere | Two epochs and a later move for each single bad shard |
| Let an idle server execute, and write to the member | The member's link and disks stay the limit: 17 h at best |
| Let the policy count its own choices, as it does for slots | A queued volume is planned again after every change of any server, and would count twice. The queue's counts are exact |
| Require 28 racks | Too much to ask of a site with 150 servers |

The two random choices by free space also favour a new, empty server. The same bound now limits that.

| Test | Busiest target | Mean |
| --- | --- | --- |
| Policy: 154 servers in 14 racks, and 150 in 15 | 2 | 1.8, 1.9 |
| Policy: 60 in 30 racks; 40 in 4 | 6; 10 | 4.7; 7 |
| Real processes: 30 servers in 15 racks, 15 shards of one disk | 2, against 15 | 0.5 |

`scheduler.TestShardsOfAFailedDiskAreRebuiltOnManyServersInTheEstimatedTime` failed without the counts: 4 rebuilds ran, all on one server.
The simulation treats every second server as busy. 3,000 seeds took that branch 667 times, and broke no invariant.

## Job limits

One table of resources replaced the slot for one rebuild and the count per server.

- **Rebuilds:** one per disk, up to 4. Four on a server with one hard disk would queue 44 streams at each disk, for longer than a request's timeout.
- **Scrubs:** one per disk, for which a shard's report names its directory. Twelve scrubs on random disks would keep only 52% of them busy, by the formula of a closed queueing network. A server
  of f728bdf reports no directory, and so runs one. Scrubs have their own lane: 1,800 of them would otherwise have used up the cluster's limits, and put 360 ms between the leader's cycles.
- **Copies:** two per source disk. A copy whose source waits 2 s decodes the shard instead, at ten times the cost.

The leader packs reports, and silently lost the new field. The property test of that table passed, because random flags sent nearly every report to the overflow. It now draws usual reports too.

## Deadlines and the estimate

A missed erasure or scrub deadline is a note in `status`, a metric and an alert. It does not change the exit status, because scripts for rolling restarts wait for that, and a backlog of weeks would block them.
An overdue compaction gets no larger share. A dense cluster with the default of 7 days would be overdue for good, at 53 MB/s per disk.

The time to full redundancy is the work of the busiest executor over the mean rate per executor of the last minute. It is too low in the last minute, when few executors remain.
