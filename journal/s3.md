# The S3 gateway

Applications and tools speak S3, a lost response leaves an orphan, and a browser cannot send a token. `bellstore-s3` answers all three as a layer above the Go client.
[The manual](../docs/s3.md) has its behavior. All figures here are local and noisy: unless stated, 4 cores of a 32-core virtual machine at a load average of 35 to 70, data in the page cache.

| Package under `internal/s3` | Job |
| --- | --- |
| `command` | Flags, the listener, readiness, `check` and `confirm-restore` |
| `api` | Routing, the operations and their XML |
| `signature`, `payload` | Authentication; decoding and checksums of bodies |
| `objectstore` | Contents as photos, and the collector |
| `index` | All SQL, for both databases |

## versitygw, or a subset on net/http

Each served a signed GET from memory, with no index and no store, on 2 cores against `wrk` on 2 others. MinIO (2025-01-20) read one object from 14 directories at 10+4. Three alternating runs of 2 s:

| Server CPU per GET, µs | 20 KB | 300 KB |
| --- | --- | --- |
| `net/http` with the SDK's signer | 43, 38, 40 | 71, 82, 96 |
| versitygw 1.12.0 | 106, 72, 93 | 149, 120, 158 |
| MinIO, the whole read | 1,420, 1,145, 1,010 | 1,440, 1,635, 1,415 |

**Wrong guess: that speed would decide.** versitygw costs 50 to 70 µs more, a tenth of the budget for twice MinIO's rate. Its behavior decided:

- It answered `GET /bucket/key?renameObject=`, an unknown subresource, with the object. "Never silently ignored" would need our own table of operations in front of its router.
- It refused the keys `../100` and `a/../../100` with 400.
- It sets no read, write or idle timeout, and has no option for one. With `net/http` the gateway shares the servers' progress deadlines and eviction.
- Its access control rests on each bucket's ACL and policy, which would be further queries or a cache. Read-only keys would have to be expressed in those.
- It brings 74 modules.

The price is that the protocol is our code. Hashes, CRCs, XML, forms and URI escaping are libraries, but **the canonical request is not**, which was the plan. Both of AWS's Go signers only sign.
That of aws-sdk-go-v2 never signs `User-Agent`, `Expect` or `Transfer-Encoding`, so it cannot verify a client that does. smithy-go's `aws-http-auth` cannot express the `STREAMING-*` payloads.
Neither exposes the signing key that trailers and forms need. The tests therefore sign only with other people's code: the Go SDK, minio-go and botocore.

Real clients corrected four assumptions:

| Client | Behavior |
| --- | --- |
| boto3 1.43 | Presigns URLs and forms with signature version 2 by default, so that version is supported |
| AWS CLI 2.36 | Without a region, creates buckets in `aws-global`. Sends `x-amz-object-annotation-directive` with each copy |
| minio-go | Sends `x-amz-checksum-algorithm` with a put |
| rclone | Sends objects of up to 200 MiB in one put, above the store's limit of 64 MiB. So a content is split into photos of 8 MiB |

The table of operations refuses unknown headers, so a new client release can need a new entry, as the CLI's did. Ignoring them would instead drop an encryption key or a retention date.

## Proving that a photo is the gateway's

The store assigns IDs. After a crash between the upload and the row, nothing names the photo.

| Option | Why not |
| --- | --- |
| List the store, and delete what the index lacks | Deletes other clients' photos, and everything after a restore of an older index |
| Mark the photo, in its content type, with the ID of an intent row | The collector must list volumes with the admin scope and read each header. It can never know that a paused primary will not write the photo later |
| Let the caller choose the ID | Changes the storage protocol |

The uploader already chooses each attempt's cookie, and the store can already [cancel](../docs/guarantees.md#abandoned-upload-attempts) an attempt by volume, cookie and checksum, even before it is written.
`PutRecorded` and `CancelAttempt` only expose that. A put is:

1. For each transmission, commit a row in `attempts`, and then send.
2. In one transaction, delete the rows of the acknowledged attempts, write the object, and [retain](s3-retention.md) the photos that it replaces. If an attempt's row is gone, fail.

