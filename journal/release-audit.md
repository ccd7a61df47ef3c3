# Audit of the release

This repeats the [independent check](promise-check.md) with a new recorder, a new checker and new seeds. Their author had
not written the store. They use only the public client, HTTP and the command line. The shard verifier is that of the first check.

## Promises and evidence

All runs together had 47,139 acknowledged uploads, 10,150 deleted photos and 2,093,877 reads.

| Promise | Source | Evidence |
| --- | --- | --- |
| An acknowledged upload is saved, also through a power loss | Requirements, `api.md`, `operations.md` | Each was read twice in a final audit: 0 failures |
| No 404 without a delete | Requirements, `guarantees.md` | 0 |
| A read is exact or an explicit error | Requirements, README | 0 differences in bytes, length, type, status, `Content-Range` or `ETag` |
| A deleted photo never returns, also for HEAD, 304 and viral photos | Requirements, `deletes.md` | 0 of 826,402 reads after an acknowledged delete |
| Reads succeed with 4 shards lost, corrupt or unreachable, with or without masters | Requirements, README | **Violated by 64 HTTP reads**: finding 4 |
| With 10 shards reachable, a read takes at most 2 s, whatever is cached | Requirements, `read-path.md` | **Violated by 5 reads of 2.1 s**: finding 5 |
| Deletes need no master, and can be repeated | README, `api.md` | No 404. Within the tolerance, 2 failed: finding 4 |
| Errors have a documented status or class, and each 503 has `Retry-After` | `api.md`, `client.md` | 0 others |
| Volumes return to 14 shards on 14 servers, also after the loss of all master disks | `lifecycle.md`, `guarantees.md` | 886 of 886, by checksums and parity, with requested scrubs. See finding 6 |
| A rolling upgrade fails no request through the Go client | `operations.md` | No failed read or delete in one upgrade of 31 nodes. Uploads were not checked |
| Compaction erases a deleted photo's bytes | `cli.md`, `guarantees.md` | **Violated for 9 of 5,613 photos** on separate machines: finding 1 |
| No log or metric holds a cookie or a token | `security.md` | 0 in all node logs, and in one scrape of 19 nodes |
| Statuses, headers, size limits, scopes, token expiry, key rotation, metric names, exit codes, `put` resumption, `check-stop`, `drain`, `move` | `api.md`, `cli.md`, `security.md` | 239 checks pass on `c967239`. See finding 3 |

Not checked here: TLS, `--require-read-token`, salvage, several directories per server, swapped addresses, frozen monotonic clocks, overload,
and the performance figures. [The runs on 300 machines](real-machines.md) cover overload.

## Method

The recorder writes each invocation with its expected result, and each result with a SHA-256 digest. A separate program
judges the history. It reported all 6 violations of a synthetic history, and none of its legal races.

The load is open loop, from the page cache. Photos have 1 byte to 5 MiB, and are uploaded through the client and as raw, chunked and multipart
HTTP. Reads are uniform or favor the newest or the oldest photos. They use 5 warm clients, empty clones, new clients, 60 mostly idle
clients, and HTTP to every server: GET, HEAD, ranges and `If-None-Match`, half of them with `Bellstore-Time`. A fifth of the reads go
to one viral photo, which is deleted after 6 to 17 s and read for 3 s more. Each delete is followed at once by reads on half
of the servers. Seals, rebalances, scrubs and compactions run in a loop, with `--repair-delay 9s`.

At most 4 servers in 2 racks fail at once, except in the deliberate total outages. From the first wipe, rollback or corruption
on, all server faults stay within one fixed set of 4, and at most 2 are destructive at a time.

The checks for wrong bytes, false 404s and returned deletes have no exemption. Success and the 2-second bound are not checked
for a request that overlaps a time with more than 4 servers down, or for HTTP to a server that is itself down or disconnected
(plus 2 s for connection errors). An outage ends when the processes are started, with no allowance for their start-up.

## Runs on one machine

3 masters and the recorder shared 6 cores with the servers, and 16 in run 5. The data was on tmpfs.

| Run | Commit | Servers | Seconds of faults | Uploads | Deleted | Reads | Wrong, false 404, returned | Failed or slow | Volumes with 14 valid shards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `bf39666` | 20 | 282 | 7,444 | 1,705 | 280,161 | 0 | 0 | 198 of 198 |
| 2 | `fd94be1` | 16 | 350 | 5,534 | 1,124 | 242,083 | 0 | 0 | 119 of 119 |
| 3 | `5261372` | 16 | 290 | 4,174 | 911 | 187,941 | 0 | 0 | 90 of 90 |
| 4 | `c36ad9b` | 16 | 45 | 758 | 146 | 37,462 | 0 | 2,143, see below | 18 of 18 |
| 5 | `c967239` | 16 | 188 | 3,235 | 651 | 140,213 | 0 | 0 | 78 of 78 |

- Runs 1, 2, 3 and 5 had 165 server kills, 4 SIGTERMs, 105 pauses, 74 address changes, 22 rollbacks, 10 wipes and 496 corrupted files.
  Masters had 43 kills, 4 pauses, 20 rollbacks and 20 wipes. Those counts include killing all nodes at once 6 times.
