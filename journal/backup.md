# Continuous backup, and a restore that keeps IDs

Other pages: [the manual](../docs/backup.md), [the covered time](covered-time.md), [slow links](backup-transfers.md), [the format](../docs/formats/backup.md), [the fence of a lost volume](backup-fence.md), [verification and repair](backup-repair.md), and [the salvage](salvage-in-place.md).

## Problem

The backup was a shell program around `list` and `get`. After its restore none of 2,034 IDs survived, and 100 photos that were deleted after the backup came back.
Each run read every byte, so 900 TB would have taken about 90 days.

## Decisions

A volume is two growing sets, needles and tombstones. Every copy is a union, and absence never deletes. So no queue and no cursor exists that could be lost.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who schedules | A coordinator on the leader, beside the planner | A planner job: a volume has one at a time, so a 30 GB seal or scrub would hold back its deletes |
| What has changed | The reports that differ from the checkpoint: journal digest, generation, and one log's needle count. A new leader compares them too, and starts no job | `DeletedBytes`, which differs between members and repeats. Changes in the leader's memory only: a failover would start a job for every volume |
| The covered time | The oldest report of any live server, or the start of the last complete job of a changed volume | The time of the last round, which says nothing about a volume whose jobs fail |
| Long copies | A job starts no segment after 10 s, and commits | One job per volume: an interruption loses 30 GB, and a delete waits for it |
| The catalog | Tombstones in the commit, and the index in another object | One object: each delete would rewrite 2.4 MB, 576 MB/s at 240 deletes/s. A chain of deltas: more reads and more code, for about 1% of the bytes |
| The volume list | A base and cumulative changes, merged once those have cost as much | The whole list every 5 s, 1.2 MB at 30,000 volumes |
| Segments | 8 MiB, one request each | 256 MiB: multipart uploads, whose orphans hold deleted photos. Jobs also share 128 MiB of memory, of which a seal takes 42 |
| The owner | Named in the checkpoint, so masters that lose their log continue | In the log only |
| After a restore | The new cluster takes over if the checkpoint has not changed since the restore started, nor for 15 s | Always: a drill would end the production backup, and its test deletes would erase photos there |
| Imported volumes | `sealing`, with an origin and no replicas. The encode stores the tombstones first, so nothing is served before them | A gate and a tombstone job for every import. Only a lost volume, which has files, needs those |
| Creating them | One commit for all, so a lack of space refuses everything | Batches, which need a cursor and can stop halfway |
| S3 client | minio-go: 4.4 MB | The AWS SDK: a module that its `config` package requires was not available |

A backup job first stores the new tombstones on a quorum. A tombstone of a failed delete could otherwise erase the backup's copy of a photo that the cluster keeps.

An exclusive create is not enough for a commit: the name of `N` is free again once `N + 1` has removed it. The writer lists the commits before it removes anything.

## Wrong guesses

An independent test found these. Each has its page.

- **I took the backup's ID for the identity of a store.** A copy has it too. Servers wrote catalogs to a copy while the leader wrote checkpoints to the original, and all reported success (K561). A restore from an old copy returned deleted photos (K564).
- **I printed the backup's current covered time after a restore**, and not that of what was restored (K560), and showed the age of a foreign backup (K562).
- **I relied on the medium for the metadata.** One flipped bit in the checkpoint made everything unrestorable (K563).

Two placement fields got the same CBOR key for a while, so the gate of a lost volume was on no wire. Its process test passed all the same, because members merge journals anyway. It now holds the gate closed and reads.

## Measurements

Local and noisy: 14 servers, the client and MinIO on 4 of 32 cores of a machine with a load of about 40, one disk, data in the page cache. 10,000 photos of 300 KB in 7 volumes.
Each rate is that of the whole command, and each cell lists the runs. They precede the second copies of the metadata.

| MB/s | Seal | First backup | Restore | Verify |
| --- | --- | --- | --- | --- |
| Directory | 763 / 682 / 759 | 1,009 / 952 / 967 | 585 / 637 / 565 | 5,193 / 5,023 / 4,592 |
| MinIO | 477 / 777 | 438 / 464 | 444 / 476 | 2,003 / 2,118 |

Both are above half the rate of the seal in the same run. The lowest ratio is 0.60.

Read p99 at 500 reads/s, open loop, beside a first backup to a directory, which then runs at about 230 MB/s. Beside a seal it is 9.5 to 15 ms.