The collector moves idle attempts to the queue in a transaction that deletes the same rows. Exactly one of the two wins each row, so no clock or timeout matters for safety, and a failed request can
abandon its write while its commit is in doubt. The cost is a second synced commit per put. Nothing scans the store.

**An older index.** Its queue is safe, because a queued photo is unreferenced in every later state. Its attempts and multipart uploads are not: they may have been committed after the backup.
A restore cannot be detected reliably. PostgreSQL's timeline misses file-system snapshots, and a witness photo in the store misses a restore within its rotation interval. So the operator states it with
`confirm-restore`, which forgets those rows, and a gateway expires nothing for its first 20 minutes. If the operator does not, the photos of the uploads in flight at the backup are deleted. No key of the
restored index names them, so that matters only to someone who later returns to a newer index.

The index stores its cluster's ID. Recording an attempt and claiming from the queue both check it, so a gateway that still runs against the old cluster after `confirm-restore` can do neither.

## Reads that race with overwrites

A read of one photo that finds it deleted looks the key up again. If the row is unchanged, the photo is lost, which is a 500. A response of several photos cannot switch versions, so their
deletion is due after 15 s, and a running download postpones it every 5 s with an update that normally matches no row. Pins would cost each large read two commits. A fixed delay would either cut slow downloads or keep deleted bytes for hours.

A copy stores the bytes again. Shared photos would need reference counts, and would end the rule that a queued photo is unreferenced for good.

## The index