- The first scan of run 2 found 5 shards that had been corrupted after the last scrub. A compaction and a scrub replaced them.
  The first scan of run 3 came seconds after the last rollback and found 69 degraded volumes. The next, 100 s later, found none.
- In run 4, 4 servers ended while they were paused, which takes a signal; its sender is unknown. So the next faults took 8 of 16 down. All but 210 of its
  failed or slow reads are refused connections to those 4. The run is no evidence for the 2-second bound.

## Run on 32 machines

3 masters and 28 servers in 7 racks with 2 cores each, and an 8-core client, over a user-space tunnel. The first 375 s of faults ran on
`eec5340`. After a rolling upgrade, 324 s with all the destructive faults ran on `52995a5`.

| Result | |
| --- | --- |
| Acknowledged uploads; deleted photos; reads | 25,994; 5,613; 1,206,017 |
| Lost uploads, wrong reads, false 404s, returned deletes, process crashes | 0 |
| Reads exempt from the success and time checks | 84,339 |
| Other reads that failed; that were slow | 68; 5 |
| Their p50, p99 and p99.9, from the invocation | 7, 91 and 646 ms |
| Volumes with 14 valid shards, after a final scrub and compaction | 383 of 383 |

| Fault | Count |
| --- | --- |
| Server killed; paused; restarted on a new address; stopped by SIGTERM | 88; 42; 19; 32 |
| Server disk wiped; rolled back; full; files corrupted | 4; 6; 4; 207 |
| Master killed; paused; wiped; rolled back | 13; 1; 7; 5 |
| Clock moved by 3 s to 1 day | 13 |
| Partitions: a rack; a rack, one way; between 2 racks; 14 servers from 14 | 1; 2; 1; 2 |
| Slow disks on a rack; the same with 4 servers down and repair running; packet loss | 1; 3; 1 |
| Power loss of a rack; of all 31 nodes | 1; 5 |

Four of the 68 failures are HTTP connection errors, recorded about 20 ms before their server logged its own stop on its own clock.
The other 64 are finding 4. No read failed or was slow after the even splits, or with slow survivors: findings 1 and 6 of the
first check did not recur. A scan between the two builds found missing or surplus files in 30 of 251 volumes. It was not
atomic and ran beside the operations loop, so it shows nothing.

## Findings

### 1. A deleted photo's bytes stayed on disk for ever (fixed)

Each photo starts with a marker. After `compact --all`, the disks still held 14 of the 1,705 deleted photos of run 1, and 23 of
1,124 in run 2. The 10 that we traced were in other volumes than their IDs name: an upload attempt had failed, and the retry had got a new ID.
No read can return such a copy, but `--max-garbage-age` promised to erase it.

The primary now deletes the needle of an attempt that fails (`cca0d6a`, `TestNeedleOfAFailedUploadIsDeleted`). That left 2 of
911 in run 3, 5 of 651 in run 5, and 9 of 5,613 on separate machines; we did not trace those. A copy still stayed if the primary crashed or was disconnected, or its reply was lost.
[Cancellations](deleted-bytes.md) came later and cover those cases. The runs above predate them.

### 2. A master on an old disk crashed (fixed)

In run 1, all masters were wiped, and later one of them was rolled back to before the wipe. Both Raft logs had a term 2, so it applied
commands to another history's state and panicked, twice. `4d9b5dd`, made independently, starts terms from the clock. Runs 2 and 3
repeat the sequence with no panic.

### 3. Two answers differed from the manual (fixed)

`Range: bytes=-0` got 206 with an invalid `Content-Range`, and an invalid `--max-photo-size` exited with 1 (`5261372`).

### 4. A wiped server refuses HTTP requests until it has a map ([fixed](restart.md))

After a power loss with 2 servers and all 3 masters wiped, those 2 servers answered 64 reads and 2 deletes with 503 for 2.7 s: "no server that
answered knows the volume". An empty server knows only the masters, and they knew no volume yet. The other servers and the Go client
answered. `/readyz` needs a cluster ID but no map, so it may not cover all of that time.

### 5. Reads are slightly slow just after all servers restart ([examined](restart.md), not audited again)

This is finding 5 of the first check. In 1 of 7 total restarts, with 4 servers and all masters still down, 5 reads that began within 0.2 s
of the processes' start took up to 2.1 s. None failed. The first check saw 3.6 s, with more volumes on each server.

### 6. Six volumes stayed `incomplete` with no photo missing ([fixed for rolled-back disks](incomplete-indexes.md), not for wiped ones)

They were sealed just after a total power loss that came with 2 wiped or rolled-back disks. A replica that has restarted cannot prove that
its own disk is current. The audit found all their photos, but `status` prints `INCOMPLETE` until an operator runs `acknowledge`.

### Errors of the audit itself

The checker first took the text of a correct HTTP 404 for an unexpected error code. It also read a growing history in two passes, and so
missed the newest deletes. Both gave false reports of false 404s, and the same history was checked again after the corrections.
