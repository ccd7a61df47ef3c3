# K365: `check-stop` printed SAFE although the remaining members could form no lease

**Found by** an independent tester of the operator's tools (a model). 9004693 shows it too.

**How it showed.** With the links between two pairs of racks down, each of 14 servers reached at least 9 others. After SAFE and the stop of two servers, 100 of 100 reads got 503.

**Cause.** The lease check of each server accepted the grants of the servers that were to be stopped. The request did not name them.

**Fix.** `CheckFilesRequest` names them, and a volume counts as leased only with a quorum of other grants. The check queries the remaining peers itself,
because a read's sync selects any 9. It still shares grants between volumes and syncs 32 at a time ([K172](K172-check-stop-syncs-every-volume.md)).
It starts no sync for a volume whose answering members cannot form that quorum.

**Cost.** A check polls every remaining peer instead of 9. UNSAFE for too few members takes the check's limit of 3 s. A server of 9004693 has no lease check, so only its reports count.

**Measured** on 16 server processes with about 1,100 volumes on 4 shared cores, with 4 calls per cell. Both programs gave the same verdicts.

| Stop | Verdict | Duration before | After | Slowest read before | After |
| --- | --- | --- | --- | --- | --- |
| 1 server, with and without deletes | SAFE | 0.8 to 1.2 s | 0.9 to 1.1 s | 131 ms | 126 ms |
| The same beside a dead server | SAFE | 1.0 to 1.2 s | 0.8 to 1.4 s | 140 ms | 146 ms |
| 2 servers, or a rack of 4 | SAFE | 0.6 to 1.1 s | 1.1 to 1.5 s | 100 ms | 221 ms |
| 5 servers | UNSAFE | 0.7 to 1.1 s | 3.0 to 3.1 s | 70 ms | 107 ms |

**Tests.** `wholecluster.TestScenarios/check-stop-with-cut-links` and `journalsync.TestLeaseCheckIgnoresTheGrantsOfExcludedServers` fail if those grants count.
On real processes, the tester's case prints UNSAFE, and SAFE without the cut.
