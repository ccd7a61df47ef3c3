# K277: A repeated salvage printed `lost` for saved photos if their server was gone

**Found by** an independent tester of salvage and retirement (a model). One of the 9 survivors of the first salvage was down or drained during the second, which listed the saved photos of its shard as lost.

**Cause.** The fix of K185 kept a saved shard only in the record of its own server.

**Fix.** Each record lists the saved shards of every server. It omits a shard with a photo that this run has lost.

**Cost.** About 14 more entries per record and generation.

**Test.** `salvage.TestEachRecordListsTheSavedShardsOfEveryServer` fails without the fix.
