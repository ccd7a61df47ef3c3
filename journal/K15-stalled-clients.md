# K15: stalled HTTP clients fail other reads (open)

**Found by** the project's own workload `stalled-readers` ([unanswerable reads](unanswerable-reads.md)).

**Cause.** A server fetches and verifies a whole photo before it can see that its client reads nothing. So 1,500 requests for 2 MB are 3 GB of work,
in one queue with the other reads. An evicted client that reconnects repeats it. The others get 503; no data is lost and no answer is wrong.

**Test.** `saturation.TestStalledHTTPClientsFailNoOtherRead`, an expected failure: 133 of 221 other reads through that server failed or were late.

**No fix was built.** A fair queue per client address cannot tell the clients behind one proxy apart, which is the original case. Serving the newest request first
fails the backlog after a stall. More memory was tried earlier, and failed more reads.