| Writes of a segment | Before, ms | During, ms |
| --- | --- | --- |
| One of 8 MiB | 2.2 / 2.5 / 2.4 | 13.1 / 13.6 / 12.3 |
| 256 KiB, 0.2 ms apart | 2.5 / 2.3 / 2.8 | 8.6 / 9.1 / 9.2 |
| 512 KiB, 0.5 ms apart | 2.7 / 2.3 | 5.4 / 5.1 |
| **256 KiB, 1 ms apart** | 6.1 / 3.5 / 3.0 | 6.7 / 6.4 / 7.7 |

The sleeps cost a quarter of the unloaded rate. The target of twice the healthy p99 is **not shown**: the ratios are 1.1, 1.8 and 2.6.

With 1,206 volumes of 100 KB, deletes in all of them reached the backup in 4.2 s, and a restore that lost its leader took 54 s.
In two runs of 100 s with uploads and deletes, two servers and sometimes the leader were killed or paused every few seconds. The sampled age reached 18 and 35 s.
After each, a restore gave the right answer for all 3,424 and 4,102 photos.

### At the release

`go test ./test/backup -run XXX -bench Backup -benchtime 1x` measures every target. One run each, on a noisy machine, with 4,000 photos of 300 KB in the page cache. The backup's time includes about 2 s in which a restarted leader settles.

| | Cores | Seal, MB/s | First backup | Restore | Verify | Peak MiB of a server: backup, restore |
| --- | --- | --- | --- | --- | --- | --- |
| Directory | 8 | 524 | 480 | 827 | 7,430 | 97, 236 |
| MinIO | 8 | 535 | 554 | 650 | 2,522 | 94, 221 |
| Directory, 1,000 photos | 8 | 401 | **136** | 296 | 4,348 | 74, 128 |
| Directory | 3 | 494 | 462 | 717 | 3,352 | 97, 209 |
| MinIO | 3 | 579 | 325 | 397 | 1,294 | 94, 213 |

Only the run of 0.3 GB misses half the rate of a seal, because of those 2 s. A job holds one volume's index and a bounded buffer. [Further sizes](backup-and-s3-second-check.md#memory) show that the memory is flat.

The read p99 was 7.5 ms before a first backup and 7.8 ms during it on 8 reserved cores. On 3 cores, while the machine had a load of 160, it was 5.8 and **25.8** ms.

Servers that share 3 cores cannot show scaling, so a proxy limits each request to the store. My first attempt, with 75 volumes and 2 MB/s, showed none: most job slots were idle, and the cores were not.

| MB/s | 14 servers | 28 servers |
| --- | --- | --- |
| First backup, 500 KB/s per request | 11.6 / 11.5 | 20.3 / 20.5 |
| Restore, 100 KB/s per request | 11.7 | 16.8 |
| Restore, 500 KB/s per request, probably limited by the cores | 36.2 | 34.1 |

In a simulated hour without changes, no node touched an object of any volume. `wholecluster.TestBackups` checks 30 s of that. It also destroys a cluster amid partitions, power losses, and store calls
that fail, lose their reply or arrive late, and restores it under the same faults. That and the restore of a lost volume passed 30 seeds each.

**Calculated for 900 TB on 300 servers.** The store's link decides: 20 hours at 100 Gbit/s, which is 42 MB/s per server, and 8 days at 10 Gbit/s, for a backup or a restore.
At the slowest pacing a first backup gets 2.6 MB/s per server (13 days), and a restore 13 MB/s (2.7 days). A verification on the servers is bound by the same link. The backup has 110 million objects.

A cluster without `--backup-url` runs no coordinator and reports no digest. Its leader spends 8 bytes per report and 2 per record.

## Next steps

1. Measure on several machines: the scaling, the read p99, the memory, and 30,000 volumes. A restore is one commit of about 6 MB then, and its intents fail, while the work continues, if a volume waits 30 s for its first quorum.
2. Count the write of a segment as a part of the paced step. It is outside today, which may explain the p99 on busy cores.
3. Merge small segments. A cluster with few uploads writes one per volume every 10 s, and a restore reads them one at a time for each shard.
4. A restore repeats the import of an incomplete volume only on request, and never takes later tombstones for a complete one. A second site needs both, and logs for imported volumes.
5. Not tested: NFS, an HTTPS endpoint of a bucket, a power loss of the store itself, and a retirement that recovered masters undo.
