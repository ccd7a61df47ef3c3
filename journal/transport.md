# One RPC protocol, one call per connection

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

`go test -bench 'Call|TCP' -cpu 1 ./internal/transport`: loopback, page cache, client and server in one process, on an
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
