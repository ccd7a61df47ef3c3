# K470: After an upgrade, a change of masters could look like a recovery

**Found by** the author of the [declared recovery](../configured-cluster-id.md), by reading. It was never released.

**Cause.** The high bits of a set's version were its lineage. f728bdf took its versions from the clock, so with a probability of 1 in 2²⁰ the next change carried into those bits.
The followers would then erase their logs. For the same reason a declaration could exceed such a version by only 1, and the replaced masters could overtake it.

**Fix.** Two versions are of one lineage if they differ by at most 2²⁰, and a declaration adds 2²¹. No alignment is needed, so no stored version changes.

| Option | Verdict |
| --- | --- |
| Align the version in the upgrade | The masters and servers upgrade at different times, and the step itself would look like a recovery |
| A lineage field | Servers of f728bdf drop it when they store the set |

**Tests** that fail without the fix: `consensus.TestChangeOfMastersIsNoRecoveryAtAnyVersion` and `TestLaterChangesOfMastersDoNotOvertakeADeclaration`.
