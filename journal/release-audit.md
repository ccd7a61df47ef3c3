# Audit of the release

This repeats the [independent check](promise-check.md) with a new recorder, a new checker and new seeds. Their author had
not written the store. They use only the public client, HTTP and the command line. The shard verifier is that of the first check.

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

3 masters and the recorder shared 6 cores with the servers. The data was on tmpfs.

| Run | Commit | Servers | Seconds of faults | Uploads | Deleted | Reads | Wrong, false 404, returned | Failed or slow | Volumes with 14 valid shards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `bf39666` | 20 | 282 | 7,444 | 1,705 | 280,161 | 0 | 0 | 198 of 198 |
| 2 | `fd94be1` | 16 | 350 | 5,534 | 1,124 | 242,083 | 0 | 0 | 119 of 119 |
| 3 | `5261372` | 16 | 290 | 4,174 | 911 | 187,941 | 0 | 0 | 90 of 90 |
| 4 | `c36ad9b` | 16 | 45 | 758 | 146 | 37,462 | 0 | 2,143, see below | 18 of 18 |

- Runs 1 to 3 had 140 server kills, 4 SIGTERMs, 85 pauses, 62 address changes, 18 rollbacks, 8 wipes and 447 corrupted files.
  Masters had 36 kills, 4 pauses, 18 rollbacks and 16 wipes. All nodes were killed at once 5 times.
- The first scan of run 2 found 5 shards that had been corrupted after the last scrub. A compaction and a scrub replaced them.
  The first scan of run 3 came seconds after the last rollback and found 69 degraded volumes. The next, 100 s later, found none.
- In run 4, a signal from outside the test killed 4 paused servers, so the next faults took 8 of 16 down. All but 210 of its
  failed or slow reads are refused connections to those 4. The run is no evidence for the 2-second bound.

## Findings

### 1. A deleted photo's bytes stayed on disk for ever (mostly fixed)

Each photo starts with a marker. After `compact --all`, the disks still held 14 of the 1,705 deleted photos of run 1, and 23 of
1,124 in run 2. The 10 that we traced were in other volumes than their IDs name: an upload attempt had failed, and the retry had got a new ID.
No read can return such a copy, but `--max-garbage-age` promised to erase it.

The primary now deletes the needle of an attempt that fails (`cca0d6a`, `TestNeedleOfAFailedUploadIsDeleted`). That left 2 of
911 in run 3. A copy still stays if the primary crashes or is disconnected, or its reply is lost, and `guarantees.md` says so. A complete fix
needs the acknowledged needle to name the earlier attempts, which changes the record format.

### 2. A master on an old disk crashed (fixed)

In run 1, all masters were wiped, and later one of them was rolled back to before the wipe. Both Raft logs had a term 2, so it applied
commands to another history's state and panicked, twice. `4d9b5dd`, made independently, starts terms from the clock. Runs 2 and 3
repeat the sequence with no panic.

### 3. Two answers differed from the manual (fixed)

`Range: bytes=-0` got 206 with an invalid `Content-Range`, and an invalid `--max-photo-size` exited with 1 (`5261372`).

### Errors of the audit itself

The checker first took the text of a correct HTTP 404 for an unexpected error code. It also read a growing history in two passes, and so
missed the newest deletes. Both gave false reports of false 404s, and the same history was checked again after the corrections.
