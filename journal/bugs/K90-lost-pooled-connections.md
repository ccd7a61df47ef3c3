# K90: reads failed or took 5.7 s after a firewall dropped the pooled connections

Found by two independent testers, of the history and of the clients (models).

**Cause.** Each attempt, probe and lookup took another dead connection. The pool was closed only when one of them failed, after 5 s.

**Fix.** A call on a pooled connection reads `TCP_INFO` every 450 ms. If a retransmission has timed out with no acknowledgement in that time, it closes the connection.
The existing retry then dials, and closes the pool if that connects promptly. The first version always closed it, which also emptied the pools in a partition:
126 failed and 635 slow reads after three of those, against 36 and 236 now. A paused or slow process is not affected, because its kernel acknowledges.

**Cost.** A timer for each call, and new handshakes under heavy packet loss. Clients on other systems than Linux have no such check.

**Test.** `transport.TestCallLeavesALostPooledConnectionBeforeItsKeepAlivesFail` and `TestPoolSurvivesAPartition`.

**Rerun.** The Go client's case passed both rounds. The gateway's script passed 5 of 5 runs of the first version and 3 of 3 of the last, and its slowest read took 0.5 s.
