# K780: an overload over HTTPS outlasts its load (open)

**Found by** `workloads/interference/https-overload-4x.json`, after the fix of [K17](K17-overload-outlasts-the-load.md). With 16 servers on 2 cores, goodput was 13% of the peak in one run.
Most reads still failed 4 s after the load, and the driver held 19,000 connections.

**Cause.** Clients start a TLS handshake for each request that has no response yet, and one costs about as much as a read. On 1 core they took 52% of the CPU.
[Pacing them](../http-admission.md) while reads are shed ended the collapse there, in 2 of 2 runs, but not on 2 cores at 4.6 times the rate.

**Untested guess.** Requests that wait in handshakes never reach the queue of reads, so it does not shed, or stops. The pacing then needs the delay of the handshakes themselves as its signal.
That delay is also seconds after a pause, when handshakes must not wait ([K11](K11-reads-after-a-total-outage.md)).

It has no test: the model in `admission` has no stage before the request.
