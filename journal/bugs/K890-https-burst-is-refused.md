# K890: a burst of HTTPS reads on an idle node got 503s

**Found by** an independent tester (a model), on real processes. **Fixed.** No release had it.

**Symptom.** 2,000 concurrent `GET` requests on new TLS connections to one server of an idle cluster on 4 cores: 1,439 got 503 with photos of 20 KB, and 1,923 with 300 KB.
f728bdf served all of them, in 1.2 and 1.6 s.

**Cause.** [The admission](../http-admission.md) told an overload from a burst by a queue that still grew after 200 ms, and would take over 0.5 s to drain at the measured rate.
In three traced bursts it predicted 6 to 13 s, where such a burst ends within 1.5 s: the handshakes had the CPUs, and the open count still grew by 27 to 29% per 100 ms.

| Option | Bursts with 503s |
| --- | --- |
| A connection counts as an open read from its accept | 1 of 10, and later 3 of 12. It misses the connections in the kernel's accept queue and those not yet dialed |
| No prediction while handshakes arrive, and otherwise only of a wait over 2 s | 0 of 8 over TLS, but 2 of 28 in clear text, which refused 1,848 of 2,000 and 3,937 of 4,000 reads |
| **No prediction** | See below |

**Wrong guess:** that a better predictor exists. The first 0.5 s of a fourfold overload *are* a burst that the node can serve within 2 s, so any rule that acts earlier refuses that burst.

**Fix.** The shedding starts only when a read has missed a deadline in the queue: its client's timeout, or 2 s. A full queue refuses only the excess, where it had refused all 4,096 waiting reads.
On the commit "Shed at the first timeout that the read queue has caused", no burst had a 503. The nodes had 4 cores, and the client shared those and 2 more.

| Burst of 2,000 over TLS, 30 in a row | Slowest read: mean, worst |
| --- | --- |
| A new gateway, 20 KB | 0.9 s, 1.0 s |
| A new gateway, 300 KB | 1.4 s, 1.7 s |
| A server, 20 KB | 1.2 s, 1.6 s |
| A server, 300 KB | 1.7 s, 3.3 s. 4 bursts exceeded 2 s, on a noisy machine. In an earlier series the worst took 1.1 s |

None of 28 bursts in clear text had one either.

**Cost.** An overload is shed about 0.3 s later, and [needs other help](../http-admission.md#shedding-without-a-prediction) to stay stable.

**Limit.** One client with a short timeout starts the shedding if its read expires at the head of a queue that is over 100 ms long and still filling, or in its slot just after that. That is [K986](K986-short-timeouts-after-a-stall.md). Clients with long timeouts delay the shedding for longer ([K985](K985-overload-with-long-timeouts.md)).

**Tests.** `admission.TestSaturationThatEndsByItselfRefusesNoRead` and `TestFullQueueOfReadsRefusesOnlyTheExcess`.
