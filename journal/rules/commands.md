# Rules of the commands

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## Data in and out

### Input

Input files have tab-separated columns, in UTF-8 or in UTF-16 with a byte order mark. Line ends, blank lines, padding and further columns do not matter.
A cell may be quoted as a spreadsheet does it. Any other line, such as a heading or one whose cells exceed 1 MiB, is a failed item.
`-` reads the ID in the first column of standard input, so the output of `list` and `put` is valid input.

### Upload files

```sh
bellstore put --manifest uploaded.tsv photos/
mv photos/new photos/2026
bellstore manifest move --manifest uploaded.tsv photos/new photos/2026
```

The manifest has an `ID<TAB>path` line per upload, with the path from the manifest's directory. Keep `MANIFEST.state` with it, or pass `--base DIR` to say where its paths start.
A tree that is moved or copied together with its manifest keeps its IDs.

| The file | Result |
| --- | --- |
| Has the path, checksum and size of a line | It keeps that ID. If the photo is deleted or in another cluster, it fails until you remove the line |
| Equals a line whose file is gone or changed, or whose photo is deleted | It fails. Record a rename with `manifest move OLD NEW`, or upload it with `--equal-files=new` |
| Any other, such as a copy or a changed file | It gets a new ID. The old photo remains |

`manifest move` changes only the lines whose new path has their content and no such line yet. With `--verify-names`, the ID in a file's name replaces its path; see below.

After Ctrl-C, a hangup or a closed pipe, the uploads in flight finish and are recorded. After SIGKILL or a timeout, they may be stored twice, and reconciliation finds the spare copies.
Links to files are followed. Empty files, devices, pipes, and links to directories inside a tree fail.

### Import from another store

```sh
printf '3,01637037d6\thttp://weed-master:9333/3,01637037d6\n' > urls.tsv
bellstore put --manifest new-ids.tsv --from-urls urls.tsv
```

Each line is `KEY<TAB>URL`, where the key is your unique name for the photo. The output and the manifest have `ID<TAB>KEY` lines.

A repeat checks that the URL of each recorded key still has its photo: by a conditional request if the URL is unchanged and had a strong `ETag`, and otherwise by a download.
The key fails if its URL fails or has another photo. To upload that photo, remove the key's line. A key that the input repeats keeps the photo of its first line.

| Flag | States that |
| --- | --- |
| `--immutable-source` | The source never overwrites a photo. A key whose URL is unchanged then needs no request |
| `--ignore-url-parameters NAME,...` | These query parameters select no photo, so a URL that differs only in them is unchanged. That always holds for passwords, and the signatures of S3, Google Cloud Storage, Azure, CloudFront and Swift |

| Response | Result |
| --- | --- |
| 200 with a `Content-Length`, or chunked | Stored, with the type of its image signature, or else its `Content-Type`. A TIFF keeps a camera RAW type |
| Truncated, no reply within `--timeout`, 408, 429 or 5xx | Retried, and then a failure |
| A redirect to the same path and query, as SeaweedFS and S3 send | Followed, unless it leaves HTTPS or ends at a web page |
| Any other, or one with a `Content-Encoding` or a `Content-Range` | A failure |

Errors name the line and the key, never the URL. `HTTPS_PROXY` and `HTTP_PROXY` apply.

### List

`list` prints `ID<TAB>size` for each live photo, exactly once and in no fixed order, also during seals, moves, compactions and an outage within the tolerance.

| Photo | Listed |
| --- | --- |
| Its upload was acknowledged before the command started, and no delete was sent | Always |
| Its delete was acknowledged before the listing of its volume began | Never |
| Its upload or delete is in flight, or was never acknowledged | Possibly |

A volume that has no quorum, or neither a complete index nor a caught-up log, is an error. Standard output still gets the known photos of an incomplete volume.
After `acknowledge`, that volume is listed without its lost photos, also without a master. A volume that never acknowledged an upload needs only its quorum.
With `--output`, the file appears only when every volume is complete. Until then the command keeps `FILE.partial` and `FILE.progress`.
A resumed listing counts from the start of its first run; remove `FILE.progress` to start again.

Only a leading master can prove that no volume is missing. Without that proof, `list` waits 10 s, prints the photos that it finds, and exits with 1. `list VOLUME...` needs no master.

| The error says | Do this |
| --- | --- |
| No leading master has answered, or most servers do not report to it | Start them |
| 10 or more servers have been absent since the masters started | Start or `drain` all but 9. They could store a whole volume |
| The masters were recovered | Check that `status` names every server that is not drained, and start any other. Then run `bellstore confirm-servers` |

A listing reads each photo's header for its size. For a shard that is down, that is a reconstruction of each photo.

### Reconcile with a database

