# K296: A new cluster whose master reuses an address merges into a running one (open)

**Found by** an independent tester of the fix of [K294](K294-foreign-server-merges-clusters.md) (a model), on real processes. 9004693 has it too.

**Symptom.** One of cluster A's 3 masters is down, and a master of a new cluster B, which has no volume yet, gets its address. No flag is wrong.
A then loses its quorum for 5 s (4 of 4 runs), or its servers restart (3 of 6). B takes A's cluster ID, and its 14 servers join A.
Once B was stopped, 78 to 100 of 100 new photos of A got 503. In the simulation, A's own masters then needed a recovery.

A variant showed in 2 of 5 runs: A had replaced that master, and a server returned with the old master set. B took A's ID, and was left without a leader.

**Cause.** `checkRecovery` takes any one shared address as proof of a recovery, and polls nobody.

**Attempt, undone.** In 6f8470c, `checkRecovery` always polled the servers and the other masters of their newest set. It refused while those had a leader, and for 15 s after,
and mostly while one of them answered. A master without a volume followed a set only if they shared a second address. That passed 8 new scenarios and 8 forms of the finder's script.
It could not cover a B whose flags, heartbeats and replies equal those of a recovery.

An independent tester (a model) then showed that the 15 s made the documented recovery worse, which is far more common than this bug's trigger.

| Recovery on one old address | With the attempt | Before it |
| --- | --- | --- |
| One empty server calls first, and new clients fail reads for 6 to 15 s ([K392](K392-provisional-id-fails-reads.md)) | 4 of 4 | 0 of 4 |
| Duration of that recovery | 44 to 49 s | 28 to 31 s |
| Beside 14 empty servers it takes over 70 s ([K391](K391-masters-restart-in-a-loop.md)) | 8 of 10 | 1 of 7 |

The attempt also made a recovery with empty servers wait while a lost master answered. It was undone as a whole, because no time remained to test a part of it.
The refusal while the set has a leader needs no wait, and is the part to try again. Only a recovery that the operator declares could cover every case.

**Test.** `wholecluster.TestScenarios/masters-of-a-new-cluster-on-a-reused-address` is the expected failure.
