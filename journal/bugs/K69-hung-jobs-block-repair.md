# K69: A disk that hung under three jobs stopped all later jobs of its server

**Found by.** An independent tester of the storage path (a model).

**Symptom.** One directory was frozen under 2 moves and a seal. 20 volumes were still degraded 25 minutes later.

**Cause.** A job called its own server's disk directly, and those calls ignored the context. Each hung job kept its 42 MiB of job memory, and one of 32 job slots, for good.

**Fix.** `wait.CallBlocking` bounds the local transfer calls and log reads, and the job as a whole, which covers scrubs. A seal whose local log hangs reads another log. A commit or an abort stops waiting when its directory leaves service.

**Cost.** One more copy of each chunk that a job writes locally. A hung call still keeps its goroutine and one buffer.

**Tests.** `shardjob.TestHungWritesLeaveMemoryForLaterJobs`, `TestHungScrubsLeaveSlotsForLaterJobs` and `TestSealReadsAnotherLogIfTheLocalOneHangs`. In the original scenario, all volumes are healthy 3 s after the directory leaves service.