An *orphan* is a photo whose ID the application never recorded, as after a lost response.

```sh
bellstore reconcile --grace 1h --output-directory result -- ./export-ids &&
  bellstore delete - < result/orphans.txt    # check the printed count first
```

- `./export-ids` is your program that prints every ID in use, in any text format. It must read the primary database, not a replica that lags, and fail if it cannot finish.
- It runs before the listing, and again after `--grace`. That must exceed the longest time from the start of an upload until the application commits its ID, or gives up. No import may have IDs that the database lacks yet.
- `missing.txt` has the IDs that the database kept throughout and the store lacks. A failed run leaves neither file.

### Delete

`bellstore delete -` reads any number of IDs in constant memory, and sends up to `--rate` deletes per second, also while a server is down. The default is 13,300. It prints each acknowledged delete, not
necessarily in order, and reports each failure by its line. Repeat the command after a failure. Programs use
`POST /v1/deletes` or the Go client's `DeleteBatch`.

### Export

```sh
bellstore list --output live.tsv && bellstore get --output-directory photos --ignore-missing - < live.tsv > /dev/null
```

Each file is named by its ID, and synced before it appears. A repeat downloads only the absent and damaged ones. An export keeps deleted photos, and is no backup.

### Import an export

This also takes the `photos/` of the backup script of earlier releases. The photos get **new IDs**, and their content types are detected again.

```sh
bellstore put --verify-names --manifest imported.tsv photos > new-ids.tsv
```

`--verify-names` checks each file against the checksum in its name, and skips temporary files and subdirectories such as snapshots. Replace or remove a file that fails, and repeat the command until it succeeds.
Then update the database from the `NEW_ID<TAB>photos/OLD_ID` lines, and reconcile it.

## Command line

### A local cluster

```sh
bellstore cluster up [--dir bellstore-data] [--servers 16] [--masters 3] [--racks 4] [--base-port 9300] [--s3]
```

Each node runs as its own process, on consecutive loopback ports with the masters first. Once uploads work,
the command prints the dashboard's URL and curl lines to try. It also takes the access and tuning flags of
masters and servers, and passes them on. Its `--volume-size` defaults to 256 MiB.

| Path in the directory | Content |
| --- | --- |
| `cluster.json` | The `cluster_id`, and each node's `role`, `id`, `pid`, `address`, `rack`, `dir` and `argv`. Written once uploads work, and removed at shutdown |
| `layout.json` | The node counts and the base port, which become the defaults when the directory is reopened |
| `master-NN/`, `server-NN/` | Data directories |
| `logs/` | One log per node |

A node that exits is reported but not restarted. To restart it, run its `argv`, with another address if you
like; that process is then yours to stop. All other nodes end with `cluster up`, even if it is killed. A
reopened directory can have more servers than before, but not fewer, and keeps its number of masters.

### Operations

These commands need the `admin` scope. `SERVER` is an ID or an address.

| Command | Result |
| --- | --- |
| `status [--limit 20]` | `HEALTHY`, `INCOMPLETE`, `DEGRADED` or `UNREADABLE` in the first line, then the masters and servers with their state, version and signing key ID, the reason, start time and repair time for each unusable server, failed disks, cut links, the volumes at risk, the time to full redundancy, missed erasure and scrub deadlines, and the operations and tasks. If volumes are unreadable, it lists the servers to bring back first. dashboard.md defines the figures |
| `check-stop SERVER...`, `check-stop --rack NAME` | `SAFE` if every volume stays readable without those servers, or `UNSAFE`. Only copies that are confirmed during the check count |
| `salvage VOLUME...` | Serves the surviving photos of unreadable volumes again, with their IDs |
| `backup`, `restore` | See Backup and restore |
| `reconcile` | Compares the photos with a database |
| `seal (--all \| VOLUME...)` | Converts writable volumes into 14 shards |
| `move VOLUME SHARD_INDEX --to SERVER` | Moves one shard |
| `rebalance [--fraction 0.05]` | Evens out the servers. `--fraction` moves that share of all shards, for drills |
| `drain SERVER [--cancel]` | Moves all data off a server. `--cancel` stops that, and lets the server take shards again, under a new ID if the drain has finished |
| `job-share PERCENT` | Sets the share of the time that repairs and other jobs get beside reads, from 25 to 400% of the default |
| `disk list SERVER [PATH]`, `disk (add \| drain) SERVER PATH` | Shows or changes the disks of a running server |
| `confirm-servers` | States that `status` names every server, which `list` needs after `master recover` |
| `scrub (--all \| VOLUME...)` | Verifies checksums, and repairs what is damaged |
| `compact (--all \| VOLUME...)` | Reclaims the space of deleted photos |
| `retire VOLUME... --discard-unsalvaged` | Gives up unreadable volumes for good, and deletes their files |
| `acknowledge (--all \| VOLUME...) [--drop-files]` | Counts incomplete volumes as healthy, until they lose another photo. A named volume without a live replica is sealed as incomplete. `--drop-files` also drops the damaged files that were kept for the lost photos, which cannot be undone. While that runs on a volume, the command is refused without the flag. Absent IDs keep their 503 |

