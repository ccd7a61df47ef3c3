# K994: a surge during a first dial moved to the multiplexer, and other reads failed

**Found by** the full test suite. **Fixed.**

**Symptom.** `saturation.TestStalledHTTPClientsFailNoOtherRead` sometimes had 1 to 3 failed or late ordinary reads. The one error that we captured was a timeout in the window of a peer.

**Cause.** Since `d875797` ([K11](K11-reads-after-a-total-outage.md)), reads used the multiplexer while the first pooled dial to their peer was running, also without an outage.
The 1,500 stalled clients arrive at once at a server that has no pooled connections yet. We did not trace how their multiplexed calls delay the ordinary reads.

The failure is too rare for a bisection, but the test's p99 is a usable signal: that commit lowered it, and widened its range.

| Version | p99, ms | Runs with a miss |
| --- | --- | --- |
| `e81ab1c` | 866 to 1,100 | 0 of 40 |
| `376a25a`, the parent | 863 to 1,001 in 5 runs | 0 of 200 |
| `d875797` and later commits | 262 to 1,014 in 40 runs | 4 of 184 |
| Multiplexing during a first dial or after an outage | 400 to 696 | 0 of 10 |
| Multiplexing only after an outage | 857 to 1,013 | 0 of 12 |
| Multiplexing after a queued dial or an outage (kept) | 884 to 1,096 in 10 runs | 0 of 200 |

**Fix.** A first dial no longer counts as slow before it has ended.

**Cost.** The typical p99 of that test is as high as before. A restarted server again waits for its first dials. K11's figures for restarts and for a power loss precede this change, and were not measured again.

**Wrong guess.** We first suspected the changes to the HTTP shedding, because the status was 503.

**Test.** `transport.TestFirstDialDoesNotMoveReadsToTheMultiplexer`.
