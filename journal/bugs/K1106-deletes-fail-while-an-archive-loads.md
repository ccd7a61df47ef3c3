# K1106: deletes fail while an archived journal loads

**Open.** **Found by** an independent tester of the limits (a model), on real processes: 1,016 of 18 million deletes failed.

**Cause**, by reading. The check of a delete waits for a load for 500 ms from its start, which suits a read that has other members to ask. A load that is slower but makes progress fails every delete that waits for it.

**Test.** `journalsync.TestDeleteWaitsForASlowLoadOfAnArchive` is an expected failure.
