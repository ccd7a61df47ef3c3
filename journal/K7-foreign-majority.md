# K7: A new client uploads to another cluster that has most of its endpoints

**Found by** the design review of cluster identity (a model). Open.

**Symptom.** With 2 endpoints of another cluster and 1 of its own, a new client's upload is acknowledged by the other cluster. Both clusters must have one key, or none, and a cluster without a key listens only on loopback.

**Why there is no fix.** The client has only its endpoints. The same configuration and the same replies describe a client of the other cluster with one stale endpoint, which is promised to use the majority.
Failing on any disagreement would break that promise, and would still upload to the other cluster when the one own endpoint is down. Clusters with different keys are told apart by the token.

**Test.** `bulk.TestUploadAvoidsAnotherClusterThatHasMostEndpoints` is the expected failure, on real processes. `TestListUsesTheClusterOfMostEndpoints` is its mirror image.
