# A second independent check of the backup, the salvage and the S3 gateway

It follows [the first](backup-and-s3-check.md), and aims at what changed for the release. Real processes on 3 shared cores, following only the manuals. Latency was not judged. Each row is one run.

## Backup, restore and salvage

| Run | Result |
| --- | --- |
| 16 servers under uploads, deletes, kills and pauses for 45 s, destroyed, and restored into 14 under faults | 1,413 photos exact. 124 later than the covered time, which was 15 s old, gave 503 |
| 25 objects flipped, truncated or removed, and one volume's directory removed; `verify --repair` under load; restore into 17 | The next `verify` was clean, and all 1,628 photos were exact |
| 5 of 14 members partitioned (salvage, restore), paused (restore) or killed (salvage), the last two with a restart of every master and of a witness. Deletes as soon as possible, reads on both sides, then their return | About 7,000 reads: no wrong bytes, false 404 or returned delete. The hidden side gave no answer. All 300 photos were right after the return |
| A salvage of f728bdf, with and without its `retire`, then an upgrade | [K710](bugs/K710-fenced-volumes-are-unreadable.md). After the fix, with a cluster key: all 53 and all 43 photos without a new ID, and none with one |

A volume whose 3 replicas are all lost fails the salvage, and stops the covered time of the whole backup until it is restored or acknowledged.

## Memory

Peak resident MiB of any server, with 7 volumes, photos of 300 KB and a directory. A noisy machine.

| GB | 0.6 | 1.05 | 2.4 | 4.2 | 0.9, `GOGC=20` | 3.6, `GOGC=20` |
| --- | --- | --- | --- | --- | --- | --- |
| Backup | 79 | 88 | 114 | 124 | 62 | 62 |
| Restore | 197 | 203 | 203 | 144 | 194 | 233 |

The backup's rise is garbage, which the collector's headroom bounds by 128 MiB. The restore shows no trend; jobs share a pool of 128 MiB, and each has 20 MiB of readahead besides.
100,000 photos of 1 KB took 80 and 126 MiB. A run with 400,000 exceeded its time, so a volume with the 100,000 needles of a full one is not measured.

## S3 gateway

Ten boto3 clients raced puts, `If-None-Match`, `If-Match`, deletes and gets on a new key every 24 requests, through two gateways with an orphan delay of 3 s. Another raced a put with the deletion of its bucket,
and the AWS CLI overwrote an object of up to 20 MiB. Gateways were killed and paused, and servers and PostgreSQL killed, about 25 times in 50 s.

| Index | Requests | Linearizable keys | Bucket races, both acknowledged | Keys, and photos in the store |
| --- | --- | --- | --- | --- |
| SQLite | 4,742 | 198 of 198 | 0 of 171 | 287, 287 |
| PostgreSQL | 5,527 | 231 of 231 | 0 of 206 | 331, 331 |

The checker searches all orders, and refused a planted read.

## The tests that went with the old salvage

The random runs found nothing. Porting these tests did.

| Promise without a test | Now |
| --- | --- |
| The logs that return to a retired volume are recovered | `TestScenarios/permits-*` again. The ability itself was gone (K710) |
| `drain` and `check-stop` protect the files that a salvage needs | `drain-of-a-stopped-salvage-source`, and a test of the scheduler (K711) |
| An I/O error in the only log fails the salvage, and loses nothing | `salvage-with-an-io-error-in-a-log` ([K713](bugs/K713-salvage-succeeds-without-its-photos.md)) |
| Failed directories cost no photo | `salvage-with-failed-directories` |
| Masters on a backup ask for the retirement of a fenced volume | The same unit test |

The others tested the export, its records or the scripts. Reading `reconcile` beside its deleted tests found [K712](bugs/K712-reconcile-misses-ids-beside-escapes.md).
`drain` and `check-stop` no longer protect a stopped server that has brought files back to a retired volume, nor the journals that their salvage needs.

## Not tried

A bucket as the backup, power loss, 6 to 8 surviving members on real processes, and a failover of PostgreSQL.
