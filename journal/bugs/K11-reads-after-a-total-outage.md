# K11: reads fail or are slow just after all nodes resume, restart or rejoin

Found by the project's promise check. **Still open** after a partition of all nodes and after their restart on new addresses. On separate machines it also remains after a pause.

**Cause.** The end of an outage brings its whole backlog at once: the reads of its last 2 s, the uploads and deletes, and every HTTP request of its duration, each on a new TLS connection.
That saturates the CPUs for 1 to 3 s. Each step of a read then takes 0.1 to 0.5 s, the windows shrink to 2 or 3 calls, and a read that waits 1.5 s for a slot fails.
Most misses start within 0.6 s of the end.

## Results

The history checker: 20 servers with TLS and all clients on 8 cores, 400 reads/s, faults of 2 to 10 s. Other work kept the host's load average at 60 to 140.
Failed / over 2 s, in 5 rounds of 15,000 to 29,000 reads in all:

| Fault | Before (e377cea7), seed 9312 | 5583c502, seed 9312 | c4dfe004, new seeds | 5583c502, seed 9312, no HTTP reads of servers |
| --- | --- | --- | --- | --- |
| Total partition | 93 / 129 | 2 / 0 | 62 / 38 | 4 / 0 |
| Total pause | 1 / 5 | 0 / 0 | 0 / 0 | 0 / 0 |
| Restart on new addresses | 177 / 498 | 2 / 2 | 14 / 125 | 0 / 1 |
| Restart on new ports before the masters | | 0 / 0 (seed 9313) | 0 / 0 | |
| Packet loss; slow links; slow disk reads; slow reads and writes | | | 0 / 0 each | |
| Of the first three, rounds with a miss | At least 8 of 15 | 2 of 15 | 6 of 15 | 2 of 15 |
| Their failures that took over 3 s; the longest | 903 of 21,821; 5.0 s | 29 of 17,782; 3.5 s | 469 of 12,479; 4.4 s | 31 of 28,988; 3.4 s |

The last row leaves out HTTP requests to servers, which wait as long as their server is paused. The restart before the masters keeps the address of the same server in each round.
Each column is one run. Whether the seed, the host or the commits between them made the third worse than the second was not tested, and neither was the effect of the second fix of [K891](K891-slow-search-delays-a-failure.md).
The columns also differ by other changes, among them the shedding of HTTP reads.

On 45 machines with 10 drivers, d8757977 lowered the misses after a total pause from 6,412 to 1,285, after a power loss from 535 to 24, and after a partition only from 7,906 to 6,896.

The bad day did not get worse. With 3,000 photos, 2 paused servers and 2,500 operations/s, the p99 of the worst 10 s was 10.8, 6.0 and 6.7 ms before, and 5.3, 6.4 and 4.8 ms with 1ddccfef.

## What the recovery did, and what changed

Calls and handshakes were counted in every process, over the 2 to 3 s after an outage. The counts are means of 2 to 4 rounds. Latencies vary too much between rounds to judge one change.

| Waste | Change | Effect |
| --- | --- | --- |
| A read waited for a pooled dial beside an open multiplexer, or started up to 8 | While dials are slow or the peer has just returned, a record of up to 2 MiB uses the multiplexer | Simulated with handshakes of 10 ms: 64 to 149 misses without it, 18 to 129 with it |
| `ConfirmBoots` was pooled | It is multiplexed | About 780 fewer handshakes after a restart |
| Idle clients kept a dial to every server open, and probed them all at the first return | An unanswered dial ends with its last caller. Probes back off without a demand, and a new demand starts one at once | The clients' multiplexer handshakes in 2.5 s fell from 870 to 660, and their probes from 2,250 to 1,000 |
| A peer stayed unresponsive for 0.2 to 0.6 s after its dial had succeeded | The dial's reply counts | Simulated: 15 to 227 misses without it, 18 to 129 with it, which is within the noise |
| A dial that spanned the outage passed for a long distance, so the next 8 ran together | The kernel's least round trip is the distance | Not measured alone |
| Each return woke every waiting read twice | At most one wake-up per 100 ms | Surveys fell from 6,460 to 4,230 in the clients, and from 3,230 to 1,400 in the gateway |
| A bootstrap that the masters had just refused held a search for 2.5 s, at dead addresses | It is repeated every 500 ms | The test's read failed before |
| With an empty hedge budget, a bootstrap passed one dead endpoint per 450 ms | It has its own budget | 0.8 to 2.4 s before, and 0.8 to 0.9 s now |
| A first route gave a read 2.9 s more | It moves the expiry only for a distant or busy reader. A move gives 2 s | The test's failure took 4.4 s, and now under 3 s |

