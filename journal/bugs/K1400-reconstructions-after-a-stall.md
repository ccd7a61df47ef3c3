# K1400: the end of a stall starts reconstructions for owners that are about to reply

**Found by** the full test suite. `saturation.TestReadsSucceedBehindTheBacklogOfAStallOfAllServers` failed 1 run in 8: it served 7.3 reads/s of the backlog against a limit of 7.5. Earlier it had failed twice in 96 runs for a late read.

**Cause.** After a stall of all servers, each first works through the requests in its sockets. The fast ones replied within 100 ms, and the slow ones after up to 400 ms.
A returned peer became a coordinator after 200 ms. The whole backlog of the slow owners then went to coordinators, at 10 ranges for each read, in a cluster without any fault.
The ranges delayed the slow owners further. The number of such reconstructions depended on the order of the goroutines, and the goodput followed it.

**Fix.** A returned peer coordinates no read for 450 ms, the lag after which any attempt counts as failed.

| Version | Runs | Backlog goodput, reads/s | Reconstructions | Slowest later read, s |
| --- | --- | --- | --- | --- |
| Before | 42 | 6.6 to 10.7 | 49 to 143 | 0.5 to 1.06 |
| A: the expiry of a backlog call is no refusal by its peer | 18 | 6.9 to 8.7 | 294 to 338 | 0.86 to 1.88 |
| **B: 450 ms (kept)** | 15 | 10.5 to 12.0 | 20 to 70 | 0.48 to 0.84 |
| C: a reconstruction that waits for its window is canceled when the owner returns | 15 | 8.0 to 11.1 | 42 to 104 | 0.49 to 1.10 |
| A and B | 18 | 8.5 to 9.6 | 257 to 307 | 0.64 to 1.26 |
| B and C | 15 | 10.4 to 12.0 | 27 to 56 | 0.45 to 0.71 |

**Wrong guess: A.** An expired backlog call does make later reads bypass an idle owner, which explains about 25 of the remaining reconstructions. But the same mark makes the members count as overloaded, and only that keeps the other expired reads from being reconstructed.
The late reads of A had waited for over a second in a coordinator's window while their owner was back. That probably was the earlier failure too. C removes that wait, but added nothing to B, so it is not kept.

**Cost.** If an owner stays down after an outage of all members, its reads wait up to 250 ms longer.

**Tests.** The saturation test is unchanged, and passed 60 of 60 runs, with a goodput of 10 to 12. `peertable.TestReturnedPeerCoordinatesNoReadUntilTheOthersHaveStalled` pins the period.
