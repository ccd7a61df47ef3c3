# K1067: a gateway accepted another cluster's token for its first read

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** A gateway with `--require-read-token` and without `--cluster-id` returned a photo for a token that was restricted to another cluster with the same key. Later reads got 401.

**Cause.** A gateway learned its cluster only from its first placement, and a node without a cluster accepted every restriction. An RPC connection had the same fault: its token was compared once, perhaps before the server had joined.

**Fix.** A gateway that checks tokens identifies its cluster before it is ready. Until a node knows its cluster, an HTTP request with a restricted token gets 503. Each RPC call compares the restriction again.

**Cost.** Such a gateway binds to the cluster of its endpoints at its start, and not at its first read.

**Tests.** `transport.TestTokenOfAnotherClusterGainsNothingBeforeTheNodeKnowsItsOwn` and `product.TestGatewayDoesNotLendItsKey`.
