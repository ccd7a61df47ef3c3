# K373: `acknowledge --drop-files` erased 11 intact shards that decoded every photo

**Found by** an independent tester of the masters (a model), on real processes.

**How it showed.** An encode was not committed, and the 3 replicas were lost. Two more holders were down during `acknowledge`, were replaced, and returned.
A third to a half of the photos got 503. `acknowledge --drop-files` then erased all 11 shards, and exited with 0.

**Cause.** Only the first encode read an uncommitted generation (K314). The server that verified the drop counted the shards of members alone, and found 9.

**Fix.** The command first encodes the volume again with every photo that such a generation can supply, also from fewer than 10 shards. Until that is committed, no order releases them.
The leader never releases a generation with 10 intact shards on running servers, which also covers an encoder of an earlier release.

A generation of which no member holds a shard is not read. It may be of an older volume with the same ID, whose deletes the members do not know.

**Cost.** One encode, which needs 14 live members, where the command only erased files before.

**Tests** that fail without the fix: `wholecluster.TestScenarios/drop-files-after-uncommitted-encode`, `lifecycle.TestUncommittedShardsAreDiscardedOnlyAfterAnEncode`
and `lifecycle.TestDecodableGenerationOutsideTheMembersIsNotDiscarded`. On real processes, the command now makes all 50 photos readable, of which 20 got 503 before it.
