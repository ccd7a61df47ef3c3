# Reads after a restart

The [audit](release-audit.md) left three misses of the 2-second bound: reads just after a restart of all servers, HTTP reads on a
wiped server, and a client at 120 ms from 4 failed members.

## Method

16 servers and 3 masters ran on 4 cores that other work also used, from the page cache, under an open loop of 265 reads a second
through a warm client, new clients and HTTP. Times run from the start of the last process. Each cell is one run. The old build had
1,273 volumes on a disk, and the new one 873 in tmpfs, so compare the failures and not the times.

| Case | Failed reads before; start of the last one | Failed reads after | Slowest read after |
| --- | --- | --- | --- |
| All nodes restart | 0 | 0 | 0.7 s |
| 12 servers restart; 4 and the masters stay down | 0 | 0 | 0.6 s |
| The same, with those paused | 0 | 0 | 1.2 s |
| The same, 11 on new addresses, and the 12th starts 2 s later | 6; 2.0 s | 0 | 1.9 s |
| 12 restart on new addresses, with the masters | 8; 1.0 s | 0 | 1.7 s |
| The same, with 1 master of 3 | 329, until the others returned | 0 | 1.4 s |
| All restart, 4 on old disks | 0 | 0 | 2.4 s |
| All restart; 2 servers and all masters wiped | 291; 3.3 s | 0 | 0.9 s |
| 2 servers wiped, no master | 906, until the masters returned | 0 | 0.8 s |

The times over 1 s are mostly CPU: in the 2.4 s case, one pass of `/healthz` over the servers took 1.1 s. The profile is flat, with
dials, first polls and the waiting reads. With 175 volumes and 53 reads a second, the slowest read took 0.27 s with 4 old disks,
0.15 to 0.19 s with 4 servers down, and 0.87 s with 4 paused. We did not repeat the audit on separate machines.

We had guessed that suspect marks and the retry interval of polls cost most of the time. They do not: a restarted server polls
its peers, each polls back at once, and the reply clears the mark.

## Finding servers

| Cause | Change |
| --- | --- |
| Only a leader's commit spread addresses, and a restarted or wiped master listed none | Every master lists the servers that have called it, and takes part in gossip |
| Gossip only pulled, so a moved server had to draw the one valid address: 8 s on average with 16 servers | It also pushes, and is fast again after each correction |
| A wiped server refused gossip, because it has no cluster ID | It accepts a peer that names one of its masters. It does not take that ID, because the leader recognizes an empty server by its lack |
| The first map pull followed a 2 s timeout for each silent master | Pulls run beside the watch, and one that adds volumes starts the next |
| "No server knows the volume" was final, even from an empty map | It is retried while only partial maps have answered |

A steady round of gossip asked one random master. With 2 of 3 silent, some of 11 moved servers took several rounds to reach the third, and
`TestMovedServersFindEachOtherThroughOneLateNode` once exceeded 2 s on a loaded machine. Such a round now asks all masters. That test's first read went from
1.37 to 1.40 s (8 runs) to 0.73 to 0.79 s (6 runs, not alternated). We had first blamed the bootstrap's wait for silent masters; shortening it gained nothing.

A map on disk would make a restart independent of pulls, but adds a format and does not help a wiped server.

## Scanning logs

The audit's volumes were small, which hid the largest cost. A start read each frame header of each log in turn, and answered
nothing meanwhile. A cold 3 GB log with 10,000 photos took 3.06, 1.44 and 2.42 s, so a full one would take 14 to 31 s.

Walking 32 segments at once to fill the page cache gave 0.61, 0.36 and 0.65 s in alternating runs. The scan also runs beside the
other services now, so only the photos of that log wait. An index checkpoint would remove that wait too, but is a new format.

## A distant client

A call on a new connection took 3 round trips with a token, and 4 with TLS too. A cold read made three such calls in turn: bootstrap,
lookup and read. The table has 5 runs each, with 14 servers of which 4 are silent, 2 silent bootstrap addresses, 120 ms and no TLS.

| Build | Cold | Every cached address is silent |
| --- | --- | --- |
| Before | 0.95 to 1.10 s | 2.00 to 2.22 s |
| The bootstrap returns the route | 1.32 to 1.60 s | 1.98 to 2.09 s |
| It also starts after 200 ms of silence, and a late route is probed on all members | 1.03 to 1.77 s | 1.79 to 1.97 s |

The first change alone was a loss here. With 14 servers, the lookup's fan-out had opened a connection to every member, which the
probes now do in a cluster of any size. The early bootstrap made 8 of 60 cold clients ask a master twice, so it is skipped
for 5 s after a bootstrap.

Over TLS, the first request follows the token without waiting. Without TLS it still waits: that reply is what holds a dial's slot
until an overloaded server has accepted the connection.

## A power loss of every machine

The audit's finding 8 is reduced, and is still open.

### Where the time goes

In the 10 restarts of its history, servers began to serve 0.1 to 1.0 s after their start, and half of the waiting reads had ended
about 1 s after it. The late HTTP reads were concentrated on a few servers, which suggested CPU and not a timeout.

