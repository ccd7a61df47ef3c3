# K296: A new cluster whose master reuses an address merges into a running one

**Closed** by [the configured cluster ID](../configured-cluster-id.md), which deleted the rules below. `masters-reused-address-like-a-recovery` was the expected failure. It now requires two clusters, each with its own leader and only its own servers.

**Found by** an independent tester of the fix of [K294](K294-foreign-server-merges-clusters.md) (a model), on real processes. 9004693 has it too.

**Symptom.** One of cluster A's 3 masters is down, and a master of a new cluster B, which has no volume yet, gets its address. No flag is wrong.
A then loses its quorum for 5 s (4 of 4 runs), or its servers restart (3 of 6). B takes A's cluster ID, and its 14 servers join A.
Once B was stopped, 78 to 100 of 100 new photos of A got 503. In the simulation, A's own masters then needed a recovery.

A variant showed in 2 of 5 runs: A had replaced that master, and a server returned with the old master set. B took A's ID, and was left without a leader.
A developer (a model) found two more in the simulation: the causes 2 and 3.

**Causes.**

1. `checkRecovery` took any one shared address as proof of a recovery, and polled nobody. The conditions of a takeover applied only after the ID was taken.
2. Servers keep the address of a replaced master. In an outage of 5 s all of A's called B there, and so formed the majority that K294 asks for.
3. A's masters took B's master on that address for their own wiped one. It followed them, and redirected B's servers to A.

**Fix.** `checkRecovery` always asks the servers for the newest set, and then that set's other masters. It refuses while they have a leader, and for 15 s after.
It also refuses while one of them answers, unless the group could be an operator's replacement for the set and has no servers of its own.
A master that has seen no volume follows a set only if they share a second address.

The wait must not let empty servers end a recovery. A calling server of another cluster now blocks the first volume as well as a new ID, also after a change of the leader,
and for 10 s, because its pass over hanging addresses exceeds the earlier 3 s. A cluster whose servers have stopped calling no longer counts against B's, which would otherwise never get a leader.

**Cost.** Real masters recovered in 3.2 s on their addresses, as before. On one old address they took 20 s (before: 21), and 23 s (31) beside 2 paused old masters; one run each.
While a lost master answers, a recovery with empty servers or with fewer masters waits until it is stopped. If a majority of the lost masters returns before the new ones have a volume,
the reused master no longer rejoins them by itself: start it on an empty directory with their `--peers`.
If an empty server calls before the old ones, the takeover's 15 s follow the new 15 s: that recovery takes 39 to 43 s, and took 28 to 31 s.

**Regressions.** An independent tester (a model) showed that the wait prolonged [K391](K391-masters-restart-in-a-loop.md) and caused [K392](K392-provisional-id-fails-reads.md).
The fix was undone in 8c6582d. It was then restored with repairs of both, because a merge makes acknowledged photos unreadable, and they only delay reads.

**Still open.** B takes A's ID if B's masters receive the same flags, heartbeats and replies as in a recovery that must succeed:

| B | A | The recovery |
| --- | --- | --- |
| Has one of A's master addresses, or a former one | No master answers B for 15 s | Two or all masters are lost with their addresses |
| The same, with as many masters as A and no running server | Has no quorum for 15 s | A lost master returns during it: `masters-lost-return-during-recovery` |
| Has all of A's master addresses | | All master disks are lost |

Only a recovery that the operator declares could tell these apart, as in [K131](K131-minority-evicts-the-live-masters.md). Servers of 9004693 store no set, so if A has only those, B cannot ask A's masters.
It then needs heartbeats from most of them, for 15 s if it has servers of its own.

**Tests.** The 8 scenarios of `addressReuse` in `wholecluster`, such as `masters-of-a-new-cluster-on-a-reused-address`, fail without the fix. 4 of 5 that were tried also fail without the part for cause 3 alone.
`masters-one-address-beside-hanging-masters` requires a recovery from one server beside 14 empty ones. `masters-reused-address-like-a-recovery` is the expected failure, for the second row.
The finder's script passed in 8 forms on real processes, and 5 of them were repeated after the repairs of the regressions. The 3 of them that were run without the fix fail.
