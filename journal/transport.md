# One RPC protocol, one call per connection

[connection-model.md](connection-model.md) adds a multiplexed connection for small calls.

## Problem

A healthy read is one RPC, and a reconstruction is ten more. The goal is nginx's CPU per read, which needs sendfile and
leaves almost nothing for framing, allocation or goroutine wake-ups.

## Options

| Option | Assessment |
| --- | --- |
| Connect and protobuf for control, plus a data protocol (the starting plan) | Not built. Two sets of authentication, errors, deadlines and pools, and a code generator |
| Multiplexed streams (gRPC, HTTP/2) | Not built. No sendfile, a reader goroutine between the socket and each caller, and a lease sync can queue behind a 64 MiB body |
| Pooled connections with one call each, CBOR messages, raw bodies | Chosen. The caller's goroutine and the server's connection goroutine do all the work |

The costs of the choice: a cancelled call closes its connection, so a lost hedge costs a later dial; and a handler learns
of the caller's deadline but not of its cancellation, because nothing reads the socket meanwhile. Raft's streams start
as an RPC (OpenStream) and not with their own first byte, so they share the authorization code for one round trip.

## Measurements

`go test -bench 'Call|TCP' -cpu 1 ./internal/rpc/transport`: loopback, page cache, client and server in one process, on an
AMD EPYC virtual machine that was running other work. Three runs each, in µs per call.

| Call | Runs | Allocations, both sides |
| --- | --- | --- |
| Bare TCP round trip (the lower bound) | 13.9, 15.3, 14.8 | |
| Empty call | 18.8, 21.3, 18.7 | 9 |
| 16 KiB, sendfile | 31.5, 28.4, 28.1 | 13 |
| 16 KiB, pread and writev | 26.5, 22.3, 28.6 | 9 |
| 300 KB, sendfile | 85.0, 84.3, 78.4 | 13 |
| 300 KB, pread and writev | 88.4, 88.1, 87.8 | 9 |

System calls are 84% of the profile of the 300 KB call. An idle connection takes 7.3 KB of heap and stack, the test's
dialing socket included: 365 MB for 50,000 readers.

## Changes tried one at a time

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| sendfile instead of a copy; 16 callers, 50 to 550 KB at random offsets of 300 MiB (CPU µs) | 263, 265, 225 | 238, 180, 152 | Yes, from 16 KiB |
| Merge TLS records into 128 KiB writes (300 KB, 1 core, µs) | 476, 433, 375 | 237, 272, 387 | Yes |
| The same on 4 cores | 436, 683, 528 | 376, 287, 398 | |
| No fstat before sendfile (16 KiB, µs) | 31.0, 31.8, 28.9 | 28.1, 27.5, 28.4 | No |
| `MSG_MORE` on net/http's first 4 KiB write (300 KB over HTTP, 4 cores, µs) | 230, 261, 258 | 304, 343, 331 | No |
| Reno instead of BBR on the server (16 callers, CPU µs) | 238, 180, 152 | 181, 204, 181 | No |

- One hot 300 KB file hides most of sendfile's gain, presumably because the copy stays in the CPU cache. Random offsets show it.
- The fstat costs up to 4 µs and stays. Without it, a truncated shard can only be reported by closing the connection
  mid-frame, which looks like a dead server and starts no repair.
- We expected `MSG_MORE` to save a packet and a wake-up on HTTP reads. It was slower in every run; we did not find out why.
- We expected BBR's pacing to cost CPU on loopback. Any difference is below this machine's noise.

## Failure marks

Only a failed connection marks an address; a caller's deadline says nothing about the peer. The first probe follows
after 20 ms and not 500 ms, because readers also mark a server that was merely late, and every read that avoids it costs
a reconstruction. Probes end 30 to 60 s after the last question about the address.

A fixed attempt timeout cannot serve the leader client, which makes both heartbeats and long polls. It probes the master
beside a pending call, so it leaves a paused master after 1.5 s and lets a long poll run.

## Half-open connections

In [the audit](release-audit.md), 3 deletes that were in flight when a rack lost power waited for their 20 s deadline. The server had
acknowledged the request, so the client had nothing to retransmit and never drew a reset. Its probes were refused, which also happens
during a graceful shutdown. A restarted server that answers the probes hides the loss in the same way.

| Option | Assessment |
| --- | --- |
| Treat a refused probe as a failure | Not built. It fails the requests of a graceful shutdown, and misses the restart |
| A boot ID in probe replies | Not built. It detects only the restart |
| Heartbeat frames from the server | Not built. A wire change, and a second writer on each connection |
| Keep-alives every second on every connection | Not built. 50,000 idle readers would send a server 50,000 packets a second |
| Keep-alives only while a call is older than 1 s | Chosen. The kernel tests the connection that carries the call, for every method |

`TCP_USER_TIMEOUT` of 5 s covers a path that drops the packets with no reset. Its price is that a slow call no longer survives 5 s of a
partition, or of a closed receive window. A TCP proxy answers keep-alives itself, and so hides the loss.

| Case | Before | After |
| --- | --- | --- |
| The host resets the connection; probes are refused, or answered | The deadline | 1.0 s |
| A pooled connection loses every packet | The deadline | 5.6 s, on a new connection |
| A 7 s call during a graceful shutdown | Succeeds | Succeeds |
| Deletes that hung in 2 power losses of a rack, with 20 servers in network namespaces | 13 | 0 |

A fast call pays for one timer reset. Alternating runs on one core of a busy machine, with the [progress counter](degraded-reads.md#large-photos-beside-slow-disks) too, in µs:

| Benchmark | Before | After |
| --- | --- | --- |
| `BenchmarkRead`, 27 allocations in both | 28.9, 29.5, 34.2, 44.6, 33.0 | 42.1, 31.9, 33.3, 31.4, 31.7 |
| Empty call | 23.8, 22.1, 22.2 | 21.9, 21.5, 22.7 |
| 300 KB, sendfile | 85, 104, 88 | 81, 96, 81 |
| 300 KB over TLS, medians of 3, 10 and 20 runs | 310, 292, 359 | 391, 320, 358 |

Single TLS runs ranged from 235 to 442 µs, so the first two series probably show noise.
