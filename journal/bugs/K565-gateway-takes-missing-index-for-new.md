# K565: a gateway took a missing index for a new one

**Found by** starting `bellstore-s3` while the directory of its SQLite file was empty, as under a mount point. It created an index, became ready, and answered an acknowledged key with
404 `NoSuchBucket`. A client that creates its bucket would then have written to an index that the mount hides later.

**Cause.** A database without tables was always a first start.

| Option | Verdict |
| --- | --- |
| An `init` command, as the masters have | The strongest, but the gateway's command line is fixed: four flags start it on a new database |
| Create an index only in a cluster without photos | The gateway shares clusters with other clients, and a listing needs the admin scope |
| A marker photo in the store | The store has no names, so only the index could find it |
| A record in the host's state directory, as the servers keep for mount points (chosen) | An empty file, named by a hash of the cluster ID and `--index`. A new index with such a record needs `--previous-index-is-lost` |

**Limits.** A gateway on a new host, without a persistent state directory, or with a mistyped `--index`, still starts a new index. So does one whose state directory is on the missing disk.

**Test.** `TestRecovery/missing_index` in `test/s3` fails without the fix.
