# K454: A gateway stays ready and silent while every read fails

**Found by** a tester (a model) who replaced a cluster under a running gateway. Fixed.

**Cause.** `/readyz` latched after the first list of servers. Any loss of the whole cluster showed the same way, such as a partition of the gateway, so a load balancer kept sending it reads.

**Fix.** Once a second, the gateway runs the router's own search with an empty lookup. That costs one request to one server, and asks the endpoints only if no known server answers.
The log names the reason, which for a replaced cluster has both IDs. The gateway does not follow the new cluster: that would infer what `--cluster-id` states.

Deriving readiness from the failures of reads was rejected. A gateway that is not ready gets no reads, so it would never become ready again, and one unreadable volume would remove every gateway.

**Test.** `product.TestGatewayIsReadyOnlyWhileAServerOfItsClusterAnswers`.
