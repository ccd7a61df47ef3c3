# K42: A listing bound a new client to the first cluster that answered

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With one endpoint of another cluster among four, `list` succeeded with that cluster's photos, and the client then uploaded there.

**Cause.** `ListVolumes` pinned the cluster of the first reply, and never asked the endpoints for their majority.

**Fix.** It identifies the cluster as an upload does, and shares `AcceptCluster` with the lookups. The only other caller of `PinCluster`, the administrative commands, already asked the majority.

**Test.** `bulk.TestListUsesTheClusterOfMostEndpoints` fails without the fix. The tester's script passes.
