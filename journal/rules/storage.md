# Rules of writing and opening files

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## Formats

### A server's data directory

| Path | Magic | Contents |
| --- | --- | --- |
| `identity` | `BELLIDNT` | CBOR keys 1 to 3: server ID, cluster ID, and the lowest master incarnation that the server obeys. Key 10: the number of new IDs that it has taken, each of which adds 0x9e3779b97f4a7c15 to key 1, modulo 2⁶⁴ |
| `identity-backup` | `BELLIDNT` | The same. It is written first, and read only if `identity` is damaged |
| `peers` | `BELLPEER` | CBOR keys 1 to 4: the address book, the masters' addresses, optionally the newest master set, and the version of the server's boot if it is superseded. Key 5: whether an earlier boot elsewhere may hold upload permits. Key 6: the versions of the earlier boots on these disks, until the first catch-up. Key 7: whether a journal has not caught up since a rollback. Key 10: the removed server IDs. Copies merge by union, and by the highest version of each entry |
| `expected` | `BELLEXPT` | CBOR key 1: a map from a subdirectory's name to a map from volume ID to revision, for the files that the server has had in any directory. Key 2: the mount points of its directories and their subdirectories. Key 4: a map from volume ID to the revision below which a log is rolled back. Copies merge by union and by the highest revision. Key 3, once the server has had several directories: the record of this one, with keys 1 its random ID and 2 a *set* (1 the sorted IDs in service, 2 a random token) |
| `salvage` | `BELLSALV` | CBOR key 1: a map from volume ID to discard record, with keys 4 whether it releases any file, 9 whether that holds only for this server, 13 an epoch up to which the files stay, and 14 the first fenced epoch. Other keys of earlier releases are ignored |
| `disks` | `BELLDISK` | Absent before the first disk command. CBOR key 1: the first server ID. Key 2: a map from absolute path to 1 its state (1 added, 2 draining, 3 drained, 4 as configured) and 2 a version. Copies merge by the highest version. A drained directory keeps only this file |
| `write-counts` | `BELLWCNT` | Only on a server with several directories. CBOR key 1: a map from directory ID to the number of writes of this file that are durable there. A directory whose own count is below another's record is rolled back |
| `id-<directory ID>` | | Empty. Its name repeats the ID in the record of `expected` |
| `reserve` | | 2 MiB of random bytes, released when the disk is full. Tombstones never get the last 512 KiB, which are for the placements and state files that a drop needs |
| `journals/` | | One deletion journal per volume of which the server is a member or a replica |
| `replicas/` | | The needle logs of unsealed volumes |
| `shards/` | | Shard files, each with the volume's needle index |

The first six are *state files*. They consist of a file header alone, and every directory of a server has a copy. Each minute and at each scrub,
the server reads them from the device, and rewrites a damaged or outdated copy from memory. An absent `expected` or `salvage` is created without entries. It does not start if one has an unknown version.

The host's state directory has `directories-<server ID>`, with the magic `BELLDIRS` and the set of the directories that are up to date. It vouches only for those with its token. `disks-<location>` is a copy of `disks`, for a start whose configured directories are all lost or drained.

A server locks each directory and its three subdirectories, and marks each of those with the empty file `.owner-<server ID>`. It does not start if one has another owner, if two are the same, as through a symbolic link, a bind mount or FUSE, or if a subdirectory holds a symbolic link or a mount point.
A directory in which `identity` and its backup are both damaged stays out of service. So does one with files of volumes, if no directory has an `identity`. A file that ends in `.tmp` was not installed, and is removed at start.

The masters' state, the wire protocol and the manifest of `put` have their own pages.

## Journal file

### Writing

An append writes its records, syncs, overwrites the `S` record, and only then changes the copy in memory. After an append of tombstones, a second
sync makes that record durable. The confirmation of a delete waits up to 500 ms for it, and a read does not. Concurrent appends share one sync. The file is open only during the write.

A *rewrite* loads any archived tombstones, encodes the journal to a temporary file, syncs it, renames it and syncs the directory.
It creates the file, changes its condition, and follows a failed append or a failed scrub. It uses another
data directory if the journal's own is failed, or is full and has used up its reserve.

### Recovery

The reader keeps every valid record, and searches byte by byte for the next one after an invalid range.