The last eight return once the master has accepted the work. With `--wait` they return when it is committed and
its sources are dropped, or fail with the reason. Waiting survives a leader change. Interrupting it does not
cancel the work.

## Dashboard

### Charts

The masters keep the last hour of samples in memory, and copy them from each other. The charts are lost only if all masters restart together.

| Chart | Counts | Metric on each server |
| --- | --- | --- |
| Successful requests, and their latency | Replies with a photo, without the transfer | `bellstore_read_duration_seconds` |
| Failed HTTP reads, and their mean latency | Whole reads that ended in a 5xx status, or that the caller abandoned | `bellstore_failed_read_duration_seconds{kind="http"}` |
| Failed attempts, and their mean latency | Error replies to any reader, except redirects and "not found" | `bellstore_failed_read_duration_seconds{kind="attempt"}` |
| Degraded reads | Successful replies of a coordinator in place of the owner, cache hits included | `bellstore_degraded_replies_total` |

A read through the Go client fails in the client. The servers see its attempts, of which one read may make many, and
nothing if it reaches no server. Count the client's errors in the application too.

### Figures

| Figure | Meaning |
| --- | --- |
| Live photos | Stored photos that are neither deleted nor canceled. "About" marks an estimate: until a server has matched a volume's canceled uploads with its photos, or until a volume sealed by b3288a9 is compacted. Unknown while a volume has no live shard or complete log |
| Raw free space | The file systems of the live servers, each counted once, before parity and replicas. Datasets of one ZFS or Btrfs pool count separately |
| Repair starts by | The end of the repair delay. A volume with few shards left is repaired at once, and an unreadable one not until servers return |
| Bring these servers back first | An order that makes many volumes readable early. It assumes that the servers still have their disks |
| Time left | The operation's rate under the current leader, extrapolated. Unknown once that time passes without progress. A failed operation stays listed for an hour, or until it is repeated |
| Drained | The server holds no data and can be stopped. It leaves the list once it is down |

### Finding things

- Select a server for its directories and volumes, or a volume for its members.
- Blue column headings sort. A server filter that is a whole name, such as `rack-1`, matches only that name.
- Locate takes a photo's ID, its URL or a line of `put`, and reads the photo's header at each refresh until the input changes.

| Verdict | Meaning |
| --- | --- |
| Readable | The read succeeded. `scrub` verifies the content |
| Deleted | A member has its tombstone |
| No such photo | The volume has neither the photo nor a tombstone |
| Unknown volume | This master does not know the volume, so the photo may exist |
| Not found | Deleted or never stored, and too few members answer to tell which |
| Unreadable | The read failed, with the reason given |

## Security

### Rotating the key

Finish each step on every node before the next. No node needs a restart; a gateway without the key file needs one to read its new CA or token. `bellstore status` shows the ID of the key with which each node signs.

| Step | Key file | Then |
| --- | --- | --- |
| 1. Run `bellstore keygen new.key`, and make every node accept it | old, new | Export the CAs again, and give them to curl, nginx, Prometheus and clients without a token |
| 2. Sign with the new key | new, old | Issue new tokens, and give them to the clients |
| 3. Revoke the old key | new | Export the CA again, so that nobody trusts the old one |

Old tokens work until step 3, and new ones from step 1. A client with `GetToken` has a new one within half a token lifetime. The export of step 1 works at every step; an older one fails from step 2.
At step 3, open connections lose the old key's rights, and Raft reopens the streams that depend on it.

### Untrusted content and clients

- Photos are served with a sandboxing `Content-Security-Policy` and `nosniff`, so uploaded HTML or SVG cannot run script on
  the store's origin.
- Scope and size are checked before a body is buffered. A buffer grows with the bytes that arrive, not with the declared
  length, and all photo buffers that wait for a client count against the memory limit.
- An uploader chooses the cookies of its own photos. Canceling an upload takes the `write` scope, the cookie and the checksum,
  as a delete does. A journal with 1,000,000 tombstones refuses cancellations.
- Handshakes, headers and transfers have deadlines: see the limits of HTTP and RPC.
- A node holds incoming connections up to half of its open-file limit, and at most 131,072. Each further one evicts an
  idle connection or, failing that, a long-running client request. Replication, sync and Raft are never interrupted.
  A connection that was opened, or used by a node, in the last 2 s is evicted last.

