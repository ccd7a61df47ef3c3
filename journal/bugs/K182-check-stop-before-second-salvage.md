# K182: `check-stop` allowed the loss of files that a second salvage needed

**Found by** an independent tester of the fixes to logs and drops (a model). A salvage with 9 shards lost photos, and a tenth returned. `check-stop` printed SAFE for a holder of the other 9.
After its disk was replaced, the second salvage saved 26 of 46 photos.

**Cause.** The fix of K173 counted only the stopped server's own unread files, and no journal after the first salvage.

**Fix.** While a running server has an unread file, or evidence is missing (K180) before the retirement, every shard and log counts, and 6 intact journals must remain.
Otherwise they do not: the operator has given up the servers that are down, and the journals of a retired volume would block rolling restarts for good.

**Cost.** Those servers are UNSAFE until the next `salvage` or `retire --discard-unsalvaged`.

**Tests** that fail without the fix: `lifecycle.TestStopOfASourceOfTheNextSalvageIsUnsafe`, and `wholecluster.TestScenarios/check-stop-after-a-partial-salvage`, which had expected the wrong answer.
