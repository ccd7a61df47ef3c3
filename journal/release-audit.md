# Audit of the release

This repeats the [independent check](promise-check.md) with a new recorder, checker and shard verifier, and new seeds. Their author had
not written the store. They use only the public client, HTTP, the command line and the documented file formats.

## Promises and evidence

The runs had 47,822 acknowledged uploads, 11,895 deleted photos and 1,928,425 reads. The run on separate machines is still to come.

| Promise | Source | Evidence |
| --- | --- | --- |
| An acknowledged upload is saved | Requirements, `api.md` | Each was read through the client and HTTP after the faults: 0 failures |
| No 404 without a delete | `guarantees.md` | 0 |
| A read is exact or an explicit error | Requirements, README | 0 differences in bytes, length, type, status, `Content-Range` or `ETag` |
| A deleted photo never returns, also for HEAD, 304 and a hot photo | Requirements, `deletes.md` | 0 of 520,288 reads after an acknowledged delete |
| Reads succeed with 4 shards lost, corrupt or unreachable, with or without masters | Requirements, README | 0 failures |
| With 10 shards reachable, a read takes at most 2 s, whatever is cached | Requirements, `read-path.md` | The slowest took 1.5 s |
| Deletes need no master, and can be repeated | README, `api.md` | 0 failures within the tolerance |
| Errors have a documented status or class, and each 503 has `Retry-After` | `api.md`, `client.md` | 0 others |
| Volumes return to 14 shards on 14 servers with no operator, at most 4 in a rack | `guarantees.md`, `operations.md` | 526 of 526, by checksums and parity |
| A rolling upgrade keeps the data and fails no request through the Go client | `operations.md` | 0 failures in 2 upgrades from `836e3b9`, one with that commit's client |
| Compaction erases a deleted photo's bytes | `guarantees.md` | 1 copy stayed, in the run with the old client, which cancels no attempts |
| Statuses, headers, limits, scopes, TLS, key rotation, exit codes, `put`, `move`, `drain`, `check-stop`, salvage, no IDs or tokens in logs | `api.md`, `cli.md`, `security.md` | One difference: the manual gave only a part of the `Content-Security-Policy`. It is corrected |

## Method

The recorder writes each invocation and its result, with a SHA-256 digest. A separate pass judges the history. It reports each of 15
violations planted in a synthetic history, and none of its legal races. The disk check reports an altered parity, a missing shard, and
deleted photos before their compaction.

The load is open loop, from the page cache, and latency counts from the scheduled start. Photos have 1 byte to 6 MiB, and are uploaded through
the client and as raw, chunked and multipart HTTP. Reads use 4 warm clients, empty clones, new clients, 40 mostly idle clients, and HTTP to
every server: GET, HEAD, ranges and `If-None-Match`. A fifth go to one hot photo, which is deleted after 4 to 11 s and read for 2 s more.
Each upload is read at once, and each delete is followed by 13 concurrent reads. Seals, rebalances, compactions and drains run in a loop.

At most 4 servers in 2 racks fail at once, except in the deliberate total outages. Wipes, rollbacks and corruption stay within a set of 4,
which changes only after a scrub and its repairs. Masters fail independently, all 3 at once too. After the last fault nobody runs a command
until the disks have been scanned, so the background scrub has to find what is left.

The checks for wrong bytes, false 404s and returned deletes have no exemption. Success and the 2-second bound are not checked for:

- A request that overlaps a time with more than 4 servers impaired. That time ends when the processes are started, with no allowance for their start-up.
- HTTP to a server that is itself stopped or disconnected, plus 1 s for connection errors.

Photos under 32 bytes have no marker, so the search for deleted bytes omits them.

## Runs on one machine

The nodes and the recorder shared 16 cores with other work. The data was on tmpfs.

| Seed | Commit | Servers | Uploads | Deleted | Reads | Violations in the history | Slowest read | Volumes with 14 valid shards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | `bc045a8` | 20 | 9,907 | 2,463 | 381,084 | 0 | 0.81 s | 95 of 95 |
| 7202 | `41017d8`, upgraded | 16 | 11,625 | 2,877 | 473,926 | 0 | 0.93 s | 124 of 124 |
| 7404 | `41017d8` | 20 | 14,326 | 3,566 | 582,138 | 0 | 1.53 s | 162 of 162 |
| 7505 | `b792a4f`, upgraded, old client | 16 | 11,964 | 2,989 | 491,277 | 0 | 0.90 s | 145 of 145 |

## Errors of the audit itself

The first search for deleted bytes reported 11 photos for seed 7101 and 16 for seed 7202, all in parity shards. Every photo starts with the same
prefix and a serial number, and the parity of 10 equal prefixes is that prefix, followed by another plausible number. The search now also
compares 16 random bytes of the photo. It found none on the same disks.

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