## Go client

### Configuration

| Field | Meaning |
| --- | --- |
| `Endpoints` | `host:port` of masters or servers. One that answers is enough. They are asked for the list of servers at first use, and again only if most known servers stop answering. |
| `ClusterID` | The cluster's ID, by default that of `Token`. Nodes of other clusters count as unreachable. Without an ID, the client first asks all endpoints, and waits up to 1 s for silent ones. If they disagree, uploads and listings fail, and a read uses the cluster that has the photo's volume. |
| `Token` | A token from `bellstore token`, if the cluster has a key. `upload` allows `Put`, `write` also `Delete` and `DeleteBatch`, and `admin` also `List`. `shards` lets the client reconstruct a photo itself while the servers cannot reach each other. Reads need a token only with `--require-read-token`. |
| `GetToken` | A function that returns a fresh token, such as from your token service. The client calls it in the background after half of its token's remaining lifetime, and again after an error. `New` calls it if `Token` is empty. The new token may be from a rotated key. |
| `MaxTokenRenewalInterval` | The longest time between calls of `GetToken`, if set. Only a changed token replaces the connections. |
| `TLS` | A `*tls.Config` that verifies the nodes. A client with a token needs none: it uses TLS and trusts the CA that the token names. Beyond loopback, a client without a token needs one whose `RootCAs` holds the output of `bellstore ca`. |
| `InsecureCleartext` | Connect without TLS, unless `TLS` is set. |

### Operations

| Method | Result | Retries for about | Timeout if `ctx` has no deadline |
| --- | --- | --- | --- |
| `Put(ctx, content, contentType)` | The ID, once 3 servers have synced the photo. An empty `contentType` is detected from the content. | 8 s, or 2 to 4 s if no server answers. Longer while 4 faulty servers explain the failures, and an untried volume may work | 2 min |
| `PutRecorded(ctx, content, contentType, record)` | As `Put`, but each attempt is sent only after `record` has saved it. The last one is that of the ID. | As `Put` | 2 min |
| `CancelAttempt(ctx, attempt)` | `nil` once the attempt's photo is certain to be erased, even if it is written later. After a crash, cancel the saved attempts whose ID was not saved. | Until the timeout | 5 s |
| `FetchClusterID(ctx)` | The cluster's ID, once a server answers. | 2.5 s | |
| `Get(ctx, id)` | The exact bytes and the content type. | 2 s | 1 min |
| `GetMetadata(ctx, id)` | The size and the content type, without the transfer. | 2 s | 1 min |
| `Delete(ctx, id)` | `nil` once no later read can return the photo, also when repeated. It takes over 2 s while a member of the volume is down. | 3.5 s, and 5 members | 30 s |
| `DeleteBatch(ctx, ids)` | The result of `Delete` for each of any number of IDs, in their order. Concurrent calls of `Delete` are batched too. | 3.5 s, and 5 members | 30 s for each 32,768 IDs |
| `Locate(ctx, id)` | The volume's state, members and replicas as the servers report them now. It does not check that the photo exists. | 2.5 s | 5 s at most |
| `List(ctx, volumes...)` | An iterator over the ID and size of each live photo. A volume that cannot be listed completely yields an error, and the next one follows. | 10 s per page | None |
| `ListVolumes(ctx)` | The IDs of all volumes, to list them in parallel or to resume. Without a leader, it returns an error with the volumes that the servers know. | 10 s | None |

Keep IDs as text: `id.String()` and `client.ParseID` convert, and so does `encoding/json`. An ID
authorizes a read of its photo, so log `id.Redacted()`.

`photo.Release()` is optional. It returns the photo's memory to a pool, so `photo.Content` must not be
used afterwards.

## S3 gateway

### Size and speed

With keys of 37 bytes in random order, PostgreSQL 15 needs 392 bytes a key. Extrapolated from 10 million keys:

| For 3 billion keys | PostgreSQL needs |
| --- | --- |
| Disk | 1.2 TB: 0.9 for the rows, and 0.3 for the primary key |
| Memory | Over 3.3 GB, for the primary key's inner pages. A cold key then costs two disk reads |
| 120,000 GETs a second | One query each, and about 10 cores |
| 8,000 PUTs a second | 16,000 commits and 51 MB of log a second. Autovacuum must keep up, so monitor `age(datfrozenxid)` |

These commands compare the rates with those of MinIO and SeaweedFS, which must be on `PATH`, and the latency at 10 million keys with that at 10,000:

```sh
go test ./test/s3 -run '^$' -benchtime 1x -bench Peers -object-size 20000
go test ./test/s3 -run '^$' -benchtime 1x -bench IndexSize
```

### Compatibility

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
