# K296: A new cluster whose master reuses an address merges into a running one (open)

**Found by** an independent tester of the fix of [K294](K294-foreign-server-merges-clusters.md) (a model), on real processes. 9004693 has it too.

**Symptom.** One of cluster A's 3 masters is down, and a master of a new cluster B, which has no volume yet, gets its address. No flag is wrong.
A then loses its quorum for 5 s (4 of 4 runs), or its servers restart (3 of 6). B takes A's cluster ID, and its 14 servers join A.
Once B was stopped, 78 to 100 of 100 new photos of A got 503. In the simulation, A's own masters then needed a recovery.

A variant showed in 2 of 5 runs: A had replaced that master, and a server returned with the old master set. B took A's ID, and was left without a leader.

**Cause.** `checkRecovery` takes any one shared address as proof of a recovery, and polls nobody.

**Not tried.** No fix was built, for lack of time. The tester suggests a refusal while another master of the server's set answers with that cluster's state,
or while a server has a newer set without these masters. A recovery from one surviving master's address must keep working.

**Test.** `wholecluster.TestScenarios/masters-of-a-new-cluster-on-a-reused-address` is the expected failure.
