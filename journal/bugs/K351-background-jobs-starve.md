# K351: Volumes with high IDs were never scrubbed beside a busy disk

**Found by** an independent tester of the operator's tools (a model), who reran K32 with 125 volumes and one capped, busy disk.
The 12 to 14 highest volume IDs got no scrub on that server in 6 intervals. Their corrupt shards stayed, also on idle servers, under HEALTHY.

**Cause.** The leader ordered jobs of one priority by failure tolerance, traffic and volume ID. Background jobs recur, so the low IDs became due again and took the server's one slot.
Automatic compactions shared that order.

**Fix.** Background jobs start in the order in which they became due. A failed job becomes due again at its retry, so it cannot keep the slot.

**Cost.** An automatic compaction waits for the scrubs that were due before it.

**Tests.** `scheduler.TestBackgroundJobsStartInTheOrderOfTheirDueTimes` and `lifecycle.TestBackgroundJobKeepsItsDueTimeUntilItFails` fail without the fix.
In one rerun on real processes, each of 124 volumes was scrubbed, and all 6 corrupt shards were repaired.
