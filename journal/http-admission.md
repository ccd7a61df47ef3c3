# HTTP reads: admission by socket delay

It fixes the collapse of [K17](bugs/K17-overload-outlasts-the-load.md), and follows [read-planner.md](read-planner.md), which had left HTTP reads without any slots.
All figures are from a noisy machine, with one run each unless a range is given.

[The last section](#shedding-without-a-prediction) replaces the trigger, the count of connections and the pacing of this decision.

## Problem

`workloads/interference/http-overload-4x.json` offers 4 times the peak for 5 s to 16 servers on 2 cores. Its clients fail over after 450 ms, and avoid a server that has timed out
for 0.5 s, as a load balancer does. Most runs below used a harder copy with 1 core. There, goodput was 2% of the peak, and no read succeeded 5 s after the load.

A profile and a log of every 250 ms showed the loop:

1. Requests wait in the kernel's and Go's run queues, which no window sees. So nothing is refused within the first 450 ms.
2. A client opens a connection for each request that has no response, and closes one at each timeout. The driver reached 20,000 descriptors.
3. A connection that was already closed cost a server about 180 µs. The accept queue is FIFO, and its delay rose to 1.9 s, so every request that was served had been abandoned.
4. Each timeout herds the clients onto the servers that have not timed out yet, and they follow.

So one timeout is much more expensive than one refusal, and the first 300 ms decide the run.

## Decision

| Part | Why |
| --- | --- |
| The class `RoutedRead`, whose slots follow the request's time in the socket (`TCP_INFO`) | That delay is CPU queueing alone. Time in a slot, as for uploads, would take hard disks and distance for an overload |
| Without that delay, each arrival adds a slot | Slow servers must not occupy the slots of others (K440) |
| Shedding starts when the queue *diverges*: it still grows after 200 ms, although reads complete | A burst, a stall's backlog and a closed loop stop growing. Waiting for the clients' timeouts is too late, and remains as a second trigger |
| A connection counts as an open read from its accept | TLS handshakes spread one burst over a second ([K890](bugs/K890-https-burst-is-refused.md)) |
| It then refuses all waiting reads, and keeps one waiting per slot, for at most 100 ms | Clients get their connections back |
| The refusal precedes `net/http`: one read and one write of a constant response | At 4 times the peak there are 3 refusals per read. One cost about 65 µs, a tenth of a read |
| A connection that its client has closed in the accept queue is closed at once | It lets a server leave step 3 |
| While reads are shed, TLS handshakes start 4 socket delays apart | With TLS on 1 core, handshakes took 52% of the CPU, goodput was 12% and service did not return. With the pacing: 18%, 49 and 66%, and 0.25 and 0.75 s |

The early refusal takes only a complete `GET` of a photo without a body or an `Origin`, at the start of an empty buffer. It has no `X-Request-Id`, and precedes authorization.
`CheckBacklog` now applies only to Go clients.

## Options

Goodput over the 5 s, as a share of the closed-loop peak. The peak itself varied from 830 to 1,580 reads/s on 1 core, which explains the values over 100%.

| Version | 1 core | 2 cores |
| --- | --- | --- |
| Before | 2%, no recovery | |
| One slot more or less per arrival; shedding after the clients' timeouts | 2 to 7%, no recovery | |
| The same, but no read waits over 50 or 100 ms | 14 to 17% | 21% |
| Slots fall at each release while any arrival was delayed | 75% | 75% |
| The same with waits of 1.5 s | 3%, no recovery | |
| The mean delay of 100 ms scales the slots | 7 to 29% | 33% |
| A moving average of 8 arrivals, and divergence after 50 to 100 ms | 26 to 65% | 56% |
| With the early refusal | 71 to 136%, in 7 runs | 76%, 78% |
| Only while reads complete, and divergence after 100 ms | | 75% |
| Chosen, as the safer one for bursts: the same after 200 ms | 56%, 57% | 64% |

Every run of the last three rows recovered within 0.75 s. So did one with 200 ms before that condition, but it served 4%: on 1 core the herd can still win. **The target of 90% is missed.** After the first second, the chosen version serves about 80%. The rest of the loss is the onset, in which the driver opens 3,700 connections.

- The 75% of the fourth row is not usable: it refuses any burst, and one pause of 30 ms would collapse the slots of a server with hard disks.
- **Wrong guess:** that refusing on arrival bounds the wait. A process that runs every 50 ms reads 30 requests at once, while its queue is still young.
- **Wrong guess:** that growth alone shows an overload. The version with 76% refused 258 reads beside a burst of 1,500 connections, and failed three fault tests on cores that other work saturated.
  Reads of an unreadable volume held the slots there. Hence the 200 ms, the condition that reads complete, and the slot that a read gets after 300 ms behind slow ones.

## Limits

- A burst that keeps arriving for over 200 ms, needs over 0.5 s to drain and saturates the CPUs cannot be told from an overload, and gets 503s. A closed loop that has started the shedding can keep it up.
- **HTTPS can still collapse** ([K780](bugs/K780-https-overload.md)): on 2 cores, at 4 times 1,332 reads/s, goodput was 13% with the pacing too.
- The pacing also delays the new connections of other nodes to an overloaded server. Without HTTP reads, nothing bounds handshakes.
- The read path has three mechanisms more: this queue, the pacing and the size classes of [K15](bugs/K15-stalled-clients.md). They have 10 named constants.

`admission.TestCPUOverloadWithFailoverKeepsGoodputAndEndsWithTheLoad` runs the controller against a model of one CPU with these costs and clients. Without the slots it serves 75 reads instead of over 3,600.

## Shedding without a prediction

The divergence refused bursts ([K890](bugs/K890-https-burst-is-refused.md)) and the backlog of an outage ([K950](bugs/K950-outage-starts-the-shedding.md)). Now only a missed deadline starts the shedding, 0.5 to 0.7 s into a fourfold overload.

### Roofline

The 16 servers share 2 cores, and the driver has 4 others. The costs are from one `perf` profile, at a peak of 2,872 reads/s and 11,500 offered.

| Work | CPU time | Of the 10 s of CPU time in the overload |
| --- | --- | --- |
| A read | 700 µs | |
| An early refusal, mostly the kernel's send | 34 µs | 9,000/s: 1.5 s |
| A new connection: accept, stacks and page faults | About 200 µs | One for each request that waits for the first timeout, 0.45 s × 9,000/s: 0.8 s |

So the steady state can reach 85% of the peak, and the 5 s can reach 77%. **The target of 90% needs a refusal under 22 µs and free connections**, and the loopback send alone takes about that long.
Results above the roofline come from the peak, which varied from 2,150 to 4,640 reads/s between runs, and so also within one.

### Options

Goodput of `http-overload-4x.json`, with every run. Bold runs did not recover: the driver started its reads 0.3 to 1.6 s late on average. The versions mostly ran in blocks and not alternately, on a machine with a load average of up to 300.

| Version | Goodput |
| --- | --- |
| With the divergence | 56%, 69%, 66% |
| Without it: 16 timeouts | 41%, **5%**, **3%** |
| A waiting read gets an extra slot only if the run queues do not explain the time in the slots | 61%, **19%**, 27% |
| The same after 4 timeouts; in two runs only those at the head or in a slot count | 67%, **4%**, 68% |
| The same, and new connections are refused before `net/http` has them | **7%**, 52% |
| The same, and no read is admitted while the socket delay exceeds 50 ms | 58%, **1%**, **5%**, **5%** |
| The same after 2 timeouts | 51%, 66%, 82%, 48%, 59% |
| The same, but only timeouts that the queue has caused | 53%, 83%, **2%** |
| **Chosen:** the same after 1 timeout | 60%, 77%, 59%, 65%, 65%, 57%, with recovery in 0.25 to 1 s |

- The delay of the trigger decides the run. Each further 100 ms opens 1,000 connections, and each timeout moves the load to fewer servers.
- The extra slots of `waitForCPU` had admitted the whole queue after 300 ms, because 16 servers on 2 cores hold a slot for over 100 ms. That put 1,234 reads in flight.
- The refusal before `net/http` and the stop of admissions showed no gain with 4 timeouts, and were not measured alone with 1. The profile and the traces argue for them: connections took most of the CPU time of the first 1.3 s,
  and reads that were admitted at a socket delay of 200 ms timed out and kept the clients failing over. Removing each is the next experiment.
- At 4 times the peak, the model's test subtracts the connections of the first 450 ms from its possible goodput, and requires 94% of the rest. It serves 3,348 reads, against over 3,643 with the divergence.
