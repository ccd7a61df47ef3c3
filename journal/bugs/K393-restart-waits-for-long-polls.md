# K393: A restarting master refuses connections for up to 5 s

**Found by** a developer (a model), in reruns of [K392](K392-provisional-id-fails-reads.md) on real processes.

**Symptom.** All three masters restarted after they had taken the cluster ID of a recovery, and `get` failed for 2 to 4 s (4 of 6 runs).
In [K390](K390-empty-servers-end-a-recovery.md), the only master that knew of the old servers was absent for almost 4 s.

**Cause.** After `ErrRestart`, `Shutdown` closed the listener and waited for the `WatchMap` long polls. Their context ended only after `Shutdown`.

**Fix.** `runMaster` ends the long polls first. **Cost.** None was measured.

**Test.** `wholecluster.TestScenarios/masters-one-address-after-an-empty-server`. **Reran** the script of K392: no `get` failed in 8 of 8 runs.
