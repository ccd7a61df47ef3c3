# K21: a busy client that loses much of its CPU fails thousands of reads

Found by the project's runs on 300 servers, which could not be repeated.

**Causes.** The client admits more reads than it has CPU time for, and their backlog can outlast the shortage ([K300](K300-client-backlog-sustains-itself.md)).
Reads also queue for the client's slots while it does not run. Once one has waited 1.5 s or the queue is full, it sheds, and refuses new reads until the backlog has drained.

**Changes.** Those of K98. A pause of the client also uses up at most a quarter of a probe's silence timeout, so that it does not mark healthy servers; that has no test.

**Real processes.** One client at 1,100 reads/s shared its core with 3 busy loops for 5 s. Of the reads that started after that, 941f6c2 failed 1,360 and 1,828, and 323 and 77 were slow.
With the undone attempt of K300, none failed or was slow in 2 runs. During the shortage, 3,353 and 3,794 failed, against 3,694 and 4,675.
With the later fix of K300, 1 read failed after the shortage and 3,871 in all, against 641 and 4,577 with 4cc7046, in one run.

Earlier, one client and 14 servers shared 4 cores, and the client was stopped by signals. It failed no read at 2,500 reads/s
with stops of 1 s in 5, or at 4,500 with 0.5 s in 1.5. At 6,000 with 2 s in 7, it refused 17,362 of 90,000.

**Built and left out.** The queue served its backlog only after all later requests.

| The backlog was deferred | Outcome |
| --- | --- |
| When a shedding queue freed its first slot after a stall | No gain on real processes: the scenario of K300 failed 5,133 and 5,300 reads, against 2,771 and 3,956 without it |
| Also at each overflow | The test below passed, but the median refusal at twice the capacity took 1.5 s, which fails `TestOverloadKeepsGoodputRefusesOnArrivalAndRecovers` |

**Test.** The expected failure `admission.TestLongStallOfAClientFailsNoLaterRead`.

## Fixed by the read planner

A client has no queue for all reads any more. The [window of each destination](../read-planner.md#the-window) serves the newest read while its backlog cannot drain, and refuses only old ones.
`planner.TestLongStallOfAReaderFailsNoLaterRead` replaces the test of the deleted queue.
