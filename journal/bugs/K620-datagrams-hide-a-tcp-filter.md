# K620: datagrams hid that a server's TCP port was filtered

**Found by** reading the history checker's fault `cut-inbound`, which drops only TCP. Fixed, and never released.

**Cause.** A reply to a [digest poll](../digest-polls.md) counted in the peer table like any reply. A server behind a TCP filter was then never silent.
Reconstructions would choose it as a source, and a probe's timeout counts as no failure while its target answers other calls, so the leader would not learn of it.

**Fix.** Silence and quiet time describe TCP. A datagram gives a sample of the delay, and shows that the process runs, which only the choice of a tree's sources uses.

**Test.** `journalsync.TestDatagramsDoNotHideThatAPeerRefusesTCP`.
