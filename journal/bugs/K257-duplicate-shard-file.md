# K257: A shard file that was copied to a second directory kept deleted photos

**Found by** an independent tester of the storage path (a model), as a lead, and reproduced on real processes.

**Symptom.** With each shard file in both directories of its server, `compact --wait` succeeded, and the copies of the old generation stayed.

**Cause.** A name was loaded once. The other file was neither reported nor dropped, even if the loaded one was the partial result of an interrupted move.

**Fix.** The start gives the second file a new install ID. It is then an ordinary surplus shard, which is dropped once the other is verified. If the rename fails, the next start repeats it.

**Cost.** One rename per duplicate.

**Test** that fails without the fix: `shardstore.TestShardFileInTwoDirectoriesIsReportedAndDroppedTwice`. On real processes, one file per server and volume remains.
