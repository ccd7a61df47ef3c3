# K1301: after its round trip rises, a client keeps failing reads

**Open.** **Found by** an independent tester of the core (a model), on real processes.

A client read 2,500 photos/s while its round trip went from 1 to 90 ms. 27% of its reads then failed for as long as it ran. A client that started at 90 ms failed none.

**Cause.** `Window.leastDelay` is the shortest reply ever. All delay above it counts as a queue, so the window admits 11 calls per server. The gateway and the servers' HTTP reads use the same window.

**Test.** `saturation.TestLongerRoundTripFailsNoRead` is an expected failure.
