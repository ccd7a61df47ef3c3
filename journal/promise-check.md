# Independent check of the promises

The check was written independently of the store. It shares no code with `internal/bench/history` or
`internal/bench`, and uses only the public client, HTTP, the command line and the documented file format.

## Promises

| Promise | Source | Violation in the history |
| --- | --- | --- |
| An acknowledged upload is saved, also through a power loss | Requirements, `api.md` | A 404 before any delete was invoked, or a failure in the final audit |
| A read is exact or an explicit error | Requirements, `api.md` | Wrong bytes, length, content type or status, for GET, ranges and HEAD |
| A deleted photo never returns | Requirements, `deletes.md` | A success, 304 included, that started after the acknowledgement |
| With 10 shards reachable, a read takes at most 2 s, with any cache and without masters | Requirements, `read-path.md` | A failed or slower read |
| A repeated delete succeeds | `api.md` | A 404 for the delete of an acknowledged upload |
| Volumes return to 14 shards, also after the loss of all master disks | `lifecycle.md` | A volume without 14 valid shard files on 14 servers |

## Method

22 virtual machines: 3 masters and 18 servers in 5 racks with 2 cores each, and an 8-core client. The masters ran with
`--volume-size 24MiB --repair-delay 9s`. The data fitted in the page cache. The network is a user-space tunnel that
takes about as much CPU as the server, so overload starts earlier than on real hardware.

The load is open loop: 35 uploads, 10 deletes and about 800 reads a second. Reads favor the oldest or the newest
photos, or are uniform. They use 6 warm clients, their empty clones, new clients, 100 clients that are idle for 50 s
on average, and HTTP to every server, faulted ones included. Each upload is read at once. Each delete is followed at
once by 3 such reads and one on each of the 18 servers. Seals, rebalances, scrubs and compactions run in a loop.

The first three promises have no exemption. The fourth is not checked while all servers are down or split 8 to 10
(plus 1 or 2 s), or for HTTP to a server that is itself stopped or disconnected (plus 3 s). A synthetic history with one
violation of each read check made the checker report all five. A separate program recomputes the block checksums of
every shard file, and verifies the Reed-Solomon parity of the XOR folds of a volume's 14 shards.

| | First cluster | Second cluster |
| --- | --- | --- |
| Minutes of faults | 29 | 8 |
| Acknowledged uploads; deleted photos | 62,427; 15,588 | 17,217; 4,169 |
| Reads, without the audit | 1,607,994 | 408,685 |
| Wrong reads, false 404s, returned deletes | 0 | 0 |
| Photos that fail the audit | 269, in 7 volumes: finding 2 | 0 |
| Sealed volumes with 14 valid shards at the end | 722 of 729 | 163 of 163 |

| Fault, both clusters | Count |
| --- | --- |
| Server killed; paused; restarted on a new address | 134; 133; 73 |
| Server disk full; wiped; rolled back; corrupted | 90; 20; 24; 13 |
| Server clock moved by 3 s to 1 day, in either direction | 75 |
| Master killed, paused, full, wiped, rolled back, or its clock moved | 91 |
| Partitions: two-way, one-way and partial, most with a master | 27 |
| Slow disks on a rack; packet loss or delay | 5; 10 |
| Power loss of a rack; of all servers and masters | 3; 6 |

## Periods

| Period | Seconds | Build | Failed or slow reads |
| --- | --- | --- | --- |
| 1 | 420 | `51f0165` | 0 |
| 2 | 470 | `cbab68a` | 18 slow (finding 5). 35 failed with no known address answering |
| 3 | 343, stopped early | `71a8c8f` | About 85,000 until the next restart (finding 1) |
| 4 | 84 | `5e32eef` before a rebase | 107. The sampled failures name shards that were still missing (finding 2) |
| 5 | 427 | `7ff5a0b` before a rebase | 11 (finding 3), 115 (finding 5), 10 (finding 6), 28 during an unfinished repair, 3 of deleted photos |
| 6, second cluster | 479 | `b6643e7` | 0 |

Periods 3 to 5 combine faults, such as a power loss of all nodes with 4 server disks and all master disks wiped.
Period 6 draws from the faults of period 2. The counts of period 5 omit the 7 volumes of finding 2.

Three groups of reports were not the store's fault:

- The 35 failures of period 2 came from 8 clients that had been idle since before all 18 servers changed their
  addresses, while all masters were down.
- The 28 reads of period 5 followed the loss of 4 more servers during the repair of 4 wiped ones. Each of the 4 volumes
  that we traced still had 2 or 3 wiped members.