| Found at start | Result |
| --- | --- |
| Only valid records beyond the synced size | They are written again in place and synced. A power loss leaves a file like this if it has not synced its `S` record. |
| Invalid bytes beyond the synced size | An interrupted append. The file is rewritten with its valid records and keeps its condition. |
| Invalid bytes below the synced size, a shorter file, an invalid header, or no placement | The file is rewritten as damaged. |
| A file that cannot be opened or read | It is renamed to `<name>.unread-<16 hex digits>`, and its replacement starts as damaged, with the records of the readable blocks. Each later start tries to merge it, and removes it once the journal is intact. |
| No journal for a volume that `expected` lists, or of which the server has a shard or a log | The new journal starts as damaged. |
| A lower revision than `expected` lists, or that revision and no tombstone | The file is outdated, and is rewritten as damaged. |
| Copies in several data directories | They are merged into one, which is intact if an intact copy has the highest known revision. |
| Another format version | The server does not start, and the file is unchanged. |

Deletes and the read barrier describes how a damaged journal catches up.

## Needle log

### Opening a log

1. Read each frame header. At an invalid one, search forward for the salt. The salt never leaves the
   server, so a photo's content cannot pass for a frame.
2. Index a frame without reading its content if it ends at or before the synced size, or the synced offset of a later frame.
3. Verify the content of the other frames. Overwrite the first 20 bytes of a torn frame with zeros. Zero the end
   of the file after the last frame, up to one header's size, so that no append completes a truncated header.
4. Write the bytes that are not known to be synced again, in case a failed sync left them only in the page
   cache, and sync. New frames go at the end of the file, which is never truncated.
5. Add the part of the digest that has no frames to the lost digest, and sync the checkpoint.
6. Verify the needles of the damage list. If one is still damaged, the log does not count as a copy, and the volume is sealed.

Meanwhile a read finds its needle by a binary search of the file, because frames are nearly in the order of their keys' sequence numbers.
That search proves no absence. A needle that is far out of order, such as one that was copied from another replica, waits for the scan.

| Finding | Result |
| --- | --- |
| Torn frames after the synced size | They were never acknowledged, and are erased |
| A damaged frame header, a shorter file, or no valid checkpoint | The log is marked, and copies what it lacks from the other replicas |
| Damaged content | The needle stays listed. A read or a scrub detects the damage, and appends another replica's copy |
| Damaged file header | The salt is read from the first frame, and the header is rewritten |
| Damaged file header and first frame | The salt is read from the first later frame that matches the hash in the file's name, or from frames that span over 256 MiB with no other salt before them. The log is marked |
| An unreadable 4,096-byte block | It counts as zeros, so only the frames with bytes in it are damaged. The volume is sealed. After a minute in failed reads, the rest of the file counts as unreadable |
| An unreadable block with the checkpoint, or with bytes after the synced size | The same, but the log is marked and nothing is written to it |
| No such frame in the first 512 MiB, as in a short log that an earlier version named at random, or any other error from the open or a read | A new, marked log is started, and the old file stays |
| No log, or a lower revision than `expected` lists | The log is marked |
| Two logs of one volume, after a directory returns | The smaller is merged into the larger, with its revision, and then removed. The merge reads back each needle that both have, and replaces a damaged copy. If that fails, as on a full disk or with lost frames, reads and listings use both |
| Another volume or cluster in the header | The file is ignored and kept |
| Another version, a failed listing of `replicas/` in a directory that passes its probe, or a lack of descriptors or memory | The start fails, and the file is kept |

## Shard file

### Install

1. The target creates `<name>.tmp`, preallocates its space and writes the header.
2. It receives chunks of up to 1 MiB in any order, verifies each against the sender's checksums, writes it
   and starts its writeback.
3. Once every target of the job has every block, each syncs its file, renames it and syncs the directory.
   Only then does it serve and report the shard.

A temporary file is removed when its job fails, after 30 seconds without a request, or at the next start.
A server that already has an intact copy *adopts* it instead: it verifies the whole file and renames it to a
new install ID. A start renames a file in the same way if another directory has its name, so that each copy is reported and dropped.

A repair installs a new file beside the corrupt one. It needs 10 intact copies of each block, not 10 intact files.

### Damage

| Condition | Detected by | Result |
| --- | --- | --- |
| Damaged block or checksum | A read, a job that uses the block, scrub, adoption | Reported as corrupt. Other blocks are still served |
| Wrong file size | Start, scrub, adoption | Reported as corrupt |
| Damaged header, or one that contradicts the name | Start, scrub, adoption | Reported as corrupt, from its name |
| File removed while the server runs | A directory listing every 2 seconds | Reported as corrupt. Still served from the open descriptor |
| Other cluster or format version | Start | Logged and ignored. Never deleted |
| Failed data directory | An I/O error, then a failed probe | Its shards leave the reports. Other directories are unaffected |

