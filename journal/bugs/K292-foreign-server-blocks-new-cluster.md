# K292: One server of another cluster blocks the masters of a new one

**Found by** a tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** A server of a running cluster sent one heartbeat to the empty masters of a new cluster. They logged `this master is replaced`, and never led until their directories were emptied.

**Cause.** The fix of [K151](K151-foreign-server-blocks-recovery.md) follows the cluster with the most heartbeats, and new servers belong to none.

**Fix.** A master without a cluster ID or a set of its own ignores the sets while 14 or more servers without a cluster have called it within 3 s, and outnumber the senders of each cluster.
Servers that join another leader stop counting, so an expansion does not release replaced masters. If the leader takes the ID of an existing cluster after all, that cluster's sets apply again.

**Cost.** A foreign server that called the new leader before it had chosen an ID gave it the foreign one, which is [K294](K294-foreign-server-merges-clusters.md).

**Tests.** The scenario `masters-new-cluster-with-foreign-server` fails without the fix. A script on real processes fails before and passes after.
