# The cost of a reconstruction

## Problem

With 1 server in 15 down, 6% of the reads are reconstructions, so the bad-day p99 is about their 85th percentile: a photo of 500 KB or more.
All figures here are from a noisy machine, from the page cache. Identical builds differed by 1.5x in p99.

## Roofline

A reconstruction of 262 KB took 2,430 µs of server CPU at saturation, with 30 servers on 8 cores. A direct read without a barrier took 100 µs there.

| Part | Share | Floor, µs |
| --- | --- | --- |
| The coordinator's copies out of the sockets and its own file | 23% | 330, with a hot destination |
| Decoding, with GFNI | 10% | 100, with hot sources |
| 9 times `sendfile` | 11% | 250 |
| Sending the requests, the headers and the reply | 11% | 250 |
| Polls | 9%, and their answers | 0 |
| Goroutines, the scheduler, the monitor thread and the rest | 36% | About 250, as 9 direct reads |

The floor is about 1,200 µs. Reed-Solomon needs the 10 ranges, so the degraded peak cannot exceed about 60% of a healthy peak without a barrier.

## Kept

| Change | Gain by itself |
| --- | --- |
| [Ranges as the barrier](ranges-as-barrier.md) | Against polls as datagrams before the decode, at 200 decodes/s: 3,860 / 3,640 / 4,040 µs before, and 3,370 / 3,630 / 3,430 after. Median 2.7 / 2.4 / 3.1 ms, and 2.0 / 2.6 / 2.2 |
| [Raw file calls](raw-file-calls.md) on the sources | 7% of the CPU at saturation |
| One size class for the ranges | Server CPU divided by driver CPU 3.54 / 3.45 / 3.48 before, and 3.28 / 3.31 / 3.26 after. p99 7.4 / 10.7 / 10.3 ms, and 6.1 / 7.5 / 6.9 (16 servers, 2 killed, 600 reads/s) |
| A window that follows the link's rate | Median from evicted files on an SSD 5.1 / 4.9 / 4.9 ms before, and 5.2 / 4.0 / 4.5 after. Hard disks should gain more, and are not measured |
| Multiplexed range calls | None here: they cost 0 to 10% more CPU. They are kept because a coordinator among 300 servers would otherwise dial, with TLS, for most ranges |

**Buffers.** A benchmark at saturation hid this one. At a moderate rate a server decodes under 10 photos a second, in about 20 size classes, so many decodes got fresh buffers.
Page faults were 10% of the servers' CPU in the first seconds after a kill. One stripe at a time now takes buffers of 2 MiB whatever its size, and touches only their start.

**The window.** It was 1 MiB, which is 3 typical ranges, so a decode waited for 4 disks in turn. That protects a link of 1 Gbit/s, and only delays a faster one.

## Streaming decode: rejected again

One core, with 30 pools in turn so that each is cold. µs to copy and decode 10 ranges of 300 KB:

| Variant | Runs |
| --- | --- |
| **10 buffers, then one pass** | 1,500 / 1,337 / 1,304 |
| The same on huge pages | 1,353 / 1,246 / 1,136 |
| Add each range on arrival, and keep its buffer | 1,620 / 1,345 / 1,445 |
| Add each range on arrival, and reuse its buffer | 1,204 / 993 / 926 |
| Add each 64 KiB on arrival | 946 / 939 / 949 |

**Wrong guess: that adding on arrival gains from a hot source.** The whole gain is the reuse of the buffer: 400 µs, which is 14% of a reconstruction and 3% of a bad day.
But a range that is added and dropped fixes the 10 sources, and replacing a late one is what bounds the p99 when a server pauses. A second sum would allow one
replacement, and give back much of the gain. Choosing the sources by their first 10 reply headers would allow any, but the bodies would wait in their sockets,
which a multiplexed connection cannot do.

## The tree

It stays. On 45 machines with links of 600 Mbit/s it [cut the p99](degraded-reads.md#when-a-tree-pays) from 104 to 82 ms, and nothing else addresses that link.
Forwarding its witnesses took about 10 lines.

The slow log showed that it also ran on loopback, where it only adds a hop, a dial and a stall. It was chosen by the typical rate of a reply, which falls with busy CPUs,
and to 2 Gbit/s without samples. The coordinator now also remembers the best rate of a whole stripe for 10 minutes, which is a proof of its link's capacity.
Trees fell from 13 to 3 in four runs each near saturation. The effect on the p99 is within the noise.

## Together

30 servers and a driver on 8 cores, with polls as datagrams, in three alternating runs. *Off* disables the ranges as the barrier, the raw file calls and the one size class.
The host disturbed the second run with 2 servers killed.

| Reads/s | Off | On |
| --- | --- | --- |
| Direct | 17,030 / 17,668 / 16,818 | 15,284 / 20,056 / 21,254 |
| Through the gateway | 8,672 / 9,442 / 8,720 | 9,771 / 10,046 / 10,597 |
| 2 servers killed | 11,537 / 11,684 / 9,608 | 15,595 / 8,009 / 15,128 |
| Only reconstructions, of 262 KB | 3,098 / 2,882 / 2,459 | 3,718 / 3,707 / 3,614 |
| Server µs of those | 2,093 / 2,217 / 2,435 | 1,887 / 1,908 / 1,870 |

Two runs of `bellbench compare`, with windows of 1 s, gave 6.4x SeaweedFS for direct reads, 6.3x with 2 servers killed, 3.2x through the gateway and 2.95x through any server.
Those ratios flatter the change. The code before the cheaper barrier reached 13,000, 9,700, 6,500 and 6,400 reads/s on this machine an hour earlier, which would be 4.4x, 4.4x, 2.2x and 2.2x.
