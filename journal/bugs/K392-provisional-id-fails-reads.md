# K392: One empty server makes new clients fail reads during a recovery of the masters

**Closed** by [the configured cluster ID](../configured-cluster-id.md), which deleted the rules below. `masters-one-address-after-an-empty-server` now allows no failed read, and has the empty server among its endpoints (K453).

**Found by** an independent tester of the fix of [K296](K296-new-cluster-on-a-reused-master-address.md) (a model), on real processes. That fix caused it, and no release has it.

**Symptom.** An empty server reached the new leader before the old ones. `get` failed, and a new gateway answered 503, for 6 to 15 s (4 of 4 runs).

**Cause.** The leader chose a provisional ID for the empty server, and kept it for the 15 s of K296. New clients selected that cluster, and got only its address book.

**Fix.** While a master has seen no volume and servers of another cluster call it (`mayChangeCluster`), it names no ID in its reply to a new client's probe, and reports no complete map.
A lookup of a volume gets the servers of every cluster that calls, and the volume's ID tells them apart. Any other lookup gets no server:
the masters may be those of a new cluster, whose uploads must not reach a foreign one.

**Cost.** A gateway that starts in those 15 s serves reads, but may fail `/readyz` until they end (2 of 8 runs). `list` waits until then. A client whose endpoints include the empty server, and no old one, still selects the provisional ID (from the code).

**Tests.** `master.TestPendingRecoveryHidesTheProvisionalCluster`, and `wholecluster.TestScenarios/masters-one-address-after-an-empty-server`, which reads through a new client every second.
**Reran** the finder's script. With 1 or 13 empty servers, no `get` failed and the new gateway answered no 503, in 8 of 8 runs.
