# K850: a bad day at about the capacity failed most reads for good

**How it showed.** On 300 machines with photos of 300 KB, 20 servers were killed. Once the repair began, 75 to 86% of the reads failed until the end of the run, where about 10% would have sufficed.

**Cause.** Reconstructions filled the network's queues, and nothing lowered their number below 16 per server. The barriers of direct reads timed out in those queues, and readers replaced each such read by a reconstruction.
Their own limits did not act, because each sent a server too few reads.

**Fix.** Each server measures the queueing delay of its polls. That delay limits its reconstructions and its jobs, refuses the hedges that it explains, and makes a failed barrier an overload.
[The design](../congestion-collapse.md) has the figures of each rule.

**Wrong guess.** That the repair caused it. The simulation collapses without jobs too.

**Limit.** The signal needs UDP between the servers. On slow links, the jobs that start with a fault can fail about 1% of the reads for a few seconds.

**Test.** `saturation.TestBadDayBeyondTheCapacityKeepsItsGoodput`, and `congestion_test.go` in `admission`, `photoservice` and `ioscheduler`.