Scrub and adoption read with `O_DIRECT`, so they check the device and leave the page cache as it is.
A server also reopens a file and checks its header and size each time it reports it as verified. A repair
installs a new file beside the corrupt one. Reads prefer the intact copy until the master drops the other.

A repair needs 10 intact shards for each block, not 10 intact files. It succeeds with all 14 files damaged,
provided that no block is damaged in more than 4.

### Memory

An open shard takes one file descriptor, and 3.7 KB of heap with 100,000 needles in the volume. A job holds
at most 4 stripes of 14 chunks and the volume's index. An encode also holds the list of needles and up to
4 MiB of one record for each data shard. It reads a record above 2 MiB twice: to verify it, and to encode it.

## Needle index

### Lookup

A lookup reads the last page whose fence key is not above the photo's key, verifies it, and searches it. It
continues with the previous page only if the ID sorts before the page's first entry, which for a stored
photo needs a repeated key across a page boundary.

| Outcome | Result |
| --- | --- |
| The entry is found | Its offset and size |
| It is absent from a complete index | `not_found` |
| It is absent from an incomplete index | `unavailable`, which the caller may retry |
| The page is damaged | `corrupt`, and the file is reported for repair |

An index is complete if it was encoded from a caught-up log, from all 3 logs with no mark, or from a complete generation.
It is incomplete in every other case, and also if a needle was omitted because every reachable copy was corrupt.

### Offset table

A direct read usually reads no page. A data shard's file keeps a table in memory with the key, the record size and one
byte of the cookie of each of its own photos, about 6 bytes in all. The table is not stored, and may be evicted. It is built in parts: the
first lookup in a part reads that part's pages, about as many bytes as a photo has, in one operation.

A hit is only a candidate. The server loads the record and compares the whole ID with the record's header before it
sends a byte. After a miss or a mismatch it makes the lookup above, so only the index proves absence.

## Master state

### Files

| Path | Contents |
| --- | --- |
| `raft.db` | A bbolt database, at format version 2 |
| `identity` | A file header with the magic `BELLMAST`, at version 1, whose fields are the identity. It is read if `raft.db` has none |
| `probe` | Empty between two write probes. Nothing reads it |
| `damaged-TIME/` | Files that failed their check. Nothing reads them; remove them once `status` prints `HEALTHY` |

| Bucket | Key | Value |
| --- | --- | --- |
| `header` | `header` | A file header with the magic `BELLRAFT`. CBOR keys 1 and 2: the number of all other records, and the sum of their checksums |
| `logs` | Index, 8 bytes | CBOR keys 1 to 3: term, Raft's entry type, data |
| `stable` | `CurrentTerm`, `LastVoteTerm`, `LastVoteCand` | A term in 8 bytes, or an address |
| `stable` | `MasterSets` | The identity |
| `snapshot` | `metadata` | CBOR keys 1 to 4: index, term, Raft's encoding of the configuration, its index |
| `snapshot` | `state` | The snapshot |

The checksum of a record covers `BUCKET/KEY_LENGTH/KEY`, with the length in decimal, and then the value. Every transaction
replaces the header. `TestRecordGoldenBytes` in `internal/master/consensus` pins the records.

At each start a master does the following. It then serves all reads from memory.

1. It parses the file with its own bounds checks, and requires both of bbolt's meta pages to be intact.
2. It compares the records with the header.
3. It replays the snapshot and the log after it on a scratch state.
4. It writes the records to a new file, and renames that to `raft.db`. A failed write does the same later.

If one of the first three steps fails, the master moves its files to `damaged-TIME/` and
catches up with its identity and an empty log. If no running master has a log, they start one as in a declared recovery. A master stops, and changes nothing, on an intact header of another version.

A running master checks the pages that a transaction will use, and the whole file once a minute. It repeats step 4 if the file is damaged or missing.

#### Identity

| CBOR key | Value |
| --- | --- |
| 1 | The set in which the master was last caught up. It has only a version while the master joins, or with key 7. If it is empty, the master does not vote and has no `identity` file |
| 2 | The newest known set |
| 3 | Cluster ID |
| 6 | The `--peers` with which a leader has refused to add this master |
| 7 | The command of `master init` or `master recover`. The next start appends a configuration with only its own address and then this command to the log, and removes the key |
| 8 | True while key 1 is empty |

