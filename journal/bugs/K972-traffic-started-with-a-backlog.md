# K972: bellbench started its traffic with a backlog

**Symptom.** On the bad day with 300 or 500 processes on a busy machine, reads failed long before the fault, with "the process is overloaded: over 1024 reads wait for replies".
In a run with 500 servers on 16 cores, all 1,486 failures were in the first 10 s, and the mean start delay was 35 ms.

**Cause.** The driver fixed the start 500 ms ahead, and then scraped the metrics of every node before it sent anything. In that run the first errors came 0.75 s after
the scheduled start. All operations that were due by then started at once, from 1,000 readers with empty caches, and their latency counted from their schedule.
A second sample of all nodes, 200 ms before each fault, was another burst that is no part of the workload. Both are in f728bdf too.

**Fix.** The start is chosen after the first sample. With `--start-at`, the traffic does not wait for that sample, and only the faults do. The sample before a fault covers
only that fault's nodes, which are therefore selected 200 ms earlier. No workload, limit or time of a fault has changed.

A rerun still failed in its first 10 s, for the cause in [K973](K973-cold-client-collapse.md). The gain of this fix alone is thus not measured.

**Tests.** `TestTrafficIsScheduledAfterTheFirstSample` and `TestTrafficWithAFixedStartDoesNotWaitForTheFirstSample` fail without the change. The smaller sample has no test of its own.
