# Connections: one multiplexed, and a pool

This replaces "one call per connection" of [transport.md](transport.md) for small calls, and the spares of [spare-connections.md](spare-connections.md).

## Problem

1. Each concurrent call needed a connection, so a fault or an overload caused dials, which deepened it. Spare connections, urgent connections, three kinds of dial
   slots and hedged polls each patched one case.
2. A handler never learned of a cancellation, and a canceled call mostly lost its connection.
3. Idle connections expired after 30 to 60 s. One of 50,000 clients uses a given server every 125 s, so most of its reads paid for a TLS handshake.
   The benchmarks hid that, because their readers shared one pool.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| How many multiplexed connections? | One per address | A second one for ranges would be dialed at the start of a fault. The idle `Sync` keeps this one open |
| Head-of-line blocking | Whole frames of at most 516 KiB; a reply without a body passes the queued bodies | It waits for one body and the socket's 512 KiB of unsent bytes. Chunks would need reassembly, and split each `sendfile` |
| Who writes a request? | A goroutine that lives for one burst, or the caller if no other call is pending | Otherwise a caller could block beyond its context, and TLS cannot abandon a write |
| A canceled call | Stays pending until the server's reply, if only an error | That bounds the unsent bytes, and shows a path that loses large packets: 5 s without any reply close the connection |
| Too many calls | The server's connection runs the next one itself | That is the back pressure of a pooled connection, with no new error |
| Whole photos | Stay pooled | The ID does not give the size. Multiplexing them cost 207 against 180 µs of server CPU at 20 KB, and nothing at 300 KB (one run each, commit a35a6498) |
| f728bdf | A reply's unused timeout field says that the node reads the extended header | No extra round trip between nodes. The first request of a client's new pooled connection has no start deadline |
| A start deadline in further calls | Inherited, but at least 100 ms | Otherwise the later stripes of a long reconstruction would all be refused |
| The end of a partition | A new TCP handshake every 500 ms beside the earlier ones; only the first to connect starts TLS | One dial alone would wait for the kernel's retransmissions, after 1, 3 and 7 s |

Deleted: the spares and their goroutine, urgent connections, the dial slots of probes and polls, the rule for nodes after a slow dial, the hedges of polls and `wait.RepeatedCall`.

**Costs.** A lost segment delays all multiplexed calls to that peer, and they share one congestion window. Each call starts a goroutine on the server.

## 50,000 clients

The multiplexer and the last pooled connection of an address now live for 10 minutes. At one read per 125 s, 0.8% of the reads then dial.
`workloads/independent-clients.json` has that interval for each pair: 200 clients with TLS and their own connections, 16 servers, 26 reads/s of 300 KB.
Both builds ran side by side on 3 shared cores, once. Each cell is the median of that minute's seconds.

| p50; p99, ms | Minute 1 | 3 | 6 | 8 |
| --- | --- | --- | --- | --- |
| f728bdf | 7.0; 15.6 | 6.1; 14.3 | 4.3; 9.4 | 4.8; 11.6 |
| Now | 7.0; 13.7 | 3.1; 11.7 | **1.9; 7.1** | **2.2; 7.6** |

The cheaper barrier is part of that gain. A server's heap and stack per idle connection, from `BenchmarkIdleConnection`:

| KB | Pooled | Multiplexed |
| --- | --- | --- |
| Clear text | 9.6 | 7.6 |
| TLS | 18.1 | 18.9 |

The kernel adds 3.8 KB. So 50,000 clients cost a server 1.1 GB before the collector's headroom, and up to twice that if each has also probed it or looked up a route on it.
The limit of 131,072 connections holds both. Keep-alives after 3 idle minutes add at most 560 exchanges per second.
These are extrapolations: a process on the test machine may open only 20,000 files.

**A cold start of all clients can collapse.** 300 clients with 19 endpoints and no cluster ID each dialed all 19 to identify the cluster. At 300 reads/s on 3 cores,
handshakes then saturated the cores, and nearly every read failed or was late for the whole run of 12 s, in both builds. 200 clients with only the 3 masters as endpoints had a p99 of
16 ms (f728bdf) and 27 ms at 200 reads/s. A handshake takes about 2 ms at both ends together. Nothing bounds the dials of separate processes, so many short-lived clients belong behind a gateway.

## Found after the first version

- A cancellation during a reply's body started the 5 s timeout, and no further reply ended it. The next call then closed a healthy connection. An independent tester (a model) found that by reading;
  our test had waited only 1 s between its calls.
- A shutdown did not wait for the handlers of a multiplexed connection that its caller had closed.