A set has the keys 2 (version) and 3 (addresses), and in a server's files 1 (cluster ID). A change through Raft raises the version by 1, and a declaration
by at least 2²¹, so a difference above 2²⁰ shows a declaration. Keys 4 and 5 of f728bdf are ignored. An older log without an identity, or with a cluster ID but neither key 1 nor key 8, supplies its cluster ID, and its voters as a set of version 0.
`TestIdentityGoldenBytes` pins the file.

#### A failed disk

A master also probes its directory with a write every 2 s. If any write fails or takes 10 s, it neither leads nor votes, fails `/readyz`,
and is `down` in `status`, with the cause in `down_reason`. It still answers lookups, and catches up by itself once the disk takes writes again.
A start on such a disk exits with the error of step 4.

#### Version 1

Version 1 has the buckets `conf` and `logs` of raft-boltdb, and Raft's `snapshots/` directory. Step 4 migrates it, and `snapshots/` is then removed.
Only the state of its snapshot has a checksum, so the migration detects other damage only if parsing or replaying fails.

## Wire protocol

### Connections

| | Multiplexed | Pooled |
| --- | --- | --- |
| Carries | Probes, lookups, syncs, delete rounds, and replies that the caller bounds to 516 KiB | Everything else, one call at a time |
| Number per address | 1 | One per concurrent call. At most 8 dials at a time, or 1 while the address is silent or its dials queue |
| A canceled call | The caller sends a cancel frame, which ends the handler. The server still replies | The caller discards a reply of up to 516 KiB that starts within 5 s and, above 64 KiB, ends within 100 ms. Otherwise it closes the connection |
| The caller closes it | After 10 idle minutes, or 5 s after a cancel frame without any reply | The last one after 10 idle minutes, the others after 30 to 60 s |

A connection is multiplexed from its first frame with a call ID. Every later frame needs one, and no request has a body. Replies come in any
order, and one without a body passes those that wait with one. A server that shuts down answers a new call with a cancel frame.
If a connection that was already open fails before a reply starts, the caller repeats the request once on a new one.

A large range, or one beside packet loss, prefers an idle pooled connection.

Further connections to an address resume the TLS session.

### Limits

| Scope of the method | Request message | Request body |
| --- | --- | --- |
| public, `read`, `shards` | 16 KiB | None |
| `upload`, `write` | 16 KiB | The node's body limit, which follows `--max-photo-size` |
| `admin` | 1 GiB | The same |
| node | 1 GiB | The same, and at least 65 MiB |

A reply's message and body have at most 1 GiB each. A node refuses a request from its header alone: it sends the error,
skips the payload for up to 500 ms, and then closes the connection if more remains. So a caller whose write fails still
reads the reply.

A node closes a connection that takes over 15 s for its first header or for any 1 MiB of a frame, or is idle for
11 minutes (HTTP: 2). Request bodies and buffered replies count against the memory limit, and a node that lacks
memory closes the connections of its slowest clients.

While a call is older than 1 s, its connection sends a TCP keep-alive every second. The connection fails on a reset, or after 5 s
without an acknowledgement. On Linux it also fails if the peer's receive window stays closed for 5 s.

## Manifest of `put`

### Migration from version 1

Version 1 has no `version`, or no state file. Its relative paths start in `base_directory` of the state file, provided that the manifest is still in `manifest_directory`. Otherwise `--base` names the directory.
A path that is absolute, or starts in `base_directory`, follows a moved manifest if its file has moved with it.
Any other `--base` is refused if a path also leads to a copy of its file from the working directory or a directory that contains the manifest, unless `put` has `--equal-files=new`.
Without a state file and `--base`, the same holds for an absolute path with a copy in the manifest's tree, until `manifest move` corrects it.

1. If a path changes, the new lines are synced as `MANIFEST.pending-rewrite`, which is renamed to `MANIFEST.pending-migration`.
2. `MANIFEST.sources`, which held inode numbers, is removed.
3. The state file is replaced. This commits the migration.
4. `MANIFEST.pending-migration` is renamed to `MANIFEST`. Any later command completes this step.

Keys are not rewritten. The first releases trimmed and unescaped a quoted key, so a key without a line takes the ID of a line with that spelling, if the line has no digest and its photo has the same bytes.
