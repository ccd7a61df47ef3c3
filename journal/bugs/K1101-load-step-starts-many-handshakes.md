# K1101: a step in the load starts 8 handshakes per server

**Open.** **Found by** an independent tester of the limits (a model), on real processes with TLS. Up to a third of the reads failed. It probably caused the failures on 300 machines.

**Cause.** Each call in flight needs a connection, and dials are limited only per address. Their CPU time raises the delay, and with it the calls in flight, which sets off [K1100](K1100-burst-collapses-a-client.md).

**Test.** `saturation.TestStepInTheLoadStartsFewHandshakes` is an expected failure: 300 reads at once start 227 dials to 14 servers.
