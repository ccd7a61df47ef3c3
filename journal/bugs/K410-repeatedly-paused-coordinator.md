# K410: a coordinator that is paused repeatedly delays a delete by seconds

**Found by** a checker of request histories. 4 of 16 servers were paused for 0.2 to 1.5 s at a time, and ran for 5 to 50 ms in between.
2 HTTP deletes through a healthy server succeeded after 5.4 s. One of the 4 was the first coordinator of their volume. The leader was cut off too, but deletes do not use it.

**Promise.** No guarantee bounds a successful delete, and the 5 s of [the delete protocol](../../docs/deletes.md#what-a-caller-sees) apply to one that fails. But that page gives 2 s beside paused members.

**Cause.** A caller replaces a coordinator only while it is silent. Late replies raise that timeout from 200 ms to at most 900 ms, and any reply ends the silence.
A coordinator whose pauses are shorter thus keeps the delete, and each of its steps waits for a pause. Unlike in [K381](K381-coordinator-link-carries-only-polls.md), its rounds succeed.

**Measured** with 150 HTTP deletes per run, on 14 server processes and shared cores. 4 servers were paused, the first coordinators preferred. No delete failed.

| Pauses | Over 3 s | Slowest |
| --- | --- | --- |
| Repeated, 3 runs | 21, 34 and 40 | 4.7, 6.7 and 4.9 s |
| One for the whole run | 2 | 3.4 s |
| Repeated, with a silence timeout fixed at 200 ms | 0 | 3.0 s |

**What was left out.** The fixed timeout confirms the cause. But every request uses that timeout, and a loaded or distant server would count as silent. That was not measured.
A second coordinator after a fixed time doubles the load of a bulk delete ([K224](K224-slow-link-blames-the-volume.md)).

**Test.** `saturation.TestDeletePassesACoordinatorThatIsPausedRepeatedly` is the expected failure.

## Fixed by the read planner

A late coordinator is [hedged](K381-coordinator-link-carries-only-polls.md#fixed-by-the-read-planner), whether it is silent or not. The test now requires 1 s.
