# K441: beside 4 slow disks, HTTP reads queue for the slots of a busy server, and some exceed 2 s

**Found by** an independent tester with a history checker (a model), on 4cc7046. 4 of 14 servers have disks with 10 reads/s, and another gets 1,400 to 1,700 HTTP reads/s of 40 to 100 KB.
In 3 of 12 rounds, 422, 26 and 2 reads took 2 to 3 s, on cores that were 75 to 88% busy. None failed. With those servers paused or killed, the longest read took 0.8 s.

**Cause.** A read waits 675 ms for an owner that is known to be slow (`getStartDelay`). On a server it keeps its admission slot meanwhile, for 56 times the mean estimate (`yieldSlot`).
These reads fill the slots, so the reads of healthy disks queue too. The queue allows 1.5 s, and the 675 ms follow that.

**Test.** `router.TestReadsOfSlowDisksDoNotFillTheSlotsOfAServer` is the expected failure. Its control with dead servers passes.
It sends one burst, in which the queue also refuses reads.

## The attempt, left out

While 10 members replied within 100 ms, a server's late read yielded its slot within 100 ms, as that of a client does.
Real processes on 6 cores, at 1,200 reads/s. Each build had one run with two rounds of slow disks, and no read failed.

| Build | Reads over 2 s | 90th percentile | Longest read | Longest read with the 4 servers paused |
| --- | --- | --- | --- | --- |
| Unchanged | 2 and 0 | 429 and 615 ms | 2.0 and 1.7 s | 0.3 s |
| The attempt | 0 and 8 | 521 and 937 ms | 1.7 and 2.2 s | 0.7 s |

That is no measurable gain, although this load barely shows the bug. The test also still failed, with 473 of 512 reads against 465.
The tester's other proposal was not tried: a read that has already queued could skip the 675 ms.

## Fixed by the read planner

Reads have no shared slots, and a slow owner gets one read at a time ([read-planner.md](../read-planner.md)). A coordinator also sends only the header for a `HEAD`. The test is an ordinary one.
