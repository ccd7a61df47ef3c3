# K1341: `check-stop` counted a mirror's log that lacked photos

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A replica of a mirror was paused for 10 s, and the other site then stopped. `check-stop` called the stop of the two other replicas SAFE, and the photos of those seconds gave 503.

**Cause.** A follower appends only to the replicas that answer, and a skipped log stays caught up. Only the other site could fill it.

**Fix.** A server reports the logs that its appends have skipped, and they count as no copy. Every second it sends the missing needles from its own log to those that answer again.
After a start it compares the logs once, because the marks are in memory.

**Cost.** One listing of each other log per mirror and start. A skipped log is unreported for up to a second after the restart of the server that has skipped it.

**Tests.** `lifecycle.TestMirrorLogThatAnAppendHasSkippedIsNoCopy`, `sites.TestMirrorAdvancesWhileItsPrimaryIsPaused`.
