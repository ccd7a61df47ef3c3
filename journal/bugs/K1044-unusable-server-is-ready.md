# K1044: a server that could call no node was ready

**Found by** an independent tester of the operator's work (a model). With a wrong `ca.crt`, each restarted server was ready after 5 s, and the manual's script made 10 of 20 unusable.

**Cause.** The catch-up times out, so that one unreadable volume keeps no server unready. Nothing else needed a reply from any node.

**Fix.** A boot is ready once it has called a peer, and the leader has seen a peer connect to it. It is unready while the leader finds it unusable. Without a leader, a peer's reply in the last 15 s suffices,
because reads need no master. The script gives up after 10 minutes, and names the node.

| Option | Verdict |
| --- | --- |
| Require a heartbeat response | No server would be ready while the masters are down, and a wrong `--advertise` would pass |
| Use only the leader's verdict | It takes 12 to 25 s, and the script restarts a server every 1.5 s |
| Check `status` in the script | The same delay, and Kubernetes uses only the probe |
| Ask the leader for its probe results at each heartbeat | Every server would be unready after a change of leader, so a boot keeps its first proof |

**Cost.** Up to 3 small calls at a start, and every 5 s without a leader. The script restarted 20 servers in 31 s.
Without masters, readiness takes 0.5 s longer. It first took 3 s, and four restarts in a row then outlasted an upload in `TestFreezeSurvivesReplicaRestarts`.

**Tests.** `product.TestServerIsNotReadyUntilItReachesAnotherNode`, `TestServerIsUsableOnlyWithConnectionsAndWithoutAFault` and `TestVerdictAwaitsAProbeOfEachBoot`.