One text of SQL serves both databases, with a few placeholders and two exceptions, for [puts](#cheaper-puts) and [listings](bugs/K1030-round-trip-per-row.md). Keys are `BYTEA`, which sorts by bytes under any collation and allows NUL; the tests run PostgreSQL with an ICU collation.
An overwrite locks and updates the row. `DELETE ... RETURNING` and an insert would be shorter, but under read committed a second writer would find the key absent, which breaks `If-Match`.

`go test ./test/s3 -run '^$' -bench IndexSize -benchtime 1x`, medians of 500 alternating single requests:

| ms, with 10,000 and 10 million keys | PostgreSQL 15 | SQLite |
| --- | --- | --- |
| GET of 20 KB | 1.51, 1.55 | 1.49, 1.50 |
| Page of 1,000 keys | 5.24, 5.88 | 6.15, 5.91 |
| Page of 1,000 common prefixes, of one key each | 2.79, 3.23 | 3.73, 3.84 |
| Bytes per key, of 37 bytes, with a content type and a CRC | 383 | 292 |

The target of at most twice the time is met in memory. A later run on 2 cores gave ratios of 0.99 to 1.10.

### 3 billion keys

That benchmark loads keys in order, so we loaded 10 million into PostgreSQL 15 in random order, with the attributes that the AWS CLI stores.
**Wrong guess: that the order would matter much.** The leaves are 69% full, but the primary key is under a quarter of the size.

| Measured | For 3 billion keys |
| --- | --- |
| 303 bytes a key in the table, and 89 in the primary key | 0.91 + 0.27 TB |
| 1,333 inner pages for 107,760 leaves | 3.3 GB that must stay cached |
| 6.4 KB of log per random insert after a checkpoint, nearly all of it the leaf's page image | 51 MB/s at 8,000 puts a second. With 32 million leaves, almost every put is the first on its leaf since a checkpoint. The rows of `attempts` are not included |
| 66 to 85 µs of CPU per cached GET | 8 to 10 cores for 120,000 a second |

Not measured: reads from disk, and vacuum at that size. 16,000 transaction IDs a second reach the default freeze age in 3.5 hours, and concurrent puts to one bucket create multixacts with their lock on its row.

## Rates

`taskset -c CORES go test ./test/s3 -run '^$' -bench Peers -benchtime 1x -object-size BYTES`, with `minio` and `weed` on `PATH`. Every system and the driver share the cores. This run had
`-put-count 1000 -get-duration 3s`, 64 clients and verified bytes:

| Per second, three alternating runs | On PostgreSQL | On SQLite | MinIO | SeaweedFS 4.18 |
| --- | --- | --- | --- | --- |
| GET, 20 KB | 3,663, 4,740, 3,222 | 4,650, 4,906, 3,702 | 3,011, 2,924, 2,626 | 3,565, 3,054, 2,883 |
| GET, 300 KB | 2,736, 2,730, 3,124 | 3,444, 3,092, 3,525 | 1,062, 1,279, 1,605 | 1,192, 1,293, 1,326 |
| PUT, 20 KB | 828, 862, 1,179 | 502, 679, 642 | 347, 332, 185 | 1,054, 1,398, 1,093 |
| PUT, 300 KB | 614, 262, 609 | 227, 465, 477 | 196, 232, 155 | 288, 398, 341 |

Against the faster peer, the medians on PostgreSQL are 1.2 and 2.1 for GET (target 2), and 0.8 and 1.8 for PUT (target 1). **Both targets are missed at 20 KB.** MinIO is one process with no network hop.
SeaweedFS is configured with `fsync`, but we did not check that its S3 path and its filer's store obey it.

With `wrk` at 4,300 to 4,900 GETs a second, one took 215 to 250 µs in the gateway, 66 to 75 in PostgreSQL, and 437 to 521 in the 16 servers. So a free gateway would still miss the target here.
Our guess is that at 300 reads a second per server, leases and wake-ups are shared by few reads. The gateway's profile is flat: the query 25%, the store's client 21%, the signature 12%, the response 11%.

### Cheaper puts

A profile on 8 cores, with nothing else on them but a shared disk, put 20 KB at 1,480 µs in the servers, 570 in the gateway and 670 in PostgreSQL, with 2 cores idle.
A put made 8 round trips to PostgreSQL. On SQLite it made two syncs that no other put shared.

| Option | Decision |
| --- | --- |
| PostgreSQL: commit a new key of one photo in one statement, with a `DELETE` in a `WITH` clause | Chosen: 3 round trips. An overwrite finds that it changed nothing and runs the transaction, so it makes 9. [The statement now runs in a transaction](bugs/K1362-abandoned-put-after-a-wait.md) |
| PostgreSQL: commit the puts of several keys in one transaction | Not built. One row that a paused gateway has locked would delay every put for 5 s |
| SQLite: one transaction for up to 64 waiting writes, with a savepoint each | Chosen. The lock covers the database anyway |
| Drop the early check of the bucket | No: a client would send up to 5 GiB before it learns of a typo |

Each change affects one database, so each row is its gain alone. Before and after are two runs of the benchmark, minutes apart, under `perf`. A timed PUT run lasts about 1 s, and a GET run 1 s:

| 20 KB per second, three runs | Before | After | Median against the faster peer |
| --- | --- | --- | --- |
| PUT on PostgreSQL | 2,237, 2,064, 2,039 | 2,602, 2,788, 1,903 | 0.67, then 0.86 |
| PUT on SQLite | 791, 865, 911 | 2,521, 3,162, 2,828 | 0.28, then 0.94 |
| PUT on SeaweedFS | 2,599, 3,060, 3,092 | 3,020, 2,790, 3,059 | |
| GET on PostgreSQL, unchanged | 6,864, 7,178, 7,159 | 6,091, 7,526, 7,861 | 1.2 |
| GET on SQLite, unchanged | 8,083, 8,824, 8,480 | 8,102, 10,101, 9,507 | 1.4, 1.5 |

**Both targets are still missed at 20 KB.** The gain on PostgreSQL is within the spread of its runs. A put waits for three syncs in sequence: its attempt, its replicas and its row.
A GET took about 475 µs in the servers, 280 in the gateway and 85 in PostgreSQL. We left it alone: the largest items of the gateway are the store's client (23%) and the query (22%),
so batching the lookups of concurrent requests could save about a sixth of the total.

| 300 KB per second, after the changes | On PostgreSQL | On SQLite | MinIO | SeaweedFS | Against the faster peer |
| --- | --- | --- | --- | --- | --- |
| PUT | 1,271, 1,159, 1,131 | 1,157, 1,153, 1,083 | 446, 369, 298 | 831, 812, 711 | 1.4 and 1.4 |
| GET | 4,065, 4,941, 4,821 | 5,349, 5,927, 5,801 | 1,831, 2,756, 3,152 | 2,255, 2,516, 2,496 | 1.7 and 2.1 |

So on 8 cores PostgreSQL also misses the GET target at 300 KB.

## Connections

Silent connections could use up the descriptors, and a new client then waited for their 30 s timeout. `netutil.LimitListener` would bound them but keep that wait.
The nodes' `transport.Server` evicts instead, but it also serves RPC and merges the slashes of a path, which are significant in a key. So a listener first applied only its connection set to a plain `http.Server`. Since [K1062](bugs/K1062-header-fields.md), `transport.NewHTTPServer` runs that server without those two parts.
With 800 silent connections and 400 descriptors, a put succeeds; without the limit it timed out after 10 s.

## Checks

`TestHistory` runs 16 clients through two gateways on each database, with an orphan delay of 1 s. Gateways and the database are killed and paused while 4 servers are killed or paused. porcupine checks each key,
and the store must end with exactly the index's photos and one foreign photo. With `-history-seed 2 -history-rounds 6` it passed on PostgreSQL with 42,233 completed operations on 231 keys, and 1,666 writes of unknown outcome.

Each of these planted bugs failed a test:

| Planted bug | Test |
| --- | --- |
| Rows cached for 5 ms | `TestHistory`: not linearizable |
| The collector skips cancellations | `TestHistory`: 6 orphans |
| No row lock, no bucket lock, a commit that ignores a missing attempt, no seek past a common prefix | `TestIndex` |
| The single statement without the bucket lock, or without the retry after a unique violation; a group that keeps a failed write | `TestIndex` |
| A failed group that acknowledges its writes | `TestRolledBackGroupAcknowledgesAndStoresNoWrite` |
| No second lookup; no postponement | `TestAPI` |
| `confirm-restore` forgets nothing | `TestRecovery` |

By hand, a download of 190 MiB that took over 2 minutes was exact although its key was deleted after 5 s, and a put of 9 MiB at 75 KB/s succeeded. rclone without `--checksum` left a stale object in 5 of 5 tries
with overwrites of the same size within a second.

Beside 200 uploads that stalled after 8 MiB and 200 downloads that never read, 30 of 30 puts and gets succeeded, within 0.25 s a pair, and the gateway's peak memory was 633 MiB.
`TestAPI` and `TestHistory` also pass with the race detector in the gateway.

**Wrong guess: that one "not found" ends a delete.** The test of a read during an overwrite once got the old photo after the store had denied it. The delete was not yet acknowledged, and the
old version was a correct result. The test now waits for an acknowledgement. The gateway does not depend on this, because it deletes only photos that no row names.

The manual has the counts of Ceph's s3-tests. They ran on PostgreSQL with botocore's own signer. The fixture's cleanup was replaced, because it lists versions, and a case counts as `NotImplemented` if the gateway
sent a 501 during it. The first run found two deviations that are fixed: the prefix of a version 1 listing was URL-encoded, and a form's checksum needed a condition in the policy.

We followed the manual's restore by hand, with a real backup: 200 keys, an index that was older by one delete and one overwrite, and a new cluster. `check` named exactly those two keys, the other 198 were exact, and the queue drained.
[An independent test](backup-and-s3-check.md) covered the promises, the signatures and the restore. `systemd-analyze verify` accepts the unit, which has not run under systemd.

[Verification](s3-index-verification.md) covers failovers and poolers, and [retention](s3-retention.md) the photos that a restore needs.

## Open

- Unchecked: a distributed PostgreSQL, and a power loss under SQLite.
- The gateway sends nothing during a copy, so a client may time out on one of several GiB.
- Rows have no checksum of their own, and rely on `data_checksums`. SQLite has none.
