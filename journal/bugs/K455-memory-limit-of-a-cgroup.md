# K455, K456: A server in a container is killed, or does not start

**Found by** a tester (a model). Both are fixed.

**K455.** In a cgroup of 512 MiB, 12 uploads of 40 MB had the kernel kill the server. Its buffers had a fixed limit of 512 MiB, and nothing read the cgroup's.
`admission.PlanMemory` now shrinks the buffers and the cache in proportion, until the Go limit is three quarters of the cgroup's. In two runs the peak was 365 and 331 MiB; 2 uploads succeeded and 10 got 503.

Setting only the Go limit cannot work, because the buffers are live. Refusing every limit under 1.2 GiB would be safe, but would exclude small containers that only ever see small photos.
The cost of shrinking is that a pool's guaranteed share no longer holds the largest photo, which then competes for the free half. Below that size, the start fails and names the limit that it needs.
Tombstones and indexes are still outside the budget.

**K456.** Kubernetes injects variables such as `BELLSTORE_MASTER_SERVICE_HOST` for each service, and a node refused every unknown `BELLSTORE_` variable.
It now skips the forms that Kubernetes documents. A warning for all unknown names was rejected: a mistyped `BELLSTORE_REQUIRE_READ_TOKEN` must still stop the start.

**Tests.** `admission.TestMemoryBudgetFitsTheProcessLimitAndTheLargestPhoto`, `cli.TestServiceVariablesOfKubernetesStopNoNode`.
