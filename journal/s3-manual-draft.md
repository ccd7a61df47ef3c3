# S3 gateway

> A draft of `docs/s3.md`. The program needs `go build -tags preview ./cmd/...` until [its remaining steps](s3.md#next-steps) are done.

`bellstore-s3` serves the S3 API on top of a cluster. It is stateless: an *index* in PostgreSQL or SQLite maps keys to photos.

```sh
bellstore cluster up --s3       # on SQLite; prints aws commands that run as they are
bellstore-s3 --listen :9000 --endpoints 127.0.0.1:9300 --index sqlite:///var/lib/bellstore-s3/index.db --credentials-file keys.json
```

The region is `us-east-1`. Path-style addressing works, and so does `BUCKET.NAME` for each name in `--domain`.

## Flags

Each flag has a variable, such as `BELLSTORE_INDEX`. `bellstore-s3.service` and `s3.env` are the systemd unit and its settings.

| Flag | Meaning |
| --- | --- |
| `--index` | `postgres://...` for any number of gateways, or `sqlite:///PATH` on one machine. Keys are only as durable as this database |
| `--endpoints`, `--cluster-id` | The cluster. The first start binds the index to it, and no gateway uses that index with another |
| `--key-file` or `--token`, `--tls-ca` | Access to the cluster, with the `write` scope |
| `--tls-cert`, `--tls-key` | HTTPS. Beyond loopback, the only alternative is `--allow-http`, behind a proxy |
| `--orphan-delay` | 20 min. The photos of an interrupted put are deleted after it, by a gateway that has run for as long. A put that sends less than 8 MiB in that time fails |
| `--multipart-expiry` | 7 days without a new part, after which a multipart upload is aborted |
| `--previous-index-is-lost` | Starts a new index where this host has served one. Otherwise the gateway exits, because the database may be unmounted. The record is in the host's [state directory](../docs/lifecycle.md) |

The gateway refuses a PostgreSQL standby, `fsync = off` and `synchronous_commit = off`. It opens up to 32 connections. Use synchronous replication, because
a failover to a lagging standby is a [restore](#backup-and-restore), and enable `data_checksums`. The index holds photo IDs, so protect it like the photos.
The servers' `--max-photo-size` must be at least 8 MiB.

## Access keys

```json
{"keys": [
  {"access_key": "app", "secret_key": "at least 8 characters"},
  {"access_key": "web", "secret_key": "another long secret", "read_only": true, "buckets": ["photos"]}]}
```

A key without `buckets` can use every bucket. Every request needs a signature, of version 4 or 2. A change takes effect at a restart, and
removing a key also ends its presigned URLs.

## Operations

| Area | Supported |
| --- | --- |
| Buckets | Create, head, list, delete, location, CORS |
| Objects | Put, get, head, copy, delete, delete many. Ranges, `partNumber`, conditional reads and copies, `If-Match` and `If-None-Match` on writes, `response-*` overrides |
| Metadata | `x-amz-meta-*`, `Content-Type`, `Content-Disposition`, `Content-Encoding`, `Content-Language`, `Cache-Control`, `Expires` |
| Checksums | `Content-MD5`, CRC32, CRC32C, CRC64NVME, SHA-1, SHA-256 and SHA-512, in headers or trailers |
| Listings | Versions 1 and 2, multipart uploads and parts |
| Multipart uploads | Create, upload or copy a part, complete, abort |
| Browsers | Presigned URLs, POST policies |

Any other operation, query parameter or `x-amz-*` header gets `NotImplemented`. That includes versions, ACLs other than `private`, policies, tags,
lifecycle rules, server-side encryption and `GetObjectAttributes`. Reading the tags of an object or the versioning of a bucket gives an empty result.

The limits are S3's: keys of 1,024 bytes, 2 KiB of metadata, 5 GiB per put, copy or part, 10,000 parts of at least 5 MiB, and 7 days for a URL of version 4.
An object is stored as photos of up to 8 MiB, and has at most 20,000 of them (156 GiB). A copy stores the bytes again.

## Guarantees

- Each key is linearizable across gateways. A put is acknowledged once its photos and its row are durable. A write that gets 503 or no response may still take effect.
- A read returns one version, in full or with a closed connection. An unreachable index or store gives 503, and never 404 or a shorter listing.
- A delete or an overwrite deletes the old photo within about a second. An object of several photos stays for 15 s, or until its running downloads end.
- After a crash, every photo of the gateway that no key names is deleted. No other photo is.

Do not pass the gateway's photos to a reconciliation that deletes the IDs which your own database lacks.

## Migration

```sh
rclone sync --checksum source:photos bellstore:photos    # repeat while the application runs
rclone sync --checksum source:photos bellstore:photos    # once more, after its writes have stopped
rclone check --download source:photos bellstore:photos
```

Define `bellstore:` as an S3 remote with the provider `Other`, and swap the remotes to migrate out. Without `--checksum`, rclone misses an overwrite that has the size and the
second of the previous version. With it, rclone compares only the size of a multipart object that another tool wrote; `check --download` finds those.

## Backup and restore

A key needs its row and its photos, and a deleted photo does not return. So restore both to the same time if you can: keep a continuous archive of
PostgreSQL's log, and recover to the time that the store's backup covers. Otherwise back up the index first, with `pg_dump` or `sqlite3 .backup`,
and the store second. Then only the keys that were overwritten or deleted in between lack their photos.

| Restored | Effect |
| --- | --- |
| An older index | Later keys are absent, and their photos stay. Keys that were overwritten or deleted later lack their photos |
| An older store | Later keys lack their photos |

1. Stop the gateways, and restore the store and the index.
2. Run `bellstore-s3 confirm-restore`, with `--cluster-id` if the store is a new cluster that has the same photo IDs. It keeps the photos of the uploads that the backup
   lists as in progress. Without it, they are deleted `--orphan-delay` after a gateway starts.
3. Run `bellstore-s3 check`. It prints `missing` or `unverified`, the bucket and the quoted key for each such object, and exits with 0 only if there is none.
   A key stays `unverified` if its volume is newer than the store's backup, or was writable then. `--json` gives the reason.
4. Start the gateways, and upload or delete those keys. Until then, reading one gives `InternalError` or 503.
5. If the gateways log that no server knows a volume, run `bellstore-s3 acknowledge VOLUME...`. Otherwise its deletions stay in the queue.

## Monitoring

`/healthz`, `/readyz` and `/metrics` answer requests without a signature. A gateway is ready while the index and a server answer.

| Metric | Meaning |
| --- | --- |
| `bellstore_s3_request_duration_seconds` | By `operation` and `status` |
| `bellstore_s3_backend_reachable` | By `backend`: `index` or `store` |
| `bellstore_s3_queued_deletions`, `bellstore_s3_uncommitted_photos` | The backlog of all gateways, counted up to 10,000 |

## Compatibility

The tests use aws-sdk-go-v2, minio-go, the AWS CLI, boto3, rclone and Chromium with their default settings.

Of 718 cases in Ceph's s3-tests (5b39871; `test_s3.py` and `test_headers.py` without lifecycle, logging, IAM and cloud cases), 276 pass,
409 fail after a `NotImplemented`, and 33 fail otherwise:

| Cases | Deviation |
| --- | --- |
| 10 | The case removes or changes a header that boto3 then sets again. The suite marks these as failing on Ceph too |
| 5 | There is one account, and no anonymous access: a key without `buckets` sees and uses every bucket |
| 6 | Dates: version 4 needs `X-Amz-Date` in its own format; version 2 ignores an empty one, and answers a date before 1970 with `RequestTimeTooSkewed` |
| 3 | A `partNumber` past the last part gives 416 `InvalidPartNumber`, not 400 |
| 2 | An unknown `Expect` gives 417 |
| 2 | The names `expiration` and `conditions` in a POST policy ignore letter case |
| 1 each | Metadata in UTF-8 returns as the same bytes. The location is empty. A part number listed twice is refused. A key with C1 control characters is valid. A delete returns no `x-amz-delete-marker` |
