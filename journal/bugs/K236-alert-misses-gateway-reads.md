# K236: No alert fired for reads that failed in a gateway

**Found by** an independent tester of the operator's tools (a model), with the shipped rules in Prometheus. 720 of 720 reads got 503 for 200 s.

**Cause.** A gateway exported the denominator of `BellstoreHTTPReadsFailing`, but not its numerator. The shipped scrape configuration had no gateway.

**Fix.** A gateway exports `bellstore_failed_read_duration_seconds`, and counts the refusal of its own `--token` as a failure.

**Test.** `product.TestGatewayCountsFailedReads`, which fails without the fix.
