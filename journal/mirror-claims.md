# What the lag between two sites proves

## Problem

`site attach --wait`, `restore --from peer --all --wait` and HEALTHY each read the lag in their own way, and the lag skipped what it could not judge ([K1012](bugs/K1012-lost-mirror-counts-as-mirrored.md)).
A new leader also counted it from its own start. The backup and the S3 collector need a time that they can rely on.

## Decision

Each volume has a covered time, or none. `MirrorLag.GetCoveredTime` has one only if every volume has, and all claims derive from it. The status names one volume without it.

| State of the local copy | Covered until |
| --- | --- |
| The origin with its logs, a complete index, or an incomplete one that the peer cannot extend, unless the origin has an [unacknowledged loss](bugs/K1385-lag-passes-an-incomplete-origin.md) | The last comparison |
| A writable mirror | The request of the last listing whose needles are stored |
| A frozen mirror | The last comparison, once its count matches the peer's *sealed* count under *equal* tombstones. Until then, its follower's last time |
| Missing or awaiting its import | The comparison before its creation, if this leader has seen that, and the peer's copy has taken the uploads |
| Unreadable, retired, unmerged, under another attachment, or incomplete and not yet compared | None |
| Any, while the peer's leader may lack volumes or has skipped this one | None |

A plain lag that grows would have been simpler. But a mirror that was lost a second ago lacks photos of any age, and its lag would say one second.

Counting every frozen mirror as behind would need no counts at all. But an encode of 30 GB takes minutes, and a large site always has one running, so its lag would never fall below that.

## Absence as proof

| Place | It took | It now needs |
| --- | --- | --- |
| The merge of an attach | A retired copy for one without tombstones | That copy's journals, after a [reopening](bugs/K1005-retirement-undoes-deletes.md) |
| A restore without journals | Any peer for one with all tombstones | [A merged peer, or the survivor](bugs/K1340-restore-from-an-unmerged-peer.md) |
| The import of differing tombstones | One import for final, although a restore or a rollback can undo it | Both digests unchanged since the import. A site with further tombstones runs one more job |
| The lag of a frozen mirror | Equal counts, although a failed delete at the origin offsets a missing upload | The row above |
| A listing | An acknowledged or retired copy for complete | [The other site's page too](bugs/K1013-second-import-needs-every-member.md) |
| A listing's fallback | The same of the peer's copy | A page without an acknowledged loss |

The third, fourth and last rows were leads of a tester. They were real by reading, and nobody reproduced them on processes.

## Cost

Both sites are DEGRADED for a second or two after a change of leader, and while a mirror that froze before its origin waits for its second import.
