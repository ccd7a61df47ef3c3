# K105: A gateway among the endpoints failed the operator's commands

**Found by** an independent tester of the clients and the operator's tools (a model).

**Symptom.** `status` exited with "the node has no handler", although the next endpoint led.

**Cause.** Only servers and masters answered these methods with a redirect, and any other reply ends the search for the leader.

**Fix.** The gateway shares the servers' redirect, and names its own endpoints.

**Test.** `product.TestCommandsFindTheLeaderThroughAGateway` fails without the fix. The tester's script passes.
