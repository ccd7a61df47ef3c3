# K208: compact --wait succeeded without erasing a recent delete

**Found by** a developer (a model) who followed the open leads. The servers were paused for 2.2 s just after a delete. `compact --all --wait` exited with 0, and a shard still had the photo.

**Cause.** The leader took 1.5 s without reported garbage as proof that there was none, whether or not a heartbeat had arrived.

**Fix.** It needs a heartbeat of each live member that was built after the request, which is one that follows an acknowledged heartbeat of that time. If those are missing for 10 s, it encodes anyway.

**Cost.** A `compact --wait` with nothing to erase took 2.0 s instead of 1.5 s.

**Tests.** `lifecycle.TestCompactOperationDoesNotTrustReportsFromBeforeItsStart` fails without the fix. `registry.TestReportTimePrecedesTheBuildOfADelayedHeartbeat` covers the order of heartbeats.
On real processes, the photo is now erased in 3 of 3 rounds.
