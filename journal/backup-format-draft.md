# Backup format (draft of `docs/formats/backup.md`)

A backup is a set of immutable objects in a directory or an S3 bucket. `N` is a commit number from 1, and `R` is random. Both have 16 hexadecimal digits.

| Name | Magic | Contents |
| --- | --- | --- |
| `bellstore-backup` | `BELLBKUP` | The marker: a [file header](../docs/formats/README.md#file-header) with 1 the backup's ID, 2 the cluster that initialized it |
| `checkpoints/N` | `BELLBCKP` | 1 the only cluster that may write, 2 the covered time in Unix milliseconds, 3 the name of a list, 4 that of a list of the records that differ from it, 5 a random number for each run of a leader |
| `lists/N-R.list` | `BELLBLST` | An array of volume records |
| `volumes/ID/catalogs/N` | `BELLBCAT` | 1 origin cluster, 2 all [tombstones](../docs/formats/journal.md) without marks, 3 the name of an index, 4 its bytes of needles, 5 the last generation that was wholly copied, 6 whether no photo can be missing |
| `volumes/ID/data/N-R.index` | `BELLBIDX` | An array of segments: 1 name, 2 an array of `[photo ID, record size]` |
| `volumes/ID/data/N-R.segment` | | The [needle records](../docs/formats/README.md#needle-record) that the index lists, in that order: up to 8 MiB, or one record |

The four kinds in the middle are a file header and a CBOR body. The header has 1 the backup's ID, 2 the object's name, and 3 the checksum of the body.
The checksums of the records cover every byte of a segment. Every other object has an identical second one, whose name ends in `.copy`, and which is written after it.

Every upload and delete that was acknowledged before the *covered time* is in the backup. A checkpoint without one is incomplete.

| Key | Field of a volume record |
| --- | --- |
| 1, 2 | Volume ID, and the cluster that created the volume |
| 3 | Lowest valid number of the newest catalog. A volume is listed, with 0, before its first object is written |
| 4, 5 | Bytes of needles, and number of tombstones |
| 6 | What was copied: 1 digest of the journal, 2 generation, or else 3 the server of a log and 4 its needle count |
| 7 | A time, in Unix seconds, before each delete whose bytes may remain |
| 8 | Whether the volume is retired, or salvaged with new IDs. A restore skips it |

## Commits

The checkpoint or catalog with the highest number counts. A writer that has read `N - 1` does this:

1. It creates the objects `N-R.*`.
2. It creates `N` exclusively, with a hard link or `If-None-Match`.
3. It lists the commits, and stops unless `N` is the highest. The name may have been free because a later writer removed it.
4. It removes the lower commits, and the objects up to `N` to which `N` does not refer.

A server writes only if the newest checkpoint is the leader's, or a later one of that run. The leader then checks that it sees the new catalog too.

A reader that misses both copies of an object continues with a later commit. If none exists, the backup is damaged.
