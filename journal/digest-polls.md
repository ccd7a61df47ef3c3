# Polls as datagrams

## Problem

Each read waits for 6 other members, and polls 7. In f728bdf a poll was a CBOR call on a pooled connection, with a goroutine per peer,
a context and three timers. Polls took [two thirds of a server's CPU](time-split.md), mostly in wake-ups and socket calls.

## Design

- **One datagram each way, with digests only.** Tombstones, routes, catch-up and failure detection stay in the `Sync` call.
  So a datagram may be lost, repeated or reordered, and the transport has no state per poll: no timer, no retransmission, no goroutine.
- **One `sendmmsg` per round, and one goroutine per server** that answers each batch of `recvmmsg` under a read lock. The calls are raw, so they do
  not wake the runtime's monitor thread. That goroutine stays inside one `RawConn.Read`, and a partial batch proves that the socket is empty. That saves
  the call that would return `EAGAIN`. A round trip allocates nothing.
- **XChaCha20-Poly1305 under one key, derived from the cluster key.** The same code runs without a key, so TLS changes nothing in a poll's cost.
- **No replay.** A reply repeats a random ID of its batch, which the poller keeps for 4,096 batches, and the poller's boot and sequence number.
  A repeated request changes nothing. The sequence number alone would repeat in a virtual machine that is restored with its memory.
- **UDP is only an accelerator.** A server probes a peer's UDP port after a `Sync` call. A peer that has never answered, or not for 200 ms, gets `Sync` calls.
  That one rule covers f728bdf, a firewall, a TCP proxy and a UDP port that another program has. No option selects it.

| Rejected protection | Why |
| --- | --- |
| A session key from the TLS connection | 90,000 pairs need a handshake before their first poll, and again after each restart or rotation |
| HMAC alone | Shows which volumes are read and when their journals change, which TLS hides |
| AES-GCM under the cluster key | Random nonces of 96 bits allow 2^32 messages, which is 40 minutes at the target. A counter repeats after a restore |

## Datagrams against a stream

Commit a35a6498 has both. Its stream is the best case for TCP: the same packets, one connection per peer, answered inline by raw calls, a retransmission
timeout of 20 ms, and no TLS record around the packet's own encryption. All figures are from a noisy virtual machine with other work on it, from the page cache.

| One run each, 8 cores | f728bdf | Datagrams | Stream | Only `Sync` calls |
| --- | --- | --- | --- | --- |
| 30 servers, 20 KB, closed loop: reads/s | 9,775 | **31,484** | 24,847 | 7,792 |
| Server µs per read | 645 | **180** | 242 | 900 |
| 30 servers, 300 KB: reads/s | 4,865 | 11,555 | 13,033 | 6,364 |
| Server µs per read | 915 | **361** | 396 | 989 |
| 300 servers, 2,000 reads/s: server µs per read | | 2,240 | 2,317 | |
| p99, ms | | **9.3** | 14.7 | |

The run of 11,555 left a fifth of the cores idle, so something disturbed it. A fifth run, with datagrams and multiplexed reads, had 14,421 at 358 µs.

With loss, on 3 cores: 16 servers with TLS, 800 reads/s, and nftables dropping only the packets of polls, in each direction. Two runs each.

| Loss | Datagrams: p50; p99, ms | Stream |
| --- | --- | --- |
| None | 0.76 / 0.71; 3.7 / 3.7 | 0.84 / 0.75; 17.8 / 3.7 |
| 5% | 0.82 / 0.74; **7.2 / 5.1** | 1.2 / 1.0; 45 / 38 |
| 20% | 3.0 / 3.0; **7.1 / 9.0** | 68 / 64; 215 / 253 |

**Datagrams stay.** The stream costs 3 to 34% more CPU, which alone would hardly pay for a second port. Loss decides: a repeated poll passes a lost
datagram after 2 ms, but queues behind a lost segment. The stream also holds 600 sockets per server among 300.

The stream was not kept for firewalls either. It would be a third carrier beside `Sync`, which f728bdf and mismatches need anyway.

## The roofline

A C program with 30 processes on 3 cores does only the system calls: 1,500 requests/s, each of which polls 7 random processes, with no encryption and no state.

| µs of CPU for both ends | Per poll |
| --- | --- |
| One process on one core, so no wake-up; Go, encrypted (`BenchmarkRoundTrip`) | 10 |
| **C, blocking in `recvmmsg`: the floor** | 20 / 21 |
| C, with `epoll` | 20 / 22 |
| C, with the calls of Go's scheduler: a second `epoll_wait`, a timeout, and `EPOLLOUT` | 26 / 24 |
| bellstore at the same rate on the same cores, from a profile | 56 |
| f728bdf | About 140 |

At that rate no two reads share a round. A read of 300 KB cost 796 µs, of which the polls were 51%: 35 µs each in the kernel and 21 in Go code.
Its floor is 7 polls of 21 µs, a wake-up of 19 and a `sendfile` of 75: **240 µs, a third of the measured cost.** At the peak, rounds are shared and the processes stay awake, and a read costs 360 to 380.

The rest is flat. Each wake-up starts with cold caches and an empty TLB, because 30 processes share a core, so that one map lookup takes a microsecond.
The largest items of a read's CPU were the monitor thread (8%), the scheduler outside its system calls (8%), encryption (3%) and the peer table's lookup (2%).
Per read there were 23 `epoll_wait` calls, 9.2 `recvmmsg` and 8 `sendmmsg`. So 7 replies took 2.2 wake-ups.

| Not built | Why |
| --- | --- |
| A thread that blocks in `recvmmsg` | C gains nothing by it. In Go, it either wakes the monitor thread on each return or holds a processor for good |
| A second socket for sending, without `EPOLLOUT` | At most 4 µs per poll, and replies would not match the flow of their request in a firewall |
| A chain through the peers | Half the packets, but 7 wake-ups in series, and one slow member stops it |
| A cache of the peer table's entries | At most 2%, for more state |

## With TLS, and with 300 servers: both targets are missed

The targets were 3 times the peak of f728bdf, 3.5 times at 20 KB, and a third of its CPU per read with 300 servers. 30 servers on 8 cores of a very busy machine, with TLS, in alternating runs:

| | f728bdf | Now |
| --- | --- | --- |
| 300 KB: reads/s | 3,196 / 1,377 / 3,177 | 5,289 / 4,466 / 5,214 |
| Server µs per read | 1,387 / 1,715 / 1,359 | 728 / 764 / 732 |
| 20 KB: reads/s | 4,828 / 3,672 / 4,972 | 11,794 / 9,423 / 10,700 |
| Server µs per read | 919 / 968 / 937 | 351 / 361 / 368 |

That is 1.65 and 2.2 to 2.6 times. With TLS and 300 KB, a third of a server's CPU reads, encrypts and copies the photo, about a third is polls, and the client needs another 340 µs.
So even free polls would give only about 2.1 times. The rest needs fewer copies, which kernel TLS could give. It was not tried.

300 servers ran only on 8 cores, at 2,000 reads/s, once. A read cost 2,240 µs in clear text. f728bdf, with TLS, saturated the cores at 3,115 µs and had a p99 of 2.7 s. The two are not comparable.
At 7 reads/s per server, about 45% of the cost is fixed: the monitor thread, some 20 timers per second, gossip, heartbeats and the leader's probes. None of these has over 6%, apart from the monitor thread with 14%.
A raw system call for the CPU time in `autotune` saved an idle server 9 to 17% of its context switches and no measurable CPU, and was left out.

## Spacing the rounds

At the peak with 20 KB photos, polls are still about 55% of a server's CPU, because a round starts as soon as the previous one has its replies. We tried a least interval between
rounds of 2 or 4 mean round trips, at most 10 ms, so that only a saturated cluster waits. Thousand reads/s of 30 servers with 128 reads in flight, in three alternating runs:

| | No interval | 2 round trips | 4 round trips |
| --- | --- | --- | --- |
| 3 cores | 8.0 / 7.3 / 8.7 | 8.8 / 8.0 / 9.9 | 8.0 / 8.5 / 10.1 |
| 8 cores, on a much busier machine | 24.4 / 24.2 / 18.3 | 11.7 / 10.6 / 17.6 | 10.3 / 25.4 / 26.1 |

It gains 5 to 15% at best. Three runs on 8 cores halved, with idle cores and a median near the 10 ms. We could not tell other work on the machine from a state that sustains itself, so it was left out.
Yielding once before a round, so that the reads of one wake-up share it, gave 5.8 and 6.9 against 6.0 and 4.9 with 64 reads in flight, which is within the noise.

## What went wrong

- **Without datagrams, reads stopped sharing rounds.** A poll that could not be sent counted as answered, so each read started a round. On 3 cores that gave 900 reads/s against 2,500 for f728bdf.
  Counting the `Sync` that replaces it gave 1,560, with 4.4 polls per read. The multiplexer then grew each handler's stack in one step, and wrote a lone request without a goroutine.
  With a firewall that drops UDP, three alternating runs finally gave 1,806 / 2,249 / 3,229 against 1,867 / 1,392 / 2,808 for f728bdf.
- **A stalled `Sync` failed a peer that answered datagrams**, and a failing peer gets no digest polls. With a bare quorum, reads then failed. A recent reply now outweighs that failure.
- **A datagram ended a peer's silence** ([K620](bugs/K620-datagrams-hide-a-tcp-filter.md)).
- We first planned one poll in flight per peer, with its own retransmission. The rules repeat late polls anyway, so all of that was dropped.
