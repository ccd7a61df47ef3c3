# K472: A paused master confirmed a listing after a recovery had replaced it

**Found by** an independent tester (a model), on real processes. A sole master was paused, `master recover` started another without `--force`, and 30 photos went to new volumes.
The first master then resumed, and `list` through its address exited with 0 without them. Three paused masters escaped, because their leader lost its lease.

**Cause.** The [proof](../provable-listing.md) confirmed the leadership through Raft, which knows nothing of a recovery. Its guard against other masters counted the servers that send heartbeats,
and a pause of the leader does not count against those.

**Fix.** For each listing, the leader asks the servers that hold slots for their master sets. The guard counts only those replies, and a newer set fails the proof.

| Option | Verdict |
| --- | --- |
| Count only recent heartbeats | The clock of a paused virtual machine may stand still, and a recovery needs only 2 s |
| Wait for heartbeats that were built after the request | Sound, but adds up to 2 s to each listing |
| The client merges the servers' volumes | Each reply names every volume |
| Ask the servers | Chosen. One round trip, to as many as the guard needs. It uses heartbeats while no connection reaches a server |

Such a master may still answer one `status` from its earlier state. `check-stop` already asks the servers, and failed in this schedule.

**Tests** that fail without the fix: `operations.TestResumedMasterConfirmsNoListingAfterARecovery` and `scheduler.TestVolumeSetNeedsRepliesFromAfterTheCall`.
