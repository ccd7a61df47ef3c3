# K491: a fast clock ended the wait for a late replica

**Found** as a lead, with an emulated clock. A leader whose wall clock was ahead by more than `--max-garbage-age` released the logs of an incomplete volume at once. No photo was lost, but the volume stayed incomplete.

**Cause.** The start of the wait was a stored wall-clock time. Other such times only start work early. This one ends something that cannot be undone.

**Fix.** The record holds the time that leaders have waited, measured on their monotonic clocks and committed in 200 steps. Restarting the wait with each leader was rejected, because the logs hold deleted photos.

**Cost.** Time without a leader does not count, and each change of the leader repeats up to 50 minutes. An upgrade restarts a running wait.

**Test.** `lifecycle.TestLeaderWhoseClockIsAheadDoesNotEndTheWaitForALateReplica`.
