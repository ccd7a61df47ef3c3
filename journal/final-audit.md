# Final audit

An independent tester (a model), who wrote none of the store, recorded requests under faults and checked the record against each promise.
**No request lost data or got a wrong answer.** The 2 s bound was broken after outages of all nodes ([K11](bugs/K11-reads-after-a-total-outage.md)), and by [K920](bugs/K920-slow-replicas-delay-other-volumes.md), which is now fixed.
The first runs precede that fix, and the last ones of K11. A [repeat](#repeat-after-the-last-fixes) after those fixes found no loss and no wrong answer either.

## Promises

| Promise | Source | Violation in the history |
| --- | --- | --- |
| An acknowledged upload is saved | Brief, `guarantees.md` | A 404 for a read or a delete before any delete was sent, a repeated ID, or a failed final read |
| A read is exact or an error | Brief, `api.md` | Other bytes, size, content type, range or `ETag`; a forged ID that is served |
| A deleted photo never returns | Brief, `deletes.md` | A success, also of `HEAD` or with 304, that started after the acknowledgement |
| Reads succeed within 2 s with 4 members failed, with any cache and without masters | Brief | A failed or slower read; a failure that takes over 4 s |
| Deletes need no master, can be repeated, and end within 5 s | `deletes.md` | A failure within the tolerance, a slower reply, or the acknowledgement of a forged ID in a complete volume |
| A listing has each live photo once and no deleted one, or fails; that of one volume needs no master | `bulk.md` | A missing, repeated, deleted or unknown entry; a failure within the tolerance |
| A repeated `put` keeps its IDs; `get`, `delete` and `reconcile` are exact | `bulk.md` | Another ID, other bytes, exit status 0 after a failed item, a wrong orphan or missing ID |
| Abandoned attempts are canceled | `guarantees.md` | An orphan whose uploader got a reply |
| The backup has every upload and delete before its covered time, which is at most 60 s old | `backup.md` | A catalog that lacks one when the checkpoint is read; an older time; a `--wait` that returns early |
| A restore keeps the IDs and the deletes | `backup.md` | During or after it: other bytes, a false 404 or a deleted photo. After it: a covered upload that fails or is not listed |
| The cluster heals, also after `master recover` | `guarantees.md`, `recovery.md` | A volume without 14 intact journals, and 14 shards or 3 caught-up logs, on the disks after 2 minutes |
| Deleted bytes are erased by `--max-garbage-age` | `lifecycle.md`, `backup.md` | A deleted photo's first bytes in a data directory or in the backup |
| A rolling restart fails no request of the Go client; errors have the documented form | `operations.md`, `api.md`, `client.md` | Any other outcome |

Safety has no exemption. Failure and latency are excused for an HTTP request to a faulted node, for a volume whose 3 replicas are all faulted, and beyond the tolerance.
The bulk commands retry for a minute, so they have no latency check.

## Method

3 masters, 20 servers and a gateway share 8 cores with the recorder, and keep them 30 to 60% busy. All traffic uses TLS. Each master and server has a network namespace, and ext4 on loop devices.
A power loss shuts the file systems down without a flush. The masters run with `--volume-size 16MiB --repair-delay 5s`. The data is in the page cache, except under a slow disk or after a remount.

The load is open loop: about 400 reads, 20 uploads and 10 to 16 deletes per second, with photos of 2 KB to 2 MB. Latency counts from a request's actual start; the recorder lagged by at most 0.43 s.
It uses warm, cloned, idle and new Go clients, HTTP, the gateway and the commands. Each upload and delete is followed by reads. Operator commands and the backup run throughout.

A round applies a fault to 4 servers, to masters or to all nodes for 2 to 10 s, and then waits for healing. The backup's checkpoint and catalogs are parsed every few seconds.
The checker reports each of 62 violations that are planted in a recorded history, at least one for each check.

## Figures

| Run | Build | Seconds | Rounds | Reads | Checked for 2 s | After a delete | Uploads | Deleted IDs | Backup samples |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old, empty, corrupt and failed disks, duplicates, lost masters | `e81ab1c` | 360 | 31 | 162,598 | 118,099 | 41,876 | 8,024 | 5,664 | 143 |
| Power loss, slow and hung disks, faults beyond the tolerance | `9820f20` | 593 | 37 | 271,792 | 155,004 | 67,788 | 12,525 | 9,012 | 230 |
| Kills, pauses, partitions, bad links, new addresses | `9820f20` | 595 | 56 | 265,743 | 192,237 | 56,847 | 12,570 | 5,232 | 240 |
| As the first, and with a total power loss | `9820f20` | 519 | 23 | 235,532 | 170,660 | 60,880 | 11,199 | 7,903 | 139 |

The last run had no master after second 305, for the reason below. Volumes were sealed about 900 times and compacted about 770 times, and shards were moved or rebuilt about 10,000 times.

Three backups were restored into new clusters with new keys, beside reads, deletes and a power loss of the leader and 2 servers. One was taken at a power loss of all nodes under load, and one while the masters were lost.
All 6,164 covered uploads were read and listed, and none of 15,461 reads of deleted photos succeeded. With `--max-garbage-age 30s`, no deleted photo stayed on a disk or in the backup.

## Findings

| Violation | Count | Verdict |
| --- | --- | --- |
| Reads fail or exceed 2 s just after an outage of all nodes; a failure takes up to 4.4 s | 30, 10 and 18 | The product: K11 |
| Reads of sealed volumes fail while 4 links carry 2 Mbit/s | 2 | The product: K920 |
| An upload fails after 8 s while 4 servers lose all large packets, because every writable volume is new | 1 | The product: [K980](bugs/K980-members-that-cannot-poll-block-uploads.md). A `seal --all` ran meanwhile |
| Reads and lookups fail while the masters are down and 19 servers have new ports | 6 | Probably the checker: the one unchanged address dated from an earlier round, and those clients seem not to have learned it. The fault now keeps an address that has never changed |
| No master leads after all 3 start on old copies, two of which predate a recovery | 1 round | The checker, which skipped the `master recover` that `recovery.md` requires. Reads and deletes continued without a failure for the remaining 220 s |
| The delete of a forged ID gets 204 | 5 | The manual. An incomplete volume [accepts it by design](log-marks.md#a-delete-with-a-wrong-checksum), and `deletes.md` now says so |
| A drained server refuses a connection | 1 | The manual. `drain --cancel` restarts it under its new ID, which took 54 ms |
| `reconcile` reports a withheld photo as missing | 1 | The checker, which had deleted that photo |

A shorter later run also had 3 failed listings of volumes that had lost a log during a power loss. They wait for `acknowledge`, as documented ([K940](bugs/K940-listing-after-power-loss-and-wipes.md)).

`compact --all` and `rebalance` took up to 6 minutes beside continuous faults, and all finished. The commands print the covered time in whole seconds, so `backup --wait` can print a time just before its start; the checkpoint's own time never was.

## Wrong guesses

- **The earlier checker took the status for proof of healing.** A status from before the detection of a wipe is healthy, so the next round wiped further servers. The status now supplies only the placements, and the disks prove the redundancy.
- **Paused servers died of SIGHUP** when the shell that had started the checker exited. Each node now has its own process session.

## Not checked

Two sites, the S3 gateway and a backup to S3; `salvage`, `retire`, `accept-rollback` and the restore of single volumes; full disks, `disk add` and `disk drain`; wrong clocks, and machines that are restored with their memory;
upgrades and key rotation; overload; uploads during a long absence of the masters; the spread over racks; the parity bytes on the disks, except through reads and scrubs; volumes over 16 MiB, and separate machines.
An operator command that overlaps any exemption is excused, so most long ones were checked only by the masters' logs.

## Repeat after the last fixes

A second independent tester (a model) ran the unchanged checker once on `9ce76dfd`, with new seeds. **No request lost data or got a wrong answer.**
Every read that broke the 2 s bound followed an outage of all nodes. The checker found 62 of 62 planted violations.

| Run | Seed | Seconds | Rounds | Reads | Checked for 2 s | After a delete | Uploads | Deleted IDs | Listings | Backup samples |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Power loss, slow and hung disks, faults beyond the tolerance | 40262 | 598 | 41 | 269,997 | 158,864 | 69,346 | 12,976 | 9,584 | 601 | 223 |
| Kills, pauses, partitions, bad links, new addresses | 427105 | 603 | 53 | 268,659 | 191,171 | 56,040 | 12,386 | 5,678 | 619 | 227 |
| Old, empty, corrupt and failed disks, duplicates, lost masters | 806051 | 631 | 33 | 298,714 | 210,962 | 77,280 | 12,568 | 10,586 | 719 | 267 |

Every round healed. Two backups were restored: all 7,109 covered uploads were read and listed, and none of 19,357 reads of deleted photos succeeded.
The cores were 54 to 64% busy, the hypervisor withheld under 2%, and the recorder lagged by at most 0.69 s.
The tester's experiments shared the cores: 2 to 3 CPU minutes at idle priority, and a second cluster during the last run's final checks and restores.

| Violation | Count | Verdict |
| --- | --- | --- |
| Reads fail or exceed 2 s after one of 2 total partitions | 18 and 1 | K11 |
| The same after one of 2 total power losses with wiped disks | 187 and 60 | K11, by its signs: the failed reads started within 2.3 s of the outage's end, on cores that were 94% busy |
| A read takes over 4 s to fail, up to 5.2 s, around a total power loss | 67 | K11, by the timing. Not traced further |
| The same, up to 4.5 s, while about 7 servers are down | 3 | Probably by design: a read's first new route gives it 2 s more ([K891](bugs/K891-slow-search-delays-a-failure.md)). The volume got a new epoch 2.3 s before they failed |
| A listing fails after a total power loss with wiped disks | 8 | The documented wait of K940. Each began before its volume's `acknowledge` |
| Deletes fail or take up to 5.5 s while 4 servers stop | 15 and 4 | Probably a stall of the one disk under all loop devices. No upload succeeded for 6 s, from 1 s before the fault, and no server finished a job. Reads continued |
| `compact --all --wait` reports that 5 of 253 volumes failed | 1 | The limit of 7 failed jobs in a row, in the volume that was traced. It spanned a rolling restart and later faults. The command reports it, and can be repeated |

K11 was worse than in the first runs, which had 30, 10 and 18 violations against 205, 61 and 67. One round caused most of the difference, and one run cannot tell a regression from chance.
No read failed under slow links (K920), and no upload failed within the tolerance. Directed runs then reproduced the first audit's failed upload as K980.

**What the checker does not prove.** Each promise of the first table has a check in its code, but these are weaker than they read:

- A read that overlaps an outage of all nodes is excused, even if most of it follows the outage. A successful upload has no latency check.
- A read of a deleted photo may fail. A separate count found such failures within the tolerance only in the rounds with a total partition, or a total power loss and wiped disks.
- Only a few operator commands overlap no exemption. Of 63, 4 failed with a reason after faults, the violation above included, and 10 outlasted the checker's 150 s.
  A `rebalance` took 8 minutes. Another 5 ended with an error when the masters lost their log.
- Uploads meet a pool of only new volumes just when a `seal --all` happens to fall into a fault, so this run missed K980.
