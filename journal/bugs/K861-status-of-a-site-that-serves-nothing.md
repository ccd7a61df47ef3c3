# K861: the status claimed too much about two sites

**Found by** a tester (a model), before the release: the first two cases [on real processes](../site-history-check.md), and the others from reading.

| Case | The status said | Now |
| --- | --- | --- |
| A site restarts behind a partition, and serves nothing. A server without the peer flags is the same case | `attached`, and at most that the peer's leader does not answer | The leader asks its servers every 2 s, and counts those without a confirmation. That degrades the verdict, and has an alert |
| A partition, with uploads at this site | An outbound lag with "0 B to copy" | "at least", and the age of the peer's report |
| A new leader, which counts the lag from its start | A lag of seconds for any backlog | "at least" while volumes are pending |
| The servers of one site cannot reach the other, but the masters can | `HEALTHY` at any lag | `DEGRADED` above a minute |
| The peer's leader has no report of an unsealed volume's logs, and so counts no needle | Nothing pending, so `site attach --wait` returned | Pending, with the reason |

**Cost.** One small call to each server every 2 s, only with a peer site.

**Tests.** `sites.TestJournalsConvergeAfterAPartitionAndRestarts`, `tolerance.TestEachFaultOutsideTheVolumesDegradesTheVerdict` and `mirrorsync.TestUnreadableCopyIsNoSource`.
