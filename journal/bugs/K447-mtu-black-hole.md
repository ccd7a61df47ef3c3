# K447: `check-stop` said SAFE beside an MTU black hole

**Found by** an independent tester (a model), in clear text. One server's link dropped every packet over 1,500 bytes.

**Cause.** Probes, polls and most heartbeats fit into one small packet.

**Fix.** Each [probe](../failure-tolerance.md#finding-cut-links) also has 10 KiB echoed. Its timeout is a failure if a small request was answered within 250 ms just before, which rules out load.
On real processes, `status` was HEALTHY in 1 to 4 of 12 samples, taken 5 s apart from the start of the fault. The server became `unreachable` with a hint at the MTU. `check-stop` said UNSAFE in all 5 runs, with and without TLS.

**Tests.** `masterlink.TestProbesFindAPathThatLosesOnlyLargePackets` and `registry.TestCutLinkOutlastsAnOutageOfItsTarget`.
