# K223: a repeated delete failed with the batch that it had joined

**Found by** a review of the delete path (a model), and reproduced with servers in one process.

**Cause.** A retry joins the batch in progress. If that timed out a moment later, the retry failed with it, although the quorum returned within its own 5 s.

**Fix.** Such a retry adds its deletes again, and waits for their quorum until 4.9 s after its own arrival. The first caller still fails in time, which a longer timeout of the batch would not allow.

**Test.** `journalsync.TestRepeatedDeleteOutlastsTheBatchThatItJoins`.