We reproduced that with a CPU quota for each server, `GOMAXPROCS=1`, 250 to 280 shards on each, a cold page cache, a 3.5 s outage and the
audit's load. The processes were killed, so their connections were reset; half-open connections were not tested.
A start costs a server about 330 ms of CPU even without load. In a profile, loading journals and shard headers was a quarter, and the
queries of the catch-up over a third. Each of its three rounds queries every volume on every peer.

Load adds a feedback loop. A connection carries one call, so slow replies make callers dial, and the handshakes slow the replies and the polls.
20 servers accepted 1,057 connections from nodes in the 4 s after an almost idle start, and 5,600 to 6,500 in a bad one under load. About
a third of the CPU samples were in system calls, spread over all kinds of requests.

### Options

*Uniform* is 20 servers with 0.17 of a core each at about 450 reads a second. *Uneven* is 11 servers with 0.27 and 3 with 0.125, at about 360; its
start times resemble the audit's. Each number counts the reads over 2 s in one restart, of about 2,000 that began in its first 4 s.
Builds in one group ran alternately. The machine was shared and its speed varied widely, so compare only within a group.

| Group | Build | Uniform | Uneven |
| --- | --- | --- | --- |
| 1 | Before | 14, 344, 88, 44, 37, 3; 14 failed | 0, 0, 0, 0, 1, 3 |
| 1 | **One dial at a time to a new or slow node** | 6, 2, 0, 7, 0, 4; none failed | 20, 11, 2, 0, 1, 0 |
| 2 | Before | 245, 98, 58, 0, 2, 0; 2 failed | 7, 1, 9, 0, 0, 7 |
| 2 | One dial, and HTTP requests wait up to 1 s for the catch-up | 15, 0, 3, 2, 5, 1; 1 failed | 9, 13, 19, 4, 12, 6 |
| 2 | The same, and only awaited volumes announce their catch-up | 20, 2, 0, 0, 0, 1 | |
| 3 | One dial | 5, 1, 22, 41 | 2, 0, 1, 2 |
| 3 | One dial, and HTTP requests wait for the first grant | 3, 11, 34, 12 | 11, 9, 7, 9 |

We kept the dial limit alone. In group 1 it took the slowest uniform read from 3.85 to 2.47 s. It shows no gain in the uneven case,
where the slowest went from 2.40 to 2.68 s, and the two bad restarts were also the two with the slowest loading.
Clients keep 8 dials, because they cannot tell queueing from distance.

Holding HTTP requests looked like the largest gain at first, because it also breaks the loop. Beside the dial limit it adds nothing,
and on a slow server it delays reads that its peers could answer. Fewer announcements cut the bytes of polls by 15 to 30%, with no gain
beyond the noise, and delay the first lease of an unread volume. Two more experiments, of two restarts each, gained nothing: a wait for a lease
that outlasts 750 ms during the start, and coordinators that decline while the owner is not suspect.

### Journals were rewritten

The measurements above killed the processes, which hid a cost that only a power loss has. An append updates the journal's synced size
without a second sync, so after a power loss every recently appended file has valid records beyond that size. The start took them
for an interrupted append and rewrote the file: a create, two syncs and a rename, before the server answered anything.

We found it with 20 servers of 250 shards on 7 shared cores, each on its own ext4 disk that drops unsynced writes. Loading journals took 0.4 to 1.0 s
of the 0.9 to 1.6 s until the median server had caught up, and the rewrites were 11% of all CPU samples of the first 2 s.

The start now writes those records again in place and syncs once. `BenchmarkOpenAfterPowerLoss` (470 journals of 10,000 tombstones, cold, 4 threads, 5 alternating runs)
went from 467 ms (455 to 617) to 295 ms (267 to 316). In the cluster, 2 of 7 restarts had reads over 2 s before and 0 of 4 after, but those runs were not alternated, and the machine's load varied.

| Rejected | Why |
| --- | --- |
| No sync at start | A killed process can leave records in the page cache, and grants would rely on them |
| A sync without the write | After a failed sync Linux marks the pages clean, so the next one proves nothing |
| Opening shard files on first use | It is a fifth of the CPU before the catch-up ends, but every inventory and drop would have to wait for it. Not built |

### Reads that failed at exactly 2 s

The audit's 3 failed reads were cold. They ended at 2.0 s with the error of their first search, which a later success did not clear, so the message
hid what had happened since. We infer that the route arrived late and the saturated members were still suspect when the retry window ended.
The window now starts again at a read's first new route, and the error is that of the latest search. Such a read succeeds, but it is still slow.

### What remains

- HTTP reads through a server with about an eighth of a core take up to 2.7 s. That server is saturated for 3 s or more.
- Equal digests could stand for all queries of the catch-up. One delete in flight defeats a single digest, so that needs one for each group of volumes.
- The searches of reads that waited through the outage send 1,500 to 3,400 lookups, which find nothing new.
- In one restart, 5 reads failed because their logs had not caught up. The scan of a log may be slow on a saturated CPU; we did not trace it.
