# K84: no former member of a retired volume could be drained

**Found by** an independent tester of the operator's tools (a model). Each drain failed after 1,000 rounds.

**Cause.** The journals stay after a salvage that lost photos. Each round added an intent for that journal, and the planner ended it at once.

**Fix.** A drain ignores such a journal, and no longer waits for other servers' files of a retired volume.

**Cost.** A drained server that is removed takes its journal along, and a later salvage needs 6.

**Test.** `wholecluster.TestScenarios/drain-after-a-retirement`, which fails on 9004693. **Reran** `drain_after_retire.py`: it passes.
