# K159: `compact --wait` succeeded while a stopped member held the deleted bytes

**Found by** an independent tester of the fixes of the operator's tools (a model).

**Symptom.** The operator stopped the server that the failed command had named, and the repeat exited with 0.

**Cause.** Only live servers counted as holders of obsolete files.

**Fix.** A compaction without garbage also waits for a member that is down and last reported an earlier generation. A leader that has never had its report cannot know.

**Test.** `lifecycle.TestCompactOperationFailsWhileAStoppedMemberHasAnOldShard` fails without the fix. The tester's script passes.