Multiplexed photos needed two fixes. A canceled transfer's buffer returned to the pool while the read could still copy from it. And a reply that started after the end of its call was counted twice by the window.
**Cost.** In that mode a photo of over 2 MiB is refused once, which costs a round trip and a disk read. Using the multiplexer for every first read of a server made a slow disk take twice as long, so a lone read still dials.

## What remains

CPU seconds in the 2 s after a partition, of 16 available, from `perf`:

| | Steady state | After the partition |
| --- | --- | --- |
| Nodes | 3.1 | 9.6 |
| Of that, TLS handshakes; deletes; the HTTP server | 0.03; 0.1; 0.3 | 1.3; 1.4; 0.6 |
| The checker's process, with all Go clients | 1.1 | 3.6 |
| Of that, handshakes of `net/http`; of the Go clients; garbage collection | 0.1; 0.01; 0.1 | 0.7; 0.4; 0.5 |

**The checker's process is a large part.** Its 33 clients share one heap with the backlog of its HTTP clients. In an execution trace, a collection took 0.6 s, and most goroutines that allocated waited for it.
In a sample of failures that took over 3 s, 43 of 50 had their original deadline, and their goroutine ran up to 2 s late. A process cannot keep the 3 s then.
On separate machines the drivers had 0 to 4% idle time for 4 s, and the servers 30 to 50%. The handshakes of `net/http` took 29% of the drivers' CPU time, surveys 11%, and the Go clients' dials 6%.

**This is not shown to be a physical limit.** Two faults of the product remain:

- Windows take the delay of a saturated client for a queue at the server, and a read that they shed at 1.5 s is not retried while the cluster seems overloaded. Those are the misses without HTTP reads.
- Two reads of rarely used clients, whose addresses were all outdated, failed 1.6 s after a restart, when the saturation was ending. They were not traced.

## What failed

| Attempt | Result |
| --- | --- |
| A TCP handshake every 250 ms instead of 500 | Simulated: 18 to 129 misses against 0 to 16. The phase of the test's partition may explain that |
| Counting the last 700 ms of an outage as after it, instead of 200 | The simulated stall at 89% of the peak failed in most runs |
| Dating the end of the outage from the process's first new connection | No visible gain in 8 rounds |
| Leaving the outage out of the delay samples | No gain, and a backlog no longer started with few calls |
| Serving a window's backlog last once a call had timed out | 118 and 1,182 failed reads after a pause, against 25 and 47 |
| No failure mark for a peer that sent a byte while a call waited for a dial slot | 1,253 to 7,265 failed reads on 3 saturated cores, against 1,106 to 6,542 |
| Keeping a connection whose call ended just after its reply | 3,000 fewer closes, and no shorter round |
| Leaving the backlog out of a window's state, and not counting its expiry as a refusal | The cluster seemed idle, and up to 49 reads missed at half of the peak |
| No reconstruction for the backlog, or for 2 s after an outage | No change |

**Not built.** A multiplexer is closed after 450 ms without an acknowledgement ([K90](K90-lost-pooled-connections.md)). Keeping it would save the nodes about 280 of 3,300 handshakes, but it would sit in TCP's backoff for seconds.
A cheaper key exchange would save a third of a [handshake](../handshakes.md) between nodes, and expose recorded traffic to a future quantum computer.

**Wrong guess:** that handshakes are most of the saturation. They were about a fifth of it.

## Earlier fixes

Probes share one dial, and a server starts no handshake on a connection that its caller has closed. The [planner's windows](../read-planner.md) then had four faults:

| Fault | Change |
| --- | --- |
| A return is noticed 20 to 200 ms late, so the first reads after the outage counted as its backlog, and went last | The backlog ends 200 ms before the return |
| Each reader's backlog filled the slowest servers, where other readers' new reads waited behind it | A backlog call needs a delay limit of 100 ms instead of 1 s |
| The backlog's over 1,024 reads made `CheckBacklog` refuse new ones | It is off for 2 s |
| An opening window seems unable to drain, so it served the newest call, and the oldest expired | Oldest first for 2 s, with more slots for the reader that has waited longest |

On cores that are nearly saturated before the outage, the overload lasted over a minute: 23 nodes and all clients on 3 cores, at 300 reads/s. That was not run again.

**Tests.** `outage_test.go` in `internal/router` and in `internal/rpc/transport`, and `saturation.TestBacklogOfAStallFailsNoLaterReadOfABusyCluster`.
The expected failure is `saturation.TestHandshakesAfterATotalPartitionFailNoRead`. With handshakes of 10 ms it missed 202 to 533 reads before, and now 0 to 16, so it uses 20 ms, and misses 43 to 2,133. A later check with 10 ms missed 1 to 84 in 8 runs.
