# K255: An encoder applied a tombstone that no other member had

**Found by** an independent tester of the storage path (a model), on real processes. Release 9004693 has it too.

**Symptom.** A delete failed after one member had stored it. That member compacted the volume and was lost. Each repeated `DELETE` got 404 and stored nothing,
and a late log then restored the photo. If it was the last photo of its volume, the old shards shared no needle with the empty index, and were never dropped.

**Cause.** The encoder omitted every needle with a local tombstone, and `deletePhotos` takes absence from a complete index as proof.

**Fix.** Before it writes a shard, an encoder sends its snapshot through the two rounds of a delete (`journalsync.ReplicateTombstones`), and fails without a quorum.
It uses the existing `StoreTombstones` call, which 9004693 answers too. Seals, compactions and the encodes of K29 and of `acknowledge` all pass there.

**Other uses of a local tombstone.** These were read, and are unchanged.

| Use | Why it is safe |
| --- | --- |
| A read or a listing | It changes nothing, and a failed delete may take effect. A repeated delete still finds the needle or the tombstone, and runs its rounds |
| The checks of logs and retained generations | They only report. An encode or a verified drop follows |
| The drop of a file whose needle one witness has deleted | The current index already lacks that needle. Either an encoder had its tombstone on a quorum, or it was never acknowledged, or the index is incomplete, where a read gets 503 and a repeated delete succeeds |
| A salvage | The volume is fenced for good, and the photo's owner has sent a delete |

The tester also proposed that a deleted needle should prove that an old shard belongs to the volume. That was rejected: two volumes with one ID can share a tombstone,
and the drop would then erase the older one. Shards that an earlier release left in this state must be removed by hand, as `docs/drops.md` describes.

**Cost.** An encode of a volume with deletes sends 16 bytes per tombstone to each member, and waits for one round trip per 4,096 of them and one more.
It fails while 5 members lack one of them and cannot write their journals. The simulation's encoder does not model this step.

**Tests** that fail without the fix: `journalsync.TestReplicationNeedsEveryPageOnAQuorum`, and the case `unreplicated tombstone` in `shardjob/encode_test.go`.
In the tester's two scripts the compaction now waits. The repeated deletes get 204 and 20 of 20 reads get 404, and no byte of the emptied volume remains.
