# K1100: one burst of reads collapses a Go client

**Open.** **Found by** an independent tester of the limits (a model), on real processes.

A warm client used 38% of its core for 4,000 reads/s. 3,200 further reads at once, 0.3 s of its CPU time, failed 1,389 to 9,057 reads in 7 of 7 trials. A pause of 0.5 s did the same.

**Cause.** A read that is 10 ms late gets a second goroutine, a race, and a survey of 14 members at each wake-up. In a burst every read is late. The windows then take the client's own delay for the servers', and `CheckBacklog` refuses reads.

**Test.** `saturation.TestLateReadsOfABurstCostNoMoreThanTimelyOnes` is an expected failure for the cause. The simulated network charges no CPU time, so bursts of half a second and of a second of the peak failed no read there. Only real processes can accept a fix.
