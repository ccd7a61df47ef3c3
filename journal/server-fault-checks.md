# Checks of permits, directory records and copies on real processes

A tester (a model) who wrote none of these changes ran them on one loaded machine. It found [K550](bugs/K550-copy-confirms-for-its-original.md),
[K551](bugs/K551-directory-without-a-record.md) and [K552](bugs/K552-repeated-crashes-look-like-a-rollback.md).

## The recorded history

3 masters, 20 servers and a gateway ran with TLS, each master and server in its own network namespace and on loop devices that lose unsynced writes.
The faults were power losses, old, empty, swapped, unmounted, read-only and hung disks, lost state directories, moved hosts, partitions, new addresses and recoveries of the masters.

| Seed | Build | Load | Rounds | Acknowledged uploads | Acknowledged deletes | Reads |
| --- | --- | --- | --- | --- | --- | --- |
| 849200 | Before the fixes | 608 s | 43 | 7,036 | 3,878 | 84,978 |
| 760673 | With K550 and K551 | 788 s | 50 | 9,015 | 5,814 | 119,887 |
| 428723 | All fixes; crashes at the start, hung disks | 156 s | 15 | 2,164 | 1,108 | 24,685 |
| 280135 | All fixes | 669 s | 49 | 8,199 | 4,929 | 99,953 |
| 504129 | A mixed cluster during an upgrade from f728bdf | 243 s | 15 | 2,764 | 1,366 | 22,397 |

No run had a lost upload, a false 404, wrong bytes, a returned delete, a wrong listing or a crash, and every round healed. The check found all 28 violations that were planted in a record,
and failed when every disk was rolled back. Some reads failed or took over 2 s around total outages and recoveries, and one delete took 6.9 s at 91% CPU. Those were not analysed.

After a total power loss with old or empty disks, some volumes needed `acknowledge`. Old disks are new in that: [K500](bugs/K500-rollback-across-a-start.md) marks their logs.

## Directed runs

| Subject | Result |
| --- | --- |
| A retirement while the quorum runs in a partition, with permits of 15 s: a deposed, paused or killed leader, paused or restarted members, a brief reconnection, a copy of a replica | No upload was acknowledged afterwards. In the 6 runs with a salvage, it saved all 2,997 photos |
| 91 random moves, snapshots, takeovers and reclaims of replicas | No false 404 and no returned delete |
| Deletes of absent IDs in empty, writable and sealed volumes | 404, also on a repeat. The counts and listings stayed right, and nothing was compacted |
| Uploads under 10 faults of the control plane, beside f728bdf | None failed. After a start of all nodes with one server absent, they waited up to 5.0 s for the leader to settle, against 0.2 s |
| A recreated container, a replaced, added, removed, copied or merged directory, full disks | The server starts without an option |
| A replaced disk without the host's state | Refused until `--accept-missing-directories`, as designed |
| Full disks without their reserve, in a recreated container | The start fails. Once space is free, the server is superseded by the boot that it could not store |
| 3 replicas restored on other paths from snapshots of their last start | 100 of 100 later uploads got 404, which is a stated limit |

**Not tried:** stopped clocks, the systemd unit, NFS, XFS, and a full journal of absent IDs.
