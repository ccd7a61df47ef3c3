# What proves that an upload or a delete is absent

## Problem

[K1001](bugs/K1001-accepted-rollback-gives-404.md), [K1002](bugs/K1002-restore-succeeds-with-404.md) and [K1007](bugs/K1007-replica-restored-with-its-memory.md) each took the lack of a record for proof that it never existed.
This page lists every such conclusion, and the evidence that it needs. A rolled-back, restored or retired copy is no evidence.

## No upload

| Conclusion | Where | Evidence |
| --- | --- | --- |
| "Not found" from an index | `shardstore` | The index is complete |
| "Not found" from a log, and a complete page of one | `replication.PeerPages` | The log has caught up, a full sync shows no later boot, and both other replicas or one caught-up one lack the needle too. For a page, the others may be down |
| A log catches up | `replication.Recovery` | Both peers are merged, and one has caught up, or none shows a loss. Three empty logs also need the lack of the upload mark |
| A new index is complete | `shardjob.buildCatalog` | The same for its sources, and no other replica that answers has more |
| A volume is empty, whatever its logs | `router.isVolumeEmpty`, the mirror's final catalog, `lifecycle.mayHaveUpload` | `MarksBeforeUpload`, and no upload mark |
| `seal --all` skips a volume | `scheduler.findEmptyVolumes` | The primary's caught-up log. A wrong answer only delays a seal |

The lack of the upload mark counts only after a full sync. Two procedures let journals serve that may all have lost it, and both store it first: an accepted rollback, and a forced epoch with fewer than 6 current witnesses.

| Option for that doubt | Verdict |
| --- | --- |
| A flag in the placement | An accepted rollback precedes any new epoch, which needs caught-up members. Masters that lose their log could adopt an older placement |
| Honor `MarksBeforeUpload` in the logs' rule | Volumes of the first release and mirrors lack the flag, so their empty logs would never catch up |
| Store the mark in every forced epoch | Each salvage of an empty volume would need `acknowledge` |
| **Store the mark where the witnesses are too few** | Chosen. It needs no new format, and every reader of the mark is right without a change |

## No tombstone

| Conclusion | Evidence |
| --- | --- |
| A read may answer | 7 claimed slots with [contact](duplicates-in-a-partition.md), or 10 caught-up ones |
| A journal catches up | 10 merged journals, of which 6 are intact and not rolled back, or an operator's `accept-rollback` |
| A forced epoch serves | The witnesses' journals, and the backup's or the peer site's if a restore has started it or they are fewer than 6 |

## A log alone

| Option against a replica that is restored with its memory | Verdict |
| --- | --- |
| Detect the restore by the VM generation ID | Not every hypervisor has it, and a container cannot read it |
| A denial needs all 3 logs | One stopped replica would fail every listing until its volume is sealed, 30 s later |
| A seal from one log is always incomplete | On a bad day about 1 writable volume in 80 loses 2 replicas, and each would need an operator |
| **Ask the other replicas, and count one that does not answer as lost** | Chosen |

A denial needs one other log, so it fails while both other replicas are down. A listing and a seal do not wait for those. The reader of such a page [asks them itself](bugs/K1372-restored-replica-lists-too-few.md).
**Wrong guess:** that a listing could be as strict as a denial. Without a master nothing seals the volume, and `TestListWithFourServersDownAndNoMaster` failed.
A replica that returns later still adds its needles, because every log is compared with the index before it is dropped.