- 18 HTTP requests were refused by a server that was restarting for an upgrade.

An early check also reported one false 404, because the recorder wrote a delete only when it ended. The complete
history showed the concurrent delete. The recorder now writes the invocation too.

## Findings

### 1. A lease outage sustained itself (fixed)

A 14-second partition split the servers 8 to 10. After it healed, about 90% of the reads failed for 4 minutes, also
with no fault in force and after a restart of every node. Each server opened about 1,000 connections a second, most
goroutines were dialing or in a handshake, and one server counted 18,063 accept queue overflows. Sync polls shared
those pools and queues, so they timed out and no lease returned.

| Amplifier | Fix |
| --- | --- |
| After `no_lease`, every round asked all 14 coordinators: 165 requests for one read in the regression test | After 5 such members, one coordinator per round, and more only within the hedge budget: at most 30 |
| Each of those coordinators fetched 10 ranges | At most 8 reconstructions without a lease per process |
| A delete called each silent member every 250 ms, on a new connection | At most 3 unanswered calls per member |
| Every call that found no idle connection dialed | At most 8 dials per address. A waiting call takes a returned connection |
| Polls competed for those connections | Polls have their own |

With the first three (`5e32eef`), the same partition ended with reads recovering within about 2 s. The last two
(`7ff5a0b`) gave the same recovery with 580 volumes; their separate gain was not measured. Two earlier periods with at
most 4 isolated servers had shown nothing like this: the trigger is an outage beyond the tolerance.

### 2. The outage blocked repair, and 7 volumes exceeded the tolerance (fixed)

During finding 1, the schedule rolled back 4 disks. It corrupted files on 2 other servers 37 s later, assuming that
repair had finished. In 7 volumes, a block was then missing in 4 shards and corrupt in a fifth. Their reads failed
explicitly, and `status` showed them as unreadable.

One undecodable 4 KiB block failed the whole rebuild, so such a volume regained no redundancy for its other
photos. We did not run `salvage`. The next wipe left 7 or 8 shards, and 269 of their 596 live photos unreadable.

| Option | Result |
| --- | --- |
| Rebuild with a hole at that block | Rejected on paper: intact photos at the same offset of other shards would keep one copy |
| Encode the decodable photos, and drop the old generation | Destroys what a returning server could complete |
| The same, but retain the old generation and merge it back (chosen) | Doubles the volume's space until then. The list is in the shard header, so it survives the loss of the masters |

`TestUndecodableBlockCostsOnlyItsPhotoUntilAServerReturns` timed out before the change. Generations now ascend, which
lets `bellstore acknowledge` tell a later loss from an accepted one. The [release of a retained generation](deleted-bytes.md) came later.

### 3. A cold reader trusted a node with an empty disk (fixed)

Such a node lists few servers, or only itself. The bootstrap ended at the first list, so reads failed at once with "no
server that answered knows the volume". It now continues until a list has 14 servers, and keeps the longest (`b6643e7`).

### 4. `status` reported possible loss in volumes that never held a photo (fixed)

A volume that was created just after one of its replicas failed was sealed with an incomplete index. Nine of them made
the cluster `INCOMPLETE`. `68b8ec6`, made independently, counts only volumes that have acknowledged an upload. Eight
volumes with photos were still `incomplete` after a power loss with wiped replicas. The audit found all their photos.

### 5. Reads are slow just after all servers restart (partly fixed)

Twice, with 4 servers also down or rolled back and 300 to 730 volumes, reads that started within 3 s of the restart
took up to 3.6 s, and 2 failed. We suspect CPU saturation by the catch-up and the waiting reads, but have not shown it.

One cause was the order of the catch-up. With 1,024 volumes, a read of the last one waited for 7 rounds of polls. It now
waits for at most 2 (`TestVolumeWithAWaitingReadCatchesUpFirst`), and polls no longer wait for the journal writes of a
rolled-back server. A gain in read latency is not shown. With 700 volumes and 18 processes on 8 shared cores, the
slowest read took about as long as the servers took to become ready. In 3 paired runs it took 2.4 to 3.6 s before and
1.7 to 2.9 s after with 4 rolled back, and 1.8 to 2.1 s before and 0.9 to 2.0 s after with 4 down. One pair was worse.
The check on separate machines has not been repeated.

### 6. Four failed servers leave no slack for a slow survivor (fixed for slow disks)

With 4 servers down, repair running, and the disks of 2 more limited to 100 operations a second, 3 reads failed with
`no_lease` and 5 took up to 2.9 s. The probable cause is that each repair epoch must be synced by all 10 remaining
members before any of them has a lease. With 4 servers failing and 120 ms added at the client, 2 reads took up to 2.4 s.

