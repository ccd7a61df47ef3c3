# Audit of the release

This repeats the [independent check](promise-check.md) with a new recorder, checker and shard verifier, and new seeds. They were written
independently of the store, and use only the public client, HTTP, the command line and the documented file formats.

## Promises and evidence

The [latest run](#a-core-for-each-node) was on `0a18dcf`. **It gave no wrong answer, lost nothing and failed no read within the tolerance, but 95 reads took over 2 s.**
The rest of this page is about earlier commits. The [final run](#the-final-run) of that series was on `66d272b`, on shared cores: 4 reads failed
and 370 took over 2 s. The last run on separate machines was on `edbce23`.

| Promise | Source | Evidence, from the final run unless stated |
| --- | --- | --- |
| An acknowledged upload is saved, also through a power loss | Requirements, `api.md`, `operations.md` | Each of 27,642 was read through the client and HTTP after the faults: 0 failures |
| No 404 without a delete | `guarantees.md` | 0 in 1,062,902 reads |
| A read is exact or an explicit error | Requirements, README | 0 differences in bytes, length, type, status, `Content-Range` or `ETag` |
| A deleted photo never returns, also for HEAD, 304 and a hot photo | Requirements, `deletes.md` | 0 of 337,603 reads after an acknowledged delete |
| Reads succeed with 4 shards lost, corrupt or unreachable, with or without masters | Requirements, README | **Violated**: 3 failed after a total restart, and 1 beside slow disks. Findings 8 and 12 |
| With 10 shards reachable, a read takes at most 2 s, whatever is cached | Requirements, `read-path.md` | **Violated**: 259 were slower after total restarts, and 111 beside slow disks. Findings 8 and 12 |
| Deletes need no master, and can be repeated | README, `api.md` | No 404. Within the tolerance, 28 attempts failed: finding 10 |
| Errors have a documented status or class, and each 503 has `Retry-After` | `api.md`, `client.md` | 0 others |
| Volumes return to 14 shards on 14 servers with no operator, at most 4 in a rack, also after the loss of master disks | `guarantees.md`, `lifecycle.md` | 918 of 918, by checksums and parity. One empty volume stayed `incomplete` |
| A rolling upgrade keeps the data and fails no request through the Go client | `operations.md` | 0 failures in 3 upgrades from `836e3b9`, one with that commit's client, and in one from `d29751a` to `0aeda45` |
| Compaction erases a deleted photo's bytes, and those of its abandoned attempts | `guarantees.md` | 0 of 8,304 stayed. In an earlier run, 1 did with the old client, which cancels no attempts |
| Statuses, headers, size limits, scopes, token expiry, TLS, key rotation, exit codes, metric names, `put` resumption, `move`, `drain`, `check-stop`, salvage, `--max-garbage-age`, and no IDs or tokens in logs | `api.md`, `cli.md`, `security.md`, `operations.md` | 112 checks without load pass on `66d272b`. See finding 11 |
| Two directories per server, a replaced disk, a failed directory, disks on a new address, a master on a new address, a new server, an undecodable block and `acknowledge --drop-files` | `operations.md`, `lifecycle.md` | 35 checks without load pass on `66d272b` |

The 9 runs up to `71d166e` had another 136,677 acknowledged uploads, 35,431 deleted photos and 5,555,403 reads, also with no loss or wrong answer.

Not checked: overload and the limits on queues, memory and transfer rates; frozen monotonic clocks; wrong wall clocks after `edbce23`; a hung
directory beside a working one; TLS under random faults; the files in `deploy/`; volumes over 16 MiB under faults; job limits and pacing; and
the performance figures. [The runs on 300 machines](real-machines.md) cover overload.

## Method

The recorder writes each invocation and its result, with a SHA-256 digest. A separate pass judges the history. It reports each of 15
violations planted in a synthetic history, and none of its legal races. The disk check reports an altered parity, a missing shard, and
deleted photos before their compaction.

The load is open loop, from the page cache, and latency counts from the scheduled start. Photos have 1 byte to 6 MiB, and are uploaded through
the client and as raw, chunked and multipart HTTP. Reads use 4 warm clients, empty clones, new clients, 40 mostly idle clients, and HTTP to
every server: GET, HEAD, ranges and `If-None-Match`. A fifth go to one hot photo, which is deleted after 4 to 11 s and read for 2 s more.
Each upload is read at once, and each delete is followed by 13 concurrent reads. Seals, rebalances, compactions and drains run in a loop.
Volumes have 16 MiB, the repair delay is 10 or 12 s, the scrub interval 90 or 120 s, and the maximum garbage age 10 minutes.

At most 4 servers in 2 racks fail at once, except in the deliberate total outages. Wipes, rollbacks and corruption stay within a set of 4,
which changes only after a scrub and its repairs. Masters fail independently, all 3 at once too. After the last fault no operation is started
until the disks have been scanned, so reads and the background scrub have to find what is left.

The checks for wrong bytes, false 404s and returned deletes have no exemption. Success and the 2-second bound are not checked for:

- A request that overlaps a time with more than 4 servers, or more than 2 racks, impaired. Slow disks and wrong clocks do not count.
  That time ends when the processes are started, with no allowance for their start-up.
- HTTP to a server that is itself stopped or disconnected, plus 1 s for connection errors.

Reads of a photo whose delete has been invoked are reported apart; none failed or was slow up to `71d166e`. Photos under 32 bytes have no marker, so the
search for deleted bytes omits them.

## Runs on one machine

The nodes and the recorder shared 12 or 16 cores with other work, at 28 uploads and about 900 reads a second. The data was on tmpfs.

| Seed | Commit | Servers | Uploads | Deleted | Reads | Violations in the history | Slowest read | Volumes with 14 valid shards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | `bc045a8` | 20 | 9,907 | 2,463 | 381,084 | 0 | 0.81 s | 95 of 95 |
| 7202 | `41017d8`, upgraded | 16 | 11,625 | 2,877 | 473,926 | 0 | 0.93 s | 124 of 124 |
| 7404 | `41017d8` | 20 | 14,326 | 3,566 | 582,138 | 0 | 1.53 s | 162 of 162 |
| 7505 | `b792a4f`, upgraded, old client | 16 | 11,964 | 2,989 | 491,277 | 0 | 0.90 s | 145 of 145 |
| 7606 | `1d082fb` | 20 | 16,194 | 3,940 | 658,386 | 0 | 0.78 s | 163 of 163 |
| 8707 | `edbce23`, upgraded | 20 | 12,587 | 3,094 | 509,680 | 0 | 1.29 s | 137 of 137 |
| 9308 | `71d166e` | 20 | 7,578 | 1,861 | 308,501 | 0 | 1.02 s | 80 of 80 |

Servers had 217 kills, 73 SIGTERMs, 89 pauses, 51 address changes, 27 wipes, 65 rollbacks, 15 full disks, 43 partitions and 1,010 corrupted files.
Masters had 43 kills, 9 SIGTERMs, 26 pauses, 21 wipes, 11 rollbacks and 26 partitions. Besides, all nodes were killed at once 22 times.
123,510 reads were exempt from the success and time checks.

## Runs on separate machines

Each master and server had a virtual machine with one core, in racks of 4, over a user-space tunnel. The load was 14 uploads and about 450 reads a
second, and the median CPU use was 26 to 56%. A power loss drops unsynced writes. Partitions, slow disks and power losses followed a fixed
list, beside the random faults.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Commit | `77c89ba` | `edbce23` |
| Masters; servers; cores of the client | 3; 24; 4 | 3; 20; 3 |
| Seconds of faults | 1,830 | 1,810 |
| Acknowledged uploads; deleted photos; reads | 27,727; 7,416; 1,124,429 | 24,769; 7,225; 1,025,982 |
| Lost uploads, wrong reads, false 404s, returned deletes, process crashes | 0 | 0 |
| Reads exempt from the success and time checks | 36,554 | 41,521 |
| Other reads that failed; that took over 2 s | 38; 101 | 1; 12 |
| p50, p99 and p99.9 of the checked reads of undeleted photos, ms | 4.5, 83, 932 | 4.9, 180, 859 |
| Volumes with 14 valid shards, with no command | 429 of 429 | 396 of 396 |
| Deleted photos still on disk after a compaction | 0 of 7,367 | 0 of 7,184 |
| Finished encodes; rebuilds; shard copies | 1,302; 4,523; 9,732 | 1,328; 3,904; 7,648 |
| Server killed; paused; on a new address; stopped by SIGTERM | 85; 52; 29; 13 | 91; 30; 28; 5 |
| Server disk wiped; rolled back; full; files corrupted | 19; 33; 8; 899 | 19; 42; 12; 688 |
| Master killed; paused; wiped; rolled back | 41; 22; 14; 19 | 34; 28; 20; 19 |
| Clock moved by 1.5 s to 1 day | 79 | 79 |
| Partitions of 4 servers; of those, one-way; of the masters; into halves | 10; 4; 2; 1 | 9; 3; 2; 1 |
| Slow disks on a rack; packet loss and delay | 4; 1 | 6; 1 |
| Power loss of a rack; of all masters and servers | 2; 5 | 3; 5 |

## Runs in network namespaces

The fixes of findings 7 to 10 needed the faults of the separate machines. **In these runs all nodes share one machine**, with one kernel and one clock.

- 3 masters, 20 servers and the client each have a network namespace and a link to a router, which drops packets. For loss and delay,
  it drops 1% of one rack's packets and holds the others for 20 to 25 ms.
- The 23 nodes share 13 cores, and each is limited to one. They saturate those cores in a total restart.
- Each node has ext4 on a loop device, over a FUSE file in memory that limits reads, writes and flushes in arrival order. An append with
  `fdatasync` takes 2 ms without a limit, and 98, 233 and 458 ms at 100, 40 and 20 operations a second. The last also has a limit of 2 MiB/s.
- A power loss kills the processes with no FIN or reset, and drops the unsynced writes and the page cache. Until the restart, the host is
  silent, resets every packet, or refuses only new connections.
- The load is that of the separate machines, plus a read of a photo over 4 MiB every 2 s, and a second of extra deletes before each
  cut without slow disks. Extra uploads first create the volumes. The checker is unchanged.

A *slow cut* slows one rack's disks and starts a seal and a 5% rebalance. After 4 to 10 s, another rack is partitioned or loses power for 24 s.
A *new-volume cut* seals three times in 4 s, so that the leader creates volumes while the slow disks have a backlog, and cuts for 9 s.

### Controls and fixes

| Episodes | Commit | Failed reads | Reads over 2 s | Deletes that hung for 20 s |
| --- | --- | --- | --- | --- |
| 3 slow cuts | `d29751a`, the control | 2,538 | 183 | 0 |
| | `4487632` | 0 | 0 | 0 |
| 8 other slow cuts | `5cc2c42` | 137 | 7 | 3 |
| 3 power losses of a rack, with deletes in flight | `d29751a` | 0 | 0 | 13 |
| 2 of those, 6 slow cuts, packet loss and hung disks | `e545daa` | 0 | 0 | 0 |
| 6 new-volume cuts, from 150 volumes | `e545daa` | 381 | 54 | 0 |
| | `34f696b` | 0 | 4 | 0 |
| 3 total restarts at 250 shards per server, and 6 other episodes, on a busy machine | `d29751a` | 9 | 209 | 0 |
| 5 such restarts, on a quieter machine | `d29751a` | 0 | 0 | 0 |
| | `98fa74f` | 0 | 0 | 0 |

Finding 7 and the hung deletes of finding 10 reproduced, and their fixes removed them. Finding 8 depended on the machine's other work, so these controls do not show
that `98fa74f` helps. Finding 9 did not appear apart from other slow reads. Two runs of 6 minutes with random faults, on `3e14c41` and `16e5f6e`, had no violation.

### The final run

The first attempt failed, and was ended halfway for a fix. It has no final reads or disk check.

| | Seed 9416 | Seed 9517 |
| --- | --- | --- |
| Commit | `0dd453a` | `66d272b` |
| Seconds of faults | 900 | 1,820 |
| Acknowledged uploads; deleted photos; reads | 14,974; 4,854; 484,659 | 27,642; 8,355; 1,062,902 |
| Wrong reads, returned deletes | 0 | 0 |
| False 404s | [6 undecided](#errors-of-the-audit-itself) | 0 |
| Checked reads that failed; that took over 2 s | 215; 234 | 4; 370 |
| p50, p99 and p99.9 of the checked reads of undeleted photos, ms | 1.3, 554, 3,289 | 1.2, 493, 1,804 |

In seed 9517, 44,121 reads were exempt from the success and time checks. Of the reads of photos whose delete had been invoked, 1 failed and 67 were slow.
The servers grew from 210 to 640 shards each, and finished 2,264 encodes, 16,427 rebuilds and 30,145 copies. No process crashed. The faults were:

- 10 slow cuts, 3 new-volume cuts and 6 total restarts.
- 3 more power losses of a rack, 3 more partitions, 5 more periods of slow disks, 2 of packet loss, 4 disks that hung for 20 s, and 4 servers that swapped addresses.
- On servers: 23 kills, 5 SIGTERMs, 38 pauses, 18 address changes, 9 wipes, 28 rollbacks, 4 full disks, 21 partitions and 508 corrupted files.
- On masters: 13 kills, 5 pauses, 8 wipes, 7 rollbacks and 22 partitions.

## A core for each node

Seed 26512 repeats the plan of seed 9517 on `0a18dcf`, for 1,820 s of faults. The two later fixes had only the [shorter runs](#shorter-runs-on-the-last-code) below. A first start, seed 26411, was ended after
a minute with no violation, because it had 150 volumes in place of 300. The method differs in these ways:

- Each of the 23 nodes has its own core, the disk emulator and the injectors have 5, and the recorder 4. In every second, at least 8.8 cores were idle, and no node's
  core was saturated. Steal time was 0.1 cores at the median and 6.5 at most, or 0.31 of one core. The recorder's cores saturated only while all nodes were off.
- A build overlay of the Go runtime gives each process its own clocks. One wall clock at a time jumped by 1.5 s to 1 day (57 times), or both clocks of a paused process stopped (12 times).
- A delete is recorded before it is sent. A failed upload or delete is a violation unless `guarantees.md` names a fault that it overlaps. The checker reports each of 18 planted violations.
- A client read that has taken 2.05 s triggers a dump of the servers' stacks, at most every 3 s. That adds a little load to a slow period.

The episodes were those of seed 9517. Servers also had 21 kills, 34 pauses, 20 address changes, 14 wipes, 35 rollbacks, 7 full disks, 19 partitions and 406 corrupted files.
Masters had 16 kills, 9 pauses, 6 wipes, 14 rollbacks and 20 partitions. The servers finished 2,437 encodes, 15,497 rebuilds and 27,913 copies. No process crashed.

| Promise | Result |
| --- | --- |
| An acknowledged upload is saved | 0 of 27,028 lost |
| Exact bytes or an explicit error, and no false 404 | 0 violations in 1,049,959 reads |
| A deleted photo never returns | 0 of 323,949 reads after the deletes of 7,933 photos |
| Reads succeed within the tolerance | 0 of 593,793 reads of undeleted photos failed; 305,811 had 4 servers impaired, and 25,504 no master. 42,981 other reads were exempt |
| Reads take at most 2 s | **Violated by 95.** p50, p99 and p99.9 were 1.3, 178 and 807 ms |
| Healing with no operator | 942 of 942 sealed volumes had 14 valid shards. 4 empty ones have an incomplete index |
| Compaction erases deleted bytes | 0 of 7,880 photos stayed |
| The manual's statements | 147 checks without load pass. The run's logs have no ID or token |

| Violation | Cause |
| --- | --- |
| 94 reads of up to 4.0 s, in one new-volume cut with 4 servers off and 4 at 20 operations a second | Finding 12. Measured: each slow server had 84 to 159 file reads blocked, while 23 cores were idle. Inferred: the page cache was still cold from a total power loss 18 s earlier, and each reconstruction needed those disks. The other 12 cuts beside slow disks had only the read below |
| 1 HTTP read of 2.09 s, on a server that had started 0.2 s before, after a power loss of 24 s beside slow disks | Finding 14. Measured: other reads there took up to 1.6 s, and the volume was between epochs. Inferred: the server's map was stale. No stack was saved |

Finding 8 did not recur: in the 4 s after each of 6 total restarts, the slowest read took 0.55 to 1.11 s. Both the code and the cores differ from seed 9517, so the run does not show which helped.

**More writes failed than in seed 9517**: 731 uploads and 69 deletes, against 151 and 28. All overlapped slow or hung disks, which `guarantees.md` allows.
582 of the uploads were in two slow cuts with master faults, where nearly every upload failed for 16 and 27 s. In the first, `status` still counted 10 volumes that accept uploads.
The seeds differ, so this does not establish a regression.

Not checked: rolling upgrades, overload, TLS under faults, volumes over 16 MiB, a client's wrong clock, and separate machines.

### Shorter runs on the last code

The same recorder and checker ran on `6258002`, this time not independently of the store's development. Neither run lost an upload, gave a wrong answer or failed a read within the tolerance.

| Seed | Faults | Checked reads | Over 2 s | Failed uploads; deletes | Disks |
| --- | --- | --- | --- | --- | --- |
| 27613 | 359 s of the mixed and destructive phases, with 3 total restarts | 138,604 | 0 | 0; 3 | 385 of 385 sealed volumes healed; 1 stayed `incomplete` |
| 27714 | The 15 fixed episodes | 147,078 | 83, all in the new-volume cut after a total restart. 2 photos over 4 MiB took up to 8.8 s, the others up to 5.2 s | 367; 36 | Not scanned |

That episode had 96 slow reads and 1 failure in seed 9517, so these runs do not show the gain that the disk throttle had in [its own experiment](disk-faults.md#reads-missed-their-bound-on-congested-disks).

To test the rise in failed uploads, `8d3efe3` and `6258002` ran the two slow cuts side by side, on 16 cores each, with three seeds and no master faults.
The old code failed 227, 38 and 65 uploads, and the new one 147, 93 and 18, so no regression shows. Before the faults of the third seed, while `seal --all` ran twice a second,
the new code also had 5 reads of up to 2.9 s and 92 failed uploads. Both preloads were slow then, but the logs were not kept, and the cause is unknown.

The suite passed 9 of 10 runs on `6258002`. In the other, one read of `TestPhotosReadBackBeforeDuringAndAfterSealing` took 2.2 s, just after its volume was sealed. Ten suites then shared
32 cores and one disk, and the test has photos of 64 MiB. That probably explains it, but the read was not traced.

## Findings

Numbers 1 to 6 belong to [the previous audit](#findings-of-the-previous-audit).

### 7. Reads failed with 4 servers down and 4 more on slow disks

In run 1, one rack's disks were twice limited to 40 operations a second while 4 other servers were unreachable. 38 reads failed with "cannot sync volume
with 10 slots", and 71 took up to 6.6 s. Nearly all began once the repairs had started. At 100 operations a second none did. A lease needed
10 members on the new epoch, and the slow ones took seconds to persist it. Since `33b2b21`, [grants of the previous epoch count](deletes.md#grants-of-the-previous-epoch).

Run 2 has that fix, and repeated the fault 5 times. In one of them, 1 read still failed with that error, and 6 small reads took 2.3 to 5.0 s.
They began within 4 s of the partition, in 3 volumes. The failed read's volume had finished a move 0.1 s before, so its slow members may have been
two epochs behind; we did not confirm that. Besides, one HEAD took 2.01 s, just after a rack's limit of 20 operations a second had ended.

The slow cuts reproduced the failure, and [grants of any older epoch](deletes.md#grants-of-any-older-epoch) removed it. The final run's 10 slow cuts had
no failed read, and 1 of 2.8 s. Finding 12 has what remains.

### 8. Reads are slow just after all servers restart

This is finding 5 again. After 4 of the 10 total power losses, reads that began within 1.4 s of the processes' start took 2.0 to 3.2 s: 29 in run 1, and 2 in
run 2. None failed. `guarantees.md` lists it as a known violation.

**It remains open.** After 3 of the final run's 6 restarts, 12, 18 and 229 reads took up to 2.9 s. All began within 1 s of the processes' start. After the last,
at 640 shards per server, 3 also failed with "no server that answered has received the map since its start".

### 9. Reads of large photos exceed 2 s beside slow disks

4 reads of photos of 4.8 to 6 MB took 2.0 to 2.9 s, 1 in run 1 and 3 in run 2. Each time, one rack was unreachable and another had slow disks.
Such reads are now [hedged](degraded-reads.md#large-photos-beside-slow-disks). In seed 9416, 2 took up to 2.6 s under packet loss and random faults.

### 10. Uploads and deletes can time out although the masters answer

No promise bounds their time, and each error was `unavailable`.

| Fault | Failed attempts, runs 1 and 2 |
| --- | --- |
| 4 servers reach the client and a master, but no other server. `guarantees.md` now names this case | 8 and 30 uploads, 1 and 1 deletes, after 8 to 10 s |
| One rack's disks are limited to 20 operations and 2 MiB a second, for part of the time with another rack cut off from the client | 0 and 69 uploads, after 8 to 10 s |
| A rack loses power while deletes are in flight | 0 and 3 deletes, at the caller's deadline of 20 s |

The last 3 took 2 s when repeated, with the rack still off. The client kept waiting on a connection that the host had lost without a reset.
[Keep-alives](transport.md#half-open-connections) fixed that. In the final run, 28 deletes failed after up to 10 s and 151 uploads after up to 20 s, nearly all beside slow disks.

### 11. Two texts were imprecise

The manual gave only a part of the `Content-Security-Policy`, and is corrected. An interrupted `--wait` printed "no leading master" even if the leader was live, until `4487632`.

### 12. Reads fail or are slow when volumes are created on slow disks

A new volume took uploads once any 10 members had a lease. Its slow members were then still joining, so a cut left it below 10. The first upload
now [waits for them](deletes.md#members-that-are-still-joining). A wait of at most 5 s passed at 150 volumes, but not at about 500: in seed 9416, 207 reads failed in 7 volumes
whose first upload had come 5.1 to 5.3 s after their creation. `66d272b` waits for up to a minute.

**The rest remains open.** The final run's 3 new-volume cuts had 1 failed read, with "cannot sync volume with 10 slots", and 105 of up to 6.3 s. We did not trace
those. In the same episode on `34f696b`, 3 slow servers each had about 30 reads blocked on their disks, behind dozens of syncs, and a reconstruction with 4 members cut off needs those disks.
Another 6 reads took up to 2.8 s during or just after other periods of slow disks.

### 13. The scrub missed a removed log

A log was unlinked under its running server. The scrub read it through the open descriptor and passed, so the volume stayed `healthy` with 2 logs on
disk until its seal. No photo was lost. Since `552ba4a`, the scrub checks that the path exists. The later disk checks passed, but none targeted this case.

### 14. Reads missed the bound as servers returned

Each of these occurred once in seed 9416, and not in the final run. **The first two have no diagnosis or fix.**

| Time | Reads |
| --- | --- |
| The first 2 s of 4 servers after a power loss of 24 s | 29 HTTP reads on those servers took up to 4.1 s |
| 1 to 7 s after the end of a one-way slow cut | 52 took up to 5.3 s |
| 0.1 s after the end of a partition into halves | 2 of new photos failed with "no server that answered knows the volume". `6d1b59d` addresses this |

## Errors of the audit itself

The first search for deleted bytes reported 11 photos for seed 7101 and 16 for seed 7202, all in parity shards. Every photo starts with the same
prefix and a serial number, and the parity of 10 equal prefixes is that prefix, followed by another plausible number. The search now also
compares 16 random bytes of the photo. It found none on the same disks.

A check of an unfinished history reported one false 404. Its delete was still in flight, and so not yet recorded; the whole history has it.
Seed 9416 was ended with deletes in flight, and has 6 such 404s, for 3 photos in its last 1.5 s. Two of their volumes gained exactly that photo's record as garbage,
and the third gained more. That fits unrecorded deletes, but the history cannot prove it.

Two runs in namespaces overlapped, starved each other of CPU, and were discarded. In the run on `3e14c41`, all phases drew their faults from one seed.

In run 1, the scrub between the two destructive phases did not finish in 2 minutes under load, so both phases damaged the same 4 servers.
Run 2 kept one set too. It has fewer servers and more slow-disk faults than run 1, so their latencies are not comparable.

## Findings of the previous audit

That audit had 2,093,877 reads, on one machine and on 32, up to commit `c967239`. It found no lost upload, wrong read or returned delete.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | 9 of 5,613 deleted photos stayed on disk. The traced copies came from retried upload attempts | Fixed by [cancellations](deleted-bytes.md) |
| 2 | A master that was rolled back to before a wipe of all masters crashed, because both Raft logs had a term 2 | Fixed: terms start from the clock (`4d9b5dd`) |
| 3 | `Range: bytes=-0` got 206, and an invalid `--max-photo-size` exited with 1 | Fixed (`5261372`) |
| 4 | After a power loss with all masters wiped, 2 wiped servers answered 64 HTTP reads with 503 for 2.7 s | [Fixed](restart.md) |
| 5 | 5 reads took up to 2.1 s just after a restart of all servers | [Examined](restart.md) |
| 6 | 6 volumes stayed `incomplete` with no photo missing, after a total power loss with 2 wiped or rolled-back disks | [Fixed for rolled-back disks](incomplete-indexes.md), not for wiped ones |
