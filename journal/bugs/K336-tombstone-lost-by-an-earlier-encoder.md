# K336: a tombstone that an encoder of 9004693 lost can still restore its photo

**Found by** the developer of K255's fix (a model), and reproduced on real processes whose journals were edited to that state. A repeated `DELETE` gets 404 and stores nothing.
A log from before the seal then turns up, and the photo is readable again. No delete of it was ever acknowledged.

**Cause.** [K255](K255-encoder-applies-an-unreplicated-tombstone.md), before the upgrade: the needle is absent from a complete index, and its only tombstone is lost.

**First attempt.** A tombstone for every ID that a sealed index lacks made the test pass. It was undone, because invented IDs then grow the journals for good, and `DELETE` lost its 404.

**Fix.** A delete that finds no photo stores a tombstone of a new kind on a quorum, and then answers 404, also when it is repeated. A volume holds about a million of those at most.
They have their own limit, so that they cannot block the cancellations of uploads.

| Option | Decision |
| --- | --- |
| The tombstone of an unverified ID, as it is | Its size of 1 counts as garbage, so one mistyped ID would compact a volume. A repeat would get 204, and so would the router's own retry |
| The same with size 0 | A coordinator of f728bdf repeats a delete with the size of the tombstone that it finds. With 0 it would write one that ignores the checksum, and so delete the real photo of a mistyped ID |
| Size 0 and its own shard index | Chosen. Earlier releases pass it on and ignore it |

Without a size, nothing would erase a needle that a concurrent encode takes from a late log. So the members with parity shards compare such tombstones with the index, as they do for a lost tombstone.
An uploader chooses its cookie, and so can delete its ID in advance. The primary then refuses the upload, and the retry draws another cookie.

**Cost**, on real processes with 14 servers on 4 shared cores, and IDs of one volume:

| | f728bdf | Now |
| --- | --- | --- |
| 100,000 absent IDs at a limit of 20,000/s, 3 runs | 5.1, 5.1, 5.1 s | 5.2, 5.8, 5.2 s |
| Journal growth for each | 0 | 2.3 MB on each member |
| One absent ID | Not measured | 12 ms, or 2.0 s with a member down |

After 1,002,356 absent IDs in one volume, the next got 503 `out_of_space`, and the delete of a photo and a compaction still succeeded.
The runs were not alternated, and only the new ones had a sealed volume. In a cluster with 7 upgraded servers of 14, deletes of 12 mistyped checksums through old and new servers all got 404, and every original stayed readable.

**What cannot be fixed.** No disk records a 404 from before the upgrade. The files then equal those of an acknowledged photo that a seal from three old logs has omitted, which the late log must restore.

**Tests.** `faults.TestLateLogDoesNotRestoreAPhotoWhoseDeleteGotNotFound` fails without the fix. `faults.TestLateLogRestoresAPhotoWithoutAnyTombstone` pins the limit. The scenarios `absent-*` of `wholecluster` cover the garbage.