`TestReadsMeetTheirBoundDuringARepairWithTwoSlowSurvivors` reproduces the first case with 60 volumes and serial syncs of
100 ms. The second case is not examined. Each row includes those above it.

| Change | Slowest read, or first one past the bound | Longest wait for a sync |
| --- | --- | --- |
| None | Failed after 2.5 s | |
| A poll waits at most 25 ms for journal writes, so other volumes keep their grants | 2.2 s | |
| The master limits the epochs that wait for one server | 2.0 and 2.5 s | 3.5 s |
| A server writes 2 placements at a time, and any waiting read skips that queue | 1.2 to 1.9 s, 3 runs | 1.9 s |
| Only a peer's read skips it, and only if 11 or fewer members answer polls | 0.8 to 1.2 s, 8 runs | 1.0 s |

We expected the master's limit to suffice. But a half-repaired volume has a quorum without the slow members, so its
epochs passed the limit and filled their queues. Applied to every volume, the limit also made an operation time out in
a scheduler test with 200 servers, so it covers only volumes with 11 or fewer live members. It fell from 8 to 4 in the
last row. Shard installs still share the disk's queue, so syncs much slower than 100 ms can exceed the bound.

## Check of 77011d3

A new recorder and checker, by an author who wrote none of the store. They are outside the repository, and use only the `client` package, HTTPS,
the gateway, the command line and the documented file names. The promises are those of [the third check](listing-audit.md#promises), and two more:
the bytes of a deleted photo are on no disk after a compaction, and an upgrade from b3288a9 fails requests only while the nodes are stopped.

### Method

3 masters, 20 servers in 5 racks with 2 directories each, a gateway and the clients share 12 cores of one machine, with a cluster key,
`--volume-size 16MiB` and `--repair-delay 7s`. The data fits in the page cache. The load is open loop: 900 reads, 25 uploads of 1 byte to 10 MB, and about 8 deletes a second.
Each upload is followed by 2 reads, and each delete by 6. Some reads and deletes name an ID with one flipped bit. Two loops list all photos, and others seal, rebalance, compact and drain.
Run 2 has 4 MiB volumes, 600 reads and 40 uploads a second.

| Target | Faults |
| --- | --- |
| 4 servers of 2 racks | Killed, paused, on new or swapped addresses, wiped, one directory wiped, on disks that are seconds or minutes old, shards, logs and journals corrupted, truncated or removed, a mixture, and a rotation over 8 servers |
| Masters, beside most of those | All killed, paused, wiped or on old disks. The leader killed, paused or wiped |
| All nodes | Paused. Killed and restarted: as they were, without masters, without 4 servers, with 4 old disks, with new server addresses, or all on new addresses with empty masters |
| Beyond the tolerance | 7 servers killed |

The next fault starts once `status` and the file names on the disks both show full redundancy. Only availability has exemptions, from the fault log:
over 4 servers are down, the HTTP server itself is, or a new or idle client has no master to ask. At the end, all photos are read, all volumes are sealed and compacted,
every file is searched for the photos' first 32 bytes, and all photos are read again without the masters and 4 random servers.
We planted 12 violations in a real history, one at a time, and the checker reported each.

### Runs

| Run | 1 | Upgrade | 2 | Final |
| --- | --- | --- | --- | --- |
| Commit | `8c79951` | `b3288a9`, then `2834ab9` | `77011d3` | `77011d3` |
| Seed of the faults | 410199959 | 723412141 | 85434845 | 2060489857 |
| Minutes of load | 10 | 4 | 8 | 21 |
| Faults; of them with a fault of masters beside it | 52; 26 | 8; 2 | 25; 12 | 71; 28 |
| Corrupted shard files | 518 | 72 | 534 | 2,012 |
| Acknowledged uploads | 15,348 | 5,839 | 17,738 | 31,348 |
| Deleted photos | 4,344 | 1,134 | 5,402 | 9,192 |
| Reads | 687,232 | 260,497 | 422,376 | 1,394,822 |
| Of them, after an acknowledged delete | 167,784 | 36,893 | 125,113 | 393,986 |
| Complete listings | 173 | 32 | 101 | 329 |
| Lost uploads, false 404s, wrong answers, returned deletes, wrong listings, deleted bytes on a disk, exits of a node | 0 | 0 | 0 | 0 |
| Reads judged for availability | 463,990 | 209,491 | 263,933 | 911,759 |
| Failed; over 2 s | **2; 45** | 0; 0 | **29**; 0 | **1**; 0 |
| Their p99, s | 0.57 | 0.26 | 0.26 | 0.33 |
| Uploads or deletes that failed without an exemption or a master down | 0 | 0 | 0 | 0 |
| Listings that failed within the tolerance | **1** | 0 | **1** | **1** |
| Longest time until full redundancy, s | 30 | 10 | 77 | 77 |

In run 2, one more read started in a pause of all nodes, and ended over 2 s after it. The last listings had 3, 0, 30 and 3 photos without an acknowledgement.
Each came from an HTTP upload whose server was killed during the request.

The upgrade followed steps 2 and 3 of the changelog under load, with one server dead for 8 s, after 3,481 uploads and 410 deletes. The old client was replaced by the new one,
and half of the HTTP requests kept the old token. The nodes were stopped for 2.7 s. No request that started afterwards failed until the next fault, every photo was read back,
and a scrub found no corrupt file. The steps for systemd, nginx, Prometheus and salvage were not run.

### Reads fail just after all nodes resume (open)

This is [finding 5 of the third check](listing-audit.md#5-a-read-fails-just-after-all-servers-resume-open). It caused 1 failure in run 1, 11 in run 2, and the only one of the final run, which had 4 such pauses.
A trace of the peer table and a CPU profile of the clients show three steps:

1. The 4 to 7 requests that waited through a 5 s pause raise the peer's average delay to 1 to 2.5 s. The congestion window then holds one call, and each reply removes only an eighth of the average.
2. The backlog needs new connections. TLS handshakes were 31% of the clients' CPU in the 1.2 s after the resume, and the cores were 80 to 97% busy.
   A traced call held the one slot for 0.57 s, of which its request took 0.13 s.
3. A read that has waited 1 s for the window counts as refused. The inflated estimates put its next attempt past the deadline, so it fails with up to half of its 2 s unused.

| Build and load, 5 pauses of 5 s each, in this order | Failed reads that started after the resume |
| --- | --- |
| Unchanged, with all reads through Go clients | 0 |
| Unchanged | 0 |
| Each sample of the delay capped at 1 s | 32 |
| Unchanged | 34 |

The cap shows no gain, and was not kept. A wait for the window until the read's deadline would probably turn these failures into successes. It would also double the queue of
every overload, so it needs the overload and bad-day measurements. We did not try it.

### Failures that the manual allows

- **`list` without a master.** In three final audits, 16 of the 20 servers answered, but the cluster had also had 10 to 20 servers that were since wiped and drained.
  The listing failed explicitly, as [bulk.md](../docs/bulk.md#list) says. Any cluster that has replaced 10 servers is in that state for good.
- **HTTP through a wiped server without a master.** On a new address no peer calls it, so it knows no address that answers. It was not ready, and 18 reads of run 2 got 503.
  In run 1, 4 such reads took 2.1 s while the masters were paused.

### Errors of the check

- In run 1, each node had its own scheduler autogroup, so a restart of all nodes starved the recorder for over a second. 41 reads were slow in those periods, and we attribute 1 failure to a client that had just been replaced.
  After the correction, 52 restarts of all nodes had no failed or slow read.
- The first search of the disks looked for a marker and a counter. It found a "deleted photo" in a parity shard of another volume, because a sum of markers can be one too. It now compares content.

### Not covered

Power losses, partitions, slow or full disks, clocks, cloned servers, more than one machine, volumes of real size, overload, salvage and key rotation.
Operations were load, and their results were not judged: in the final run, 106 finished, 20 failed because the masters were down or had lost their log, and the recorder stopped waiting for 49 after 25 s.

## Check of e460058

Another new recorder and checker outside the repository, by an author who had written none of the store, for the [same promises](listing-audit.md#promises).
They use only the `client` package, HTTPS, the gateway, the command line and the documented file names. The checker reported each of 19 planted violations.

### Method with partitions

3 masters, 20 servers in 5 racks and a gateway share 12 cores of one machine, and the recorder has 4 more. Each has its own network namespace, and nftables filters the packets between them.
They use a cluster key, TLS, `--volume-size 16MiB` and `--repair-delay 7s`. Other work loaded the rest of the machine, and in some earlier runs these cores too. Steal time was 9% in the final run.
The load is open loop: 900 reads, 22 uploads of 1 byte to 8 MB and about 10 single or batch deletes a second, with reads after each write. Loops list, seal, rebalance, compact and drain.
A key rotation advances about once a minute, during a fault. The data is in the page cache, except in the disk faults.

| Faults in the final run | Kinds |
| --- | --- |
| 55 partitions | 4 servers cut from all, from nodes, peers or clients. One-way packets or calls, resets, 20% loss, loss of large packets, flapping, single links, old disks behind a partition, and the leader in a minority or cut one way |
| 25 server faults | 4 killed, paused, wiped, corrupted, on old disks, or on new or swapped addresses |
| 9 disk faults | All shards and logs evicted 5 times a second. Up to 4 disks capped at 10 reads a second, or all at 400 |
| 48 total outages | All nodes paused, partitioned, split in two, or restarted: also on new or swapped addresses, and with late, absent or empty masters |

25 of them also had a fault of the masters. Availability is not judged for a read that overlaps a total outage, or a fault of the HTTP server that it calls.
An outage ends with the signal, the removal of the rules, or the last answer to `/healthz`. At the end, all photos are read, and again without the masters and 4 servers.

### Results

| Run | First | Final | Repeat |
| --- | --- | --- | --- |
| Commit | `d3ac425` | `e460058` | `92b1b54` |
| Seed of the faults | 199447464 | 4012054480 | 3234387865 |
| Minutes; faults; key rotation steps | 13; 66; 13 | 30; 137; 30 | 7; 35; 7 |
| Acknowledged uploads; deleted photos | 16,231; 6,599 | 36,973; 15,950 | 8,642; 3,705 |
| Reads; of them after an acknowledged delete | 823,717; 137,850 | 1,883,881; 321,552 | 439,846; 73,266 |
| Complete listings | 107 | 254 | 72 |
| Lost uploads, false 404s, wrong answers, returned deletes, wrong listings, exits of a node | 0 | 0 | 0 |
| Reads judged for availability | 580,734 | 1,313,310 | 308,980 |
| Failed; over 2 s, just after a total outage | **202; 26** | **323; 920** | **70; 95** |
| Failed; over 2 s, otherwise | **1; 2** | 0; 0 | 0; 0 |

Seven more runs repeated selected faults, three of them with 6 or 8 MiB volumes. Their 2.5 million reads had no wrong answer of any kind either.

| Finding | Measured | Cause and state |
| --- | --- | --- |
| Reads fail in the 2 s after a total outage | Final run: 178 after 7 of 8 restarts on new addresses with late masters, 111 after 4 of 7 total partitions, and 34 after 2 of 10 pauses. Successes took up to 3.9 s. The other 23 outages had none | **Open.** The backlog saturates the cores, with 20 to 28% in TLS handshakes, and reads time out in the congestion window. At 250 reads a second, 22 outages had none (`ae3465b`, seed 2152480621) |
| Reads fail beside 4 slow disks | `8d131af`, seed 1189593513: 50 failed in 7 of 16 faults, some on idle cores, and 15 took up to 5.1 s | **Open.** After a refusal, the next attempt waits 4 times its estimate. If that is past the deadline, the read fails at once, often at 0.5 s. We suspect that one slow body resets a quiet router's typical rate. `e1559c2` fixed the case of a move between two slow disks |
| Slow reads with 20% packet loss on 4 servers | 6 in 7 faults before `d81eb70`. After it, 9 in 24, of up to 3.7 s | **Open.** A transfer that makes slow progress is hedged late or never. In three traces, the next option had an estimate of seconds |
| Reads fail as a partition ends | 3 through a server that had just rejoined (`ae3465b`, seed 1529312708), and 1 in a flapping partition | **Open.** Cores were about 90% busy. Not reproduced |
| A listing continued for 13 minutes after `Close` | First run | Fixed in `67284c0` |

In the final run, 2 deletes timed out while their client reached servers that were cut from their peers, as the guarantees allow.

### Errors of this check

- In a total partition, the recorder's HTTP client opens a connection for each read, which starves the Go clients in its process. Interleaved on `421ac06`, reads failed
  after 6 of 9 partitions with that backlog, and after 0 of 8 without. The final run has both kinds, and 107 of its 111 such failures had the backlog, as did all 70 of the repeat.
- The check of an unfinished history showed false 404s, because deletes in flight had no record yet. The complete history had none.
- In one run, the exit of the recorder's shell sent SIGHUP to all paused nodes. The reads that then failed are not counted above.

Not covered: power losses, slow syncs, full disks, network delay (the kernel lacks netem), clocks, cloned servers, several machines, volumes of real size, overload, salvage, upgrades and the erasure of deleted bytes.
Operations were load, and their results were not judged: in the final run, 125 finished, 36 failed, and the recorder stopped waiting for 55.
