# K290: A replaced master that returns at once displaces its replacement

**Open. Found by** a developer (a model) who repeated the case of a replaced master's return on real processes. It showed in 4 of 75 runs on loaded cores.

**Symptom.** `status` was HEALTHY with the new master among the voters, and the old one started less than 0.5 s after the new one. The new master then logged that its `--peers` omit a running master,
and later that it was replaced. Once the old one was stopped, `status` was DEGRADED with 2 of 3 masters. Its error asks for a restart of the new master on an empty directory.

**Cause,** inferred from the logs and not confirmed. The old master asks to join before the set that excludes it has been issued, and the leader takes the new one for excluded.

**Not tried.** No fix was built, for lack of time.

**Test.** The scenario `masters-one-replaced-returns-at-once` of `wholecluster.TestScenarios` is the expected failure. It showed the bug in 60 of 60 runs, and requires that the remedy works.
