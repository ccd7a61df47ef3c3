# K85: a drain never ended on a server with a retained generation

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The check of the retained files runs every 15 s, and each job restarted the 30 s after which an operation fails.

**Fix.** Neither that check nor a periodic scrub counts as progress. The drain fails with the reason after its 3 rounds.

**Cost.** None.

**Test.** `wholecluster.TestScenarios/drain-with-retained-files`, which fails on 9004693. **Reran** `drain_with_retained_files.py`: the drain failed after 90 s, and named the remedy.
