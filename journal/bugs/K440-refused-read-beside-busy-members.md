# K440: beside 4 slow disks and on busy links, reads fail that succeed with the same servers dead

**Found by** an independent tester with a history checker (a model), on 4cc7046. 14 servers on links of 200 Mbit/s, of which 4 have disks with 10 reads/s.
Another server gets 500 HTTP reads/s of 100 to 200 KB, whose reconstructions fill the links to about 85%.
In two rounds, 221 and 130 of 5,000 reads failed, and 784 and 579 took over 2 s. With those servers paused or killed, none did.

**Cause.** The slow owner refuses the read as overloaded. The reconstruction then starts only when a hedge would, and is optional, so a coordinator with busy sources refuses it too.
The fix of [K10](K10-refused-read-beside-slow-disks.md) lifts that only with budget, which these reads exhaust, or while 10 members reply within 100 ms, which here means every healthy one.
A dead owner makes the same reconstruction start at once, and not optional.

**Test.** `router.TestRefusedReadsAreReconstructedByBusyMembers` is the expected failure. Its control with dead servers passes.

## Attempts, both left out

1. `hasSpareCapacity` accepted members that reply within 400 ms, and not only 100 ms. The reconstruction is then not optional after 450 ms.
2. The same, and a server's late read yielded its slot within 100 ms while there was such capacity, as in the attempt at [K441](K441-slow-disks-fill-routed-read-slots.md).

Real processes on 6 cores, 330 reads/s, and links of 132 Mbit/s, which keeps the ratio of load to link. Each build had one run with two rounds of slow disks.

| Build | Failed reads | Reads over 2 s | Most frequent error |
| --- | --- | --- | --- |
| Unchanged | 42 and 37 | 232 and 272 | The owner's refusal |
| Attempt 1 | 492 and 767 | 159 and 151 | The routed read queue exceeds its delay limit |
| Attempt 2 | 173 and 48 | 453 and 223 | The owner's refusal |

With the 4 servers paused, no build failed a read or exceeded 2 s. At the tester's 500 reads/s, that control failed too on these cores, which also ran builds, so those runs do not count.

**Lead, not tried.** Both attempts still ask the slow owner first, and start the reconstruction late. A read could skip an owner that is refusing reads, as it skips a silent one.
That must not multiply the work of an overload of all servers ([K17](K17-overload-outlasts-the-load.md)).

## Fixed by the read planner

The lead was right. A refusing owner is bypassed like a dead one while at most 4 members refuse reads ([read-planner.md](../read-planner.md#when-a-reconstruction-may-replace-a-read)). The test is an ordinary one.
