# The first seconds of an outage: spare connections, and when to use a tree

[connection-model.md](connection-model.md) replaces the spares by a multiplexed connection.

## Problem

Earlier runs on [45 machines](bad-day-45-machines.md) were all in clear text, because b3288a9 has no default TLS. The first one with TLS and 3 paused
servers had a worst 10 s p99 of 377 ms and 3 reads over 2 s, against 82 ms in clear text. Only the first 3 seconds differed. In them:

- Servers accepted 3,000 connections. Healthy servers only poll each other, on connections that are reserved for polls, so almost every range needed a dial.
- Shard bytes per byte served averaged 1.9 over 5 s, against 1.6 later, and TCP retransmissions were 8 times as frequent.

Both feed back. A dial makes an attempt late, a late attempt starts a probe and a hedge, each needs a connection, and the loser's is closed. Dials alone
took about a tenth of the servers' CPU. One cold run in clear text had the same 3 seconds, so TLS only makes the loop easier to start.

## Variants

45 one-core servers, 3 paused, TLS, page cache, 3,100 uniform reads/s, with moves, writes and repair. Each figure is the worst 10 s p99 of one run, in ms.
All ran on one cluster, in about this order. Its hosts became busier, so the later rows are somewhat high.

| Variant | p99 | Kept |
| --- | --- | --- |
| 6048d6b | 377, 305, 283 | |
| **2 spare connections per polled peer** | 169 | Yes |
| 3 spares, and replies of up to 1 MiB are drained | 145 | No |
| 2 spares, and: an attempt is late after 30 ms, not 10 | 164 | No |
| An attempt is late at 12 times its alternative, not 4 | 140 | No |
| A hedge budget of 8 MiB, not 64 | 125 | No |
| No hedge before a stall | 107 | No: a slow disk would cost each of its reads 450 ms |
| Jobs 100 times slower | 154 | No |
| No tree | 117, 150, 142 | No |
| A tree is duplicated only when it is 4 times later than before | 107 | No |
| 3 spares with that drain, and a tree is duplicated only when it stalls | 176 | In part |
| **2 spares, that rule, and a tree uses only sources that replied after the owner** | 177, 108 | Yes |
| The same, with trees from 8 ms of transfer, not 20 | 102 | No |
| The same, with at most 2 transfers of a job in flight; and with both changes | 125; 119, 114 | No |
| With 3 spares, that drain and both tree rules: 1 transfer of a job in flight; 2, and trees from 8 ms | 119; 103 | No |
| The same: job steps of 32 KiB; 1 transfer, and a range window of 400 KiB | 102; 96 | No |

The run with 177 ms had a disturbance of 2 s, 4 s after the fault. Without the rule on sources, the second second after the fault had a p99 of 179 to 300 ms in the
4 runs that hedged as usual. With it, that was 77 to 112 ms in 9 runs of 10.

**The tree was the larger part.** It fixes its 10 sources, and each coordinator needs about 200 ms to find a paused one. So in the first second most trees included one,
became late, and were decoded again. A source that has replied well after the owner fell quiet did not fail with it. Until 10 have, the flat decoder runs, which replaces single sources.

We considered deleting the tree, which by now has three rules of its own. Without it, the p99 of photos over 1.2 MB doubled, from 240 to about 460 ms, and that of all
reads after the first 2 seconds rose by a third. On cold disks the two were about equal, in two runs each.

## Spares

One goroutine per node dials or refreshes one connection at a time, and then pauses for twice as long as that took. So a restart or an overload adds at most one dial in flight per node.
A spare is refreshed by a probe before it would expire. Redialing would cost 10 handshakes per second at 300 servers.

| Alternative | Why not |
| --- | --- |
| Ranges borrow the polls' connection | A canceled range closes it, and the poll then needs a dial just when the CPU is short |
| One multiplexed connection per peer | Not built. It loses `sendfile`, and a large reply would delay a poll |
| Spares for clients too | 50,000 readers would hold 30 million connections |

The cost is 4 more descriptors per peer, with their TLS state.

## Wrong guesses

- **Socket buffers.** The links have an MTU of 60,000 and a first receive buffer of 128 KiB. With 4 MiB, and also without slow start after idle, the p99 was 73 and 73 ms, against 68 to 82 (clear text, killed).
- **Bursts of jobs.** A step of a rebuild asks for 10 ranges at once. Spacing them changed nothing that the noise lets us see.
- **Page faults of a growing heap.** Clearing memory was 3% of the profile of those seconds.
