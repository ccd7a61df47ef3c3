# K1432: an address change took 2.2 s for a new reader 100 ms away

**Found by** an independent tester of the fix of [K1370](K1370-address-change-exceeds-two-seconds.md) (a model), on real processes with TLS. 9 to 12 of 40 reads exceeded 2 s, against at most 1.75 s on 8072b2b.

**Cause.** A start waited 750 ms for a previous address that dropped packets.

**Fix.** It waits 250 ms, as 8072b2b did, and repeats its SYN after half of that. With 400 ms, 5 reads still exceeded the bound.
The test's one-way latency fell from 75 to 40 ms with that timeout, and it fails at 75. A simulated dial takes 3 round trips, so 40 ms stands for a TCP handshake of 240 ms. On real processes, no copy was tried that far away.

**Test.** `gossip.TestCopyWaitsOnlyForAnOriginalThatAnswers`.
