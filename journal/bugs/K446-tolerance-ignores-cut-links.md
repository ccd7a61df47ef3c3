# K446: "survives 2 more server failures" beside cut links

**Found by** an independent tester (a model). With two pairs of racks cut apart, 2 kills then failed every read.

**Cause.** The tolerance counted copies, and the leader knew no link.

**Fix.** See [the failure tolerance](../failure-tolerance.md). On real processes, `status` gives 0 within the 20 s after the cut, and 2 without it.

**Tests.** `wholecluster.TestScenarios/upload-with-cut-racks`, and `tolerance.TestAssessmentEqualsThatOfABruteForceOracle`.
