# K1007: a replica that was restored with its memory denied later uploads

**Found by** a developer (a model), by reading. The guarantees excluded it, but one faulty replica is within the brief's tolerance.

The process continues with its boot ID, and takes its old log for caught up. It answered "not found" for the uploads since the snapshot, and listed without them.
If the first encodes failed, the leader also sealed from that log alone, into a complete index without those photos.

**Cause.** A caught-up log was proof by itself.

**Fix.** A denial and a page of a listing include the logs of the other replicas, through the new `ListLogPage`. A log that still lacks a requested needle of a peer after 30 s asks for a seal, which restores the copies.
An encode that has left out a replica lists it too, and marks its index as incomplete if that has more. [Absence](../absence.md) has the options.

An independent tester (a model) then reverted a primary in QEMU: none of 94 listings omitted a photo. It also found [K1372](K1372-restored-replica-lists-too-few.md) and [K1373](K1373-listing-seals-healthy-volumes.md).

**Cost.** The denial of an ID in an unsealed volume takes 2 more calls, and a page 2 more pages. The denial gives 503 while the 2 other replicas are down, until the seal. Reads of existing photos cost the same.

**Left.** The backup and the mirror follow one log of a writable volume. If that is the restored one, they get its missing photos only at the seal.

**Tests.** `replica.TestRestoredReplicaDeniesNoPhotoOfAnother` and `shardjob.TestSealFromOneCaughtUpLogIsIncompleteWhileAnotherReplicaHasMore`.
