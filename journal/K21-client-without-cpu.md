# K21: a busy client that loses much of its CPU fails thousands of reads

Found by the project's runs on 300 servers, which could not be repeated. **Still open.**

**Cause.** Probably this: reads queue for the client's slots while it does not run. Once one has waited 1.5 s or the queue is full, it sheds, and refuses new reads until the backlog has drained.

**Changes.** Those of K98. A pause of the client also uses up at most a quarter of a probe's silence timeout, so that it does not mark healthy servers; that has no test.

**Real processes.** One client and 14 servers shared 4 cores, and the client was stopped by signals. Neither the old nor the new client failed a read at 2,500 reads/s
with stops of 1 s in 5, or at 4,500 with 0.5 s in 1.5. At 6,000 with 2 s in 7, they refused 15,251 and 17,362 of 90,000. No gain is shown, and the CPU use was not recorded.

**Test.** The expected failure `admission.TestLongStallOfAClientFailsNoLaterRead`.
