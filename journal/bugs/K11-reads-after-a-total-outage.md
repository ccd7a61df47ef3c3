# K11: reads fail or are slow just after all nodes resume, restart or rejoin

Found by the project's promise check. **Still open** after a pause or a partition of all nodes, and after their restart on new addresses.

**Cause.** When the outage ends, the reads of its last 2 s and thousands of TLS handshakes arrive at once, and saturate the cores for 2 to 4 s.
Probes had dialed each silent server twice per second, and each dial stayed open for 5 s. After a partition of 16 servers, they accepted 4,360 connections in 2 s.

**Changes.** Probes share one dial while a silent peer has an unfinished handshake. A dial to a silent peer ends with its caller, unless it has connected.
A client dials one at a time after a failed or queued dial. A server starts no handshake on a connection that the caller has closed. K10 and K98 also apply.

**What failed.** Leaving the outage out of the delay samples showed no gain, and broke the rule that lets a backlog start with few calls.
Probing all silent peers as soon as one returns showed no gain either: 58 failed and 246 slow reads after 4 partitions on 3 cores, against 49 and 240.
Serving a congestion window's backlog after all later calls, once a call had timed out, made it worse. The expected failure missed 74 to 125 reads in 4 runs, against 5 to 41.
On real processes, 118 and 1,182 reads failed after a pause of all servers, against 25 and 47, and 5,143 after their restart on new ports, against 1,827.

**Cost.** A client's pool grows more slowly at a busy server.

**Rerun.** The history checker, with 20 servers and all clients on 8 cores, at 400 reads/s. Failed / slow reads in 3 rounds:

| All nodes are | 9004693 | Now | Busy cores during the misses |
| --- | --- | --- | --- |
| Paused | 138 / 436 | 16 / 89 | 83 to 90% |
| Partitioned | 52 / 637 | 36 / 236 | 88 to 92% |
| Restarted, or restarted on new ports | Not run | 0 / 0 | |

A later run by an independent tester (a model) did have misses after restarts on new addresses: 4 failed and 65 slow reads in 3 of 10 rounds, at 88 to 93% busy cores.
Reads that span the end of the outage can still take over 4 s to fail.

With 14 servers on 2 cores and 4 clients on a third, at 900 reads/s, the undone attempt of K300 lowered the failed / slow reads after a pause of 5 s from 304 / 188 and 414 / 364 to 25 / 111 and 47 / 29.
After a restart on new ports, it lowered them from 3,867 / 2,972 to 1,827 / 2,103, in one run. Handshakes then take about a seventh of the CPU time, and the backlog most of the rest.

**On saturated cores, the overload can last over a minute.** The history checker ran 23 nodes and all clients on 3 cores, at 300 reads/s. A total partition of at most 10 s and the checker's commands around it took 59 to 87 s or more
in 2 of 2 runs of 941f6c2, and in 2 of the 4 runs with the undone attempt of K300 that logged a round. Requests kept failing in the traced ones, so K300 is not the whole cause.
In one profile, the nodes had 89% of the CPU time, a fifth of it in TLS handshakes. The starved clients made 300 to 450 dials per second, mostly for probes and lookups, and completed about 45 reads.
They also marked up to 40 peers per second as failed because a call had waited 5 s for their own dial slots.

Skipping that mark for a peer that had sent a byte during the wait was built and left out. It avoided 134 to 626 marks per run, but showed no gain after a total partition of 8 s in that scenario:

| Build | Duration of the round | Failed reads that the checker reports as violations |
| --- | --- | --- |
| 4cc7046 | 47, 33 and 33 s | 3,141, 1,106 and 1,872 |
| With the fix of K300 | 38, 82, 37 and 41 s | 1,108, 6,542, 2,316 and 2,391 |
| Also without that mark | 73, 41 and 25 s | 7,265, 2,285 and 1,253 |

So the fix of K300 does not help there either. With 14 servers on 2 cores and 4 clients on a third, it lowered the failed / slow reads after a pause of 5 s from 1,579 / 1,561 to 469 / 593, in one run.

A call whose context ends just after its reply has arrived closes its connection, which happened about 3,000 times per run. Keeping those connections was built and left out:
that count fell to 0, but a round still took 60 and 71 s in 2 of 3 runs. A probe whose reply has not arrived already keeps its connection for 5 s.

**Tests.** `transport.TestProbesDoNotFillTheBacklogOfAPausedServer` and `TestServerStartsNoHandshakeWithACallerThatHasLeft`. The two other rules for dials have no test of their own.
The expected failure is `saturation.TestBacklogOfAStallFailsNoLaterReadOfABusyCluster`, which has the backlog but no handshakes.

## With the read planner

[Its windows](../read-planner.md) open slowly after a silence, serve the backlog of an outage last, and drop it at its deadline. A returning peer has the others probed, and coordinates nothing meanwhile.
At half of the peak no later read misses, in 32 of 32 simulated runs. It stayed open near the peak: at 89%, 22 to 55 of 3,900 later reads miss, against 19 in one run before.
The slowest servers then have a tenth of their capacity left for a backlog of 2 s.

Real processes miss at a lower load, because of the handshakes. With 20 servers, TLS and 600 reads/s on 8 cores that were 45% busy, 10 to 73% of the reads of the first 0.5 s after a total partition missed, in 4 rounds.
With f728bdf, 89 to 100% did. Reads that span the end of an outage took up to 6 s to fail, because the first search and the first new route extend the deadline.

## The backlog is fixed; the CPU of the recovery remains

Traces of the missed reads in simulation showed four faults of the window:

| Fault | Change |
| --- | --- |
| A return is noticed 20 to 200 ms late, so the first reads after the outage counted as its backlog, and went last | The backlog ends 200 ms before the return |
| Each reader's backlog filled the slowest servers, where other readers' new reads waited behind it | A backlog call needs a delay limit of 100 ms instead of 1 s |
| The backlog's over 1,024 reads made `CheckBacklog` refuse new ones | It is off for 2 s |
| An opening window seems unable to drain, so it served the newest call, and the oldest expired | Oldest first for 2 s, with more slots for the reader that has waited longest |

The first three left 3 failures in 24 runs of the test at 89% of the peak. With the fourth, it and the test at half of the peak each passed over 45 runs in a row, and both are ordinary tests.

**Wrong guesses.** Leaving the backlog out of a window's state, and not counting its expiry as a refusal, made the cluster look idle: up to 49 reads missed at half of the peak.
Starting no reconstruction for the backlog, or for 2 s after an outage, changed nothing.

**Still open on real processes.** The history checker ran 20 servers with TLS at 400 reads/s on 8 reserved cores, with 2 rounds each of a total pause, a total partition and a restart on new addresses.
Four rounds missed no read. One partition had 7 failed and 12 slow reads, and one restart 6 and 5, of at most 2.2 s. The cores were 79 to 92% busy then.
Those seconds were not profiled, so this is not shown to be a physical limit. The key exchange, X25519 with ML-KEM, is over half of a server's handshake, and resumption does not skip it.

**Test.** The expected failure is now `saturation.TestHandshakesAfterATotalPartitionFailNoRead`, in which each dial occupies both machines. Misses in the 2 s after a partition of 8 s, in one run unless a range is given:

| Cost of a handshake | 70 reads/s per server | 110 | 140 (89% of the peak) |
| --- | --- | --- | --- |
| None | 0 | 0 | 3 |
| 2.5 ms, about one read, as [on real processes](../handshakes.md) | 0 | 22 | 15 |
| 5 ms | 0 | 45 | 44 to 194, in 8 runs |
| 10 ms, which the test uses to fail in every run | | | 202 to 533, in 20 runs |
