# K220: a sync resent a long journal from its start

**Found by** an independent tester of real volume sizes (a model), who saw reads fail on busy cores. Reproduced on 16 servers and a volume of a million photos:
500,000 deletes made the syncs carry 25.2 million tombstones, and a restart beside 80,000 more 2.6 million. No read failed there, at 200 per second.

**Cause.** A query described only prefixes within 256 entries of the log's end, and one batch has up to 512. If the sender was further ahead, or the
order differed earlier, the peer started at its cursor, which is 0 after each epoch. To compare, it also hashed every entry after the prefix, under the lock that reads need.
Each page of a listing and each drop check copied the whole journal too.

**Fix.** A query also has the digests of prefixes at doubling distances. A log stores the digest of every 256th prefix, so no comparison hashes more than that.
Earlier versions ignore the further digests. A snapshot shares the journal's hash table, and ignores later entries. The same runs carry 3.3 and 0.4 million tombstones.

**Cost.** Up to 11 more digests in a query for a million tombstones.

**What remains.** A server that joins during a bulk delete has another order than its peers, so it gets the journal from each, and sends it to each, once: 23 million
tombstones for a journal of 680,000. That failed no read, because the other members have a quorum without it.

**Tests.** `tombstone.TestCommonPrefixOfLongLogsLeavesLittleToResend`, `TestSnapshotCopiesNoTombstones` and `TestSnapshotIgnoresLaterUpdatesAndADrop`.
