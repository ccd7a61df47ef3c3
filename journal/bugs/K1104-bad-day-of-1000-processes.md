# K1104: 1,000 server processes fail the bad day

**Open.** **Found by** a benchmark of 8072b2b: 21,380, 1,564 and 4,213 of 269,000 reads failed on 32 cores, and one failure took 10 s.

**Cause.** The idle servers already take 21 of the cores, for gossip, link probes, polls, heartbeats and directory probes. Each costs twice what it does among 30.

**Test.** None in the suite, because the case needs a whole machine. `bellbench run workloads/bad-day-1000.json` exits with 1.
