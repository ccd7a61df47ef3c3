# K440: beside 4 slow disks and on busy links, reads fail that succeed with the same servers dead (open)

**Found by** an independent tester with a history checker (a model), on 4cc7046. 14 servers on links of 200 Mbit/s, of which 4 have disks with 10 reads/s.
Another server gets 500 HTTP reads/s of 100 to 200 KB, whose reconstructions fill the links to about 85%.
In two rounds, 221 and 130 of 5,000 reads failed, and 784 and 579 took over 2 s. With those servers paused or killed, none did.

**Cause.** The slow owner refuses the read as overloaded. The reconstruction then starts only when a hedge would, and is optional, so a coordinator with busy sources refuses it too.
The fix of [K10](K10-refused-read-beside-slow-disks.md) lifts that only with budget, which these reads exhaust, or while 10 members reply within 100 ms, which here means every healthy one.
A dead owner makes the same reconstruction start at once, and not optional.

**Test.** `router.TestRefusedReadsAreReconstructedByBusyMembers` is the expected failure. Its control with dead servers passes.
