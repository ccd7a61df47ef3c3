# Changing the disks of a running server

## Problem

A failed directory stayed out of service until a restart, and its locks kept the disk from being unmounted. At 150 servers with 12 disks and 2% failures a year,
that is a restart of 224 TB every 10 days (calculated). The rules that keep an [outdated directory from starting alone](bugs/K2-alternating-directories.md) assumed that the set grows only at a start.

## What may enter service

| Option | Verdict |
| --- | --- |
| Restart inside the process when a path works again | No new rule, but a dense start takes over a minute, and a disk that fails now and then would repeat it |
| Merge a returning disk's journals and logs at run time | A second implementation of the start's merge, under appends. Only the start's is model-checked |
| Admit only a directory without files of volumes (chosen) | Nothing to merge. A disk that returns with its files needs a restart, and `disk list` says so |

The check is stricter than a start's. The path must exist, and a directory cannot pass for a copy of an unmounted disk. The mount and the emptiness are checked again after the lock,
because the old disk could be mounted between the two checks. A `Directory` never returns to service, so each holder of an old pointer keeps seeing a failure.
An operation of the old one could still rename a file at the same path, so the replacement waits until none runs.

## The records

An addition makes the writes of `planStart`, while confirmations continue. The new directory takes no file, and the host does not name it, until every other directory has stored a set that does.
Until then its own set names the others, so it cannot start alone either. Unlike a start, a failed write ends the addition instead of failing the old disk.

`TestNoCrashDuringChangesLetsAnOutdatedDiskStartOrNeedsAnOperator` adds, drains and fails 3 disks at random, lets one miss each confirmation, and cuts the power at sampled syncs.
It then starts every single disk, replaced ones too, with and without the host's state. Each must refuse, be a new server, or know the confirmation, and the full set must start without an option.

## Remembering an added disk

| Option | Verdict |
| --- | --- |
| The operator edits `--dir` | A forgotten edit loses the disk at the next start |
| The masters | A start must need no master |
| A list in every directory | Fails for the usual migration: add a disk, drain the only configured one, pull it, restart |
| That list, and a copy on the host under the digest of the configured paths (chosen) | It needs no identity to be found. It only says where to look; the records still decide |

The location of a boot covers only the configured paths, so a rollback to before an addition is still a rollback.
[Later](disk-identity.md), the entries got IDs, and a start came to read all lists of the host. The host's list is ignored if all that it names is wiped, or a new cluster on old paths could never start. An unmounted disk keeps it in force.

Wrong guess: that a start can skip a drained path. A restored backup, or a failed disk that was given up and recovers, may hold the last copy of a shard, and no command would know. One with the server's identity is now drained again.

The first `drain --wait` returned when the directory left service, before the list was durable. The test on real processes killed the server in that gap, and it came back draining.

## Moving the files

| Option | Verdict |
| --- | --- |
| The leader moves each shard to another server | 6,250 epochs and 19 TB on the network for one disk, and impossible with 14 servers |
| The server copies and removes each file | It would erase a file that no member has confirmed |
| The server runs a move's job against itself, and the leader drops the surplus copy (chosen) | No new order and no epoch. The cost is that the leader keeps duplicates of a retained generation, so such a file blocks a drain |

The leader keeps the verified copy with the highest install ID, which at first dropped every second new copy. A local copy now gets a higher ID than its source.

Journals are rewritten from memory, 1,024 for each record of their revisions. Logs are not copied under appends: their volumes are sealed.

Weighting new files by free space does not fill a disk: beside 11 disks that are 78% full, an empty one gets 29% of them (calculated). So a new disk takes shards from its siblings.
After a restart it is known only by its deficit, whose threshold lies above what random placement leaves.

## The log directory

It is one more directory with a role, so the list of expected files on the hard disks is what detects its loss. With 15 servers of 2 data directories each, under strace (1 run):

| Work | Syncs of the log directories | Syncs of the data directories |
| --- | --- | --- |
| The first 300 uploads to 7 volumes | 2,074 | 272, all for `expected` |
| 300 more | 1,721 | 0 |
| 300 deletes | 392 | 0 |

The 272 are paid once for each volume: at the peak, one write on a server's disks every 2 minutes. Recording a journal at its creation would hide them, but an empty journal would then count as superseded, and that rule closed K2.
A log directory that fails or fills gives way to the data disks. At first a stalled one did too, and on a busy machine one slow sync put a new log on a data disk for its whole life.
Only a new one seals the logs there, or a device that is full now and then would make many small volumes.

A member answered a stalled delete with all volumes of the same directory, so that the coordinator could use it for the others. With a log directory that is every volume, so it now reports no working directory.
