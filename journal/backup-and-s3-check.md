# An independent check of the backup and the S3 gateway

Both were tested from the drafts of their manuals, on real processes on 3 shared cores. Latency was not judged. A client recorded each acknowledged upload and delete with its time,
and compared bytes, content types and statuses. An operation after the covered time may have either outcome.

## Backup and restore

Faults were kills and pauses of 1 to 4 servers and of the leader, seals, compactions, and kills of MinIO. "Twice" means before and after the fixes below.

| Run | Result |
| --- | --- |
| Destroy 16 servers under load, restore into 14 under faults and load, destroy those, restore into 17. A directory and MinIO, each twice | About 3,000 photos a run. No wrong bytes or type, false 404 or returned delete |
| One upload or delete, `backup --wait`, and the count of `backup verify`, under faults | Exact in 111 of 111 rounds |
| Flip, truncate, extend or remove each object | `verify` found 315 of 315. With two copies of the metadata it found 531 of 532: not the removal of the newest checkpoint's second copy |
| Restore from damaged segments, an index and a catalog, acknowledge, repair, repeat | 503 for the affected photos, and then all of them |
| A full directory, and an unmount during a backup and during a restore | `--wait` fails with the cause, nothing is written under the mount point, and both catch up |
| Two clusters restore one backup at once, and take uploads and deletes | One continues it, the other is refused, and a third restores exactly the first |
| Kill 7 of 21 servers, restore the 9 or 10 unreadable volumes, kill the master, twice | Every photo and delete |
| A restored cluster starts a new backup, from which a third restores | Exact |
| A program without the tag | No flag, command, status field or metric. The format's page was in `docs/`, and has moved |

The random faults found nothing. Each bug came from a second cluster, a second copy of the backup, or a repeated command:

| Bug | Before | After the fix |
| --- | --- | --- |
| K560 | `restore` printed the backup's current time. 45 deletes before it had returned | It prints that of the first restore, and none has |
| K561 | After a move of the backup, servers wrote to the old copy. `--wait` succeeded while 7 of 7 volumes could not be restored | `--wait` fails until the nodes agree, and the backup verifies |
| K562 | A foreign backup had an age of 7 s | It has none |
| K563 | One flipped bit in the checkpoint refused the whole restore | It restores from the second copy |
| K564 | 5 servers with an earlier backup's URL returned 8 of 12 deleted photos | 0 of 40 |

## S3 gateway

Ten boto3 clients used two gateways, with an orphan delay of 1 or 2 s. They sent puts, overwrites, copies, deletes, listings, and multipart uploads whose completion raced with an abort or a
replaced part. Gateways, PostgreSQL, servers and the master were killed and paused, while another client stored photos of its own.

One run on PostgreSQL and one on SQLite had about 4,300 recorded operations each. Neither had a stale read, a short listing, a row without its photo or an orphan, and the other client lost none of 295 photos.
The check for stale reads compares intervals, and is weaker than the linearizability check of `TestHistory`.

With signature versions 2 and 4, all of 520 wrong requests were refused, and 26 valid ones accepted. They changed each character of a presigned URL, and methods, parameters, headers, bodies,
form fields, sizes, expiry and keys. Signed chunks were only read, not tested.

[K565](bugs/K565-gateway-takes-missing-index-for-new.md) and [K566](bugs/K566-deletions-queued-for-lost-volumes.md) came from an empty mount point, and from the manual's restore with a real restored cluster.

## Not tried

NFS, power loss, network partitions, clock changes, a cluster key or TLS, `salvage-in-place`, a failover of PostgreSQL, the rendered dashboard, and the speed targets.

A live cluster does not notice or repair a damaged segment in its backup. Only `verify` finds it, and without a copy the remedy is a whole new backup.
