# K780: an overload over HTTPS outlasts its load (open)

**Found by** `workloads/interference/https-overload-4x.json`, after the fix of [K17](K17-overload-outlasts-the-load.md). With 16 servers on 2 cores, goodput was 13% of the peak in one run.
Most reads still failed 4 s after the load, and the driver held 19,000 connections.

**Cause.** Clients start a TLS handshake for each request that has no response yet, and one costs about as much as a read. On 1 core they took 52% of the CPU.
[Pacing them](../http-admission.md) while reads are shed ended the collapse there, in 2 of 2 runs, but not on 2 cores at 4.6 times the rate.

**Traced.** Requests wait for a connection in the client, so only about half of the servers shed at a time, and up to 14,000 handshakes wait. Those saturate the CPUs again after the load.
Later runs served 2 to 4% of the peak. [Ten variants of the pacing](../handshakes.md) were measured. One recovered, in one run, but it would refuse ordinary bursts ([K890](K890-https-burst-is-refused.md)).

**Test.** The expected failure `admission.TestHTTPSOverloadKeepsHalfOfTheGoodput` adds the dials of an `http.Transport` to the model of one CPU. It serves 0 of 952 reads/s, and 660 without handshakes.

**Still open.** [Newest first](../handshakes.md#newest-first), with a minimum interval, kept 55 to 95% of the peak at 4,000 to 5,300 offered reads/s. The old pacing kept 39% in one run at such a rate. At over 6,000, the driver's own dials saturate it, and the collapse remains.
In the model, the accepts alone need 1.5 times the CPU, so its test still fails.
