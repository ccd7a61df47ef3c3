# K14: Reads fail with 10 reachable shards, if only 9 are on members

**Found by** the history check of `bellbench`. Open.

**Symptom.** A fifth member fails after a rebuild has written its shard, and before its target has joined. Reads fail until a member returns.

**Cause.** A read needs 10 journals, and no epoch is issued below 10 live members.

**State.** The checker had been widened to excuse these reads, and counts them again. So `workloads/interference/unreadable-volumes.json` fails in some runs.
[The one possible fix](unanswerable-reads.md) lets a target join 9 members. It changes the epoch protocol, which needs a model check first, and was not tried.

**Test.** `faults.TestReadSucceedsWithNineMembersAndARebuiltShard` is the expected failure.
