# K520: a new leader reported HEALTHY beside cut links

**Found by** the author of the link probes, and reproduced by an independent tester (models). The first status of a new leader had 0 of 4 cut links.
With new masters and servers of f728bdf, which probe no link, `status` was HEALTHY without any reservation 20 s after two pairs of racks were cut apart. `check-stop` was UNSAFE there, from its leases.

**Cause.** Only the leader's memory held the verdicts, and a link without a verdict looked like one that works.

| Option | Verdict |
| --- | --- |
| Commit each change to the Raft log | A partition of racks at 300 servers writes thousands of entries when the masters are least available |
| Each server decides on its own links | It does not know whether the target is live, and the rule would exist twice |
| Only show the links as unknown | For 150 s after each election at 300 servers, although the verdicts exist |
| **The servers keep the leader's verdict** | Chosen. It travels in each heartbeat and its response, and a new leader adopts it with the first inventory, before it answers `status` |

**Unknown links.** A server has `unknown_links` from its start until it has probed every live peer and no suspect awaits its verdict. A server of f728bdf keeps the flag until its upgrade.
`status` and the dashboard name their number under the verdict. It is no fault, or every restart would make the cluster DEGRADED for up to 150 s. `check-stop` probes all pairs itself.

**A leader without a log** dropped the cut links to servers that had not registered yet, and kept the verdict that all links were probed. A reader suspected it, and
`registry.TestLeaderWithoutALogKeepsTheCutLinksToServersThatRegisterLater` showed it. The leader now keeps such a link, and counts it once its target is live.

**Tests.** `wholecluster.TestScenarios/cut-links-outlast-the-leader` failed before. `registry.TestNewLeaderKnowsTheCutLinksFromTheFirstHeartbeats` and `TestLinksOfARestartedServerAreUnknownUntilEachHasItsVerdict` cover the rules.
