# Moving photos in and out

A new user could not adopt the store: nothing listed, imported or exported photos in bulk, and 2,000 HTTP uploads with a short timeout had left 765 orphans that nobody could find.

## Listing

A listing is only useful if it is exact, because reconciliation deletes what the database lacks, and a backup discards what the listing lacks.

| Option | Verdict |
| --- | --- |
| One reply per volume | Atomic, but a volume may have 1,000,000 photos, and each size costs a disk read |
| Pages by file offset or index position | Both change at a seal and at a compaction, so a page from another member would repeat or skip photos |
| Pages in ID order, one data shard at a time | Chosen. The order is the same in every log and generation, and a page's needles are on one server |

Each page passes the lease and journal checks of a read, and says whether its source proves absence. Only then is it complete.

The first plan was to take sizes from the index. It has only the record's size, which includes a content type of variable length. A new index format would not
help stored volumes, so the owner reads each header. If the owner is down, the client asks for each header, which the read path answers with a whole reconstruction. That is correct but costly.

The set of volumes comes from the leader, after it has confirmed its leadership. One server's map is not enough: after a restart without masters it has only that
server's volumes. An upload needs a lease, so 10 members have persisted its volume, and the union of all maps is complete while fewer than 10 servers are silent.
The address book keeps servers that are gone for good, so an old cluster needs a master for this step. Counting only the servers that known volumes name would miss a volume on 14 new ones.

Four failed servers can be all three replicas of a volume that is still empty. Such a volume has no upload mark, and counts as empty, as it counts as healthy in `status`.

`list --after ID` was rejected as the way to resume: a volume that failed before the kill would be skipped in silence. `--output` records the volumes that have succeeded instead.

### Incomplete volumes

An incomplete index failed every later listing and backup, and an empty one cost each listing its retry window of 10 s.

The window only let the leases without the upload mark expire. A member without the mark now syncs with a quorum before it answers, which intersects
the quorum that stored the mark before any acknowledgement. The listing still asks every responsive member, because a volume of b3288a9 can have a photo and no mark.

| Where the listing learns of `acknowledge` | Verdict |
| --- | --- |
| A flag such as `--ignore-incomplete` | A backup script would carry it for good, and omit the next loss in silence |
| The placement | Works without a master, but changes two stored formats and costs an epoch |
| The leader's `MayLackPhotos` | It is also clear while no report has the upload mark, and does not say which index it describes |
| The leader names the acknowledged generation, and each page names its own (chosen) | A member without an index, or a later loss, cannot pass for it. Without a leader, the volume is an error |

## The upload scope

A cancellation needs only the cookie and the checksum, which the ID contains. Deriving the cookie from a secret of the uploader would protect the photos of others,
but not the uploader's own: a server cannot tell a lost acknowledgement from a received one. So the scope cannot cancel at all. The cost is an orphan when such a Go client loses a reply,
and a listing finds that. HTTP uploads are unaffected, because the server cancels as a node.

## The manifest's index

It took 32 bytes of heap per line. bbolt was considered and not tried: its pages are mapped, so they count as the process's memory, and the keys arrive in random order. A hash table with
a bounded bucket array, and its chains in an unnamed file, is written in one sequential pass. Opening a manifest of 5,000,000 paths peaked at 126 MB.

The manifest of `--from-urls` has no content to check a line against. A line that a crash cuts from `10` to `1` would give key `1` the wrong photo. The first fix removed an
unterminated last line, which uploaded a duplicate whenever an editor had dropped the final newline. Now the line returns if the bytes match.

## Syncs of a bulk download

Seconds for 10,000 photos of 1 KB, in three alternating runs on a heavily loaded machine, so only the order counts:

| Method | Runs |
| --- | --- |
| One `fsync` per file in each of 32 workers | 6.0, 5.7, 5.7 |
| The same with up to 256 more files in `fsync` | 6.3, 4.6, 4.6 |
| Up to 2,048 files share one `syncfs` before their [renames](bulk-pacing.md#get-the-renames) (chosen) | 4.8, 3.4, 3.3 |

A single sync at the end was rejected: after a power loss, a restore could upload files that have their final names and not their contents.
