# K150: Packet loss delays reads while 4 members are down

**Found by** an independent tester of the read fixes (a model). The failed reads are fixed. **Still open:** under heavy loss, a few reads exceed 2 s.

**Cause.** With 4 members down, each sync and each reconstruction needs the lossy survivor. Traces showed that most slow reads waited for its range, and not for a sync:
a lost packet stalls a connection for 200 ms, each further one doubles that, and nothing replaced a range without a spare source.
The check of K90 also closed the whole pool after three losses in a row, and a dial under loss takes seconds.

**Fix.**

- A poll that has no substitute is repeated on another connection (`wait.RepeatedCall`). Prompt polls pay for that: unlimited copies had caused a collapse on 3 cores.
- A connection to a near peer has linear retransmission timeouts, which start at 20 ms where the kernel allows it (Linux 6.15).
- The pool stays if an older connection has completed a call since the lost one was sent.

Failed / slow reads of about 7,000, in separate runs: 14 servers, 4 killed, a fifth with 20% loss in each direction for 25 s, photos of up to 300 KB.

| Build | Failed / slow |
| --- | --- |
| 9004693 | 209 / 198 |
| Only polls are repeated | 15 / 52, 12 / 56, 9 / 28 |
| The 200 ms minimum of older kernels, and 8 copies of ranges | 0 / 18, 0 / 21 |
| The fix | 0 / 5, 0 / 8 |
| The fix and 3 copies of ranges | 0 / 1, 0 / 1 |

**Undone.** 44e0662 also repeated a stalled range. An independent tester (a model) showed that a queue on the source's link looks like such a stall:
with 4 members down and a fifth link 90% full, the copies failed 156 of 11,153 reads, against none before. Repeating only after that source has completed a younger call was not tried.

**HTTP connections keep the kernel's timeouts.** The short one first applied to them too. Linux delays an acknowledgement for 40 ms, and 50 pauses between reads of 2 KB photos caused 50 needless retransmissions.
A server now sets it once the first byte shows an RPC peer, which is after a TLS handshake.

**What is left.** A range waits for the retransmissions of its one connection. A sync also still gives up after 750 ms.
A longer wait was not built: a read or a delete that cannot succeed would pay it at each member, and miss its own bound.

**Tests.** `journalsync.TestSyncWithoutASpareMemberSurvivesAStalledConnection`, `transport.TestNearConnectionHasShortRetransmissionTimeouts`
and `TestPoolSurvivesTheLossOfOneConnection`. `journalsync.TestSyncWithoutASpareMemberOutlastsRepeatedRetransmissions` and `router.TestStalledRangeWithoutASpareSourceIsRepeated` are the expected failures.

## With the read planner

A late coordinator is hedged by another, which has its own connection to the lossy source. One coordinator still does not repeat a range, so the expected failure stayed.

## After the multiplexer

A new run on real processes found a regression since f728bdf. It has 14 servers, 4 killed, a fifth with 20% loss of packets of 1,500 bytes in each direction on its port, and 100 readers of distinct photos of 150 KB with pauses of 1 s.
Failed / slow reads of 1,300 to 1,900, from a noisy machine with a new placement in each run:

| Build | Failed / slow |
| --- | --- |
| f728bdf | 25 / 81 |
| Multiplexed ranges and the planner | 192 / 178, 187 / 145, 221 / 166 |
| No multiplexed ranges | 184 / 98 |
| Nor any window for them | 150 / 90 |
| A lossy multiplexer hands bodies to idle connections, and dials in the background | 107 / 97, 47 / 82, 51 / 111, 89 / 97 |
| Only BBR, from the start | 7 / 23 |
| Both, with BBR once a connection retransmits over 5% | 1 / 9, 1 / 8, 13 / 13, 0 / 4, 3 / 6, 0 / 0 |
| **Also one repetition of an overtaken range** | 6 / 17, 0 / 1, 1 / 6, 8 / 8, 0 / 0 |

- **The cause was TCP's rate, and no single stall.** With Reno, which [near connections use](../congestion-control.md), the median range took 480 ms and an eighth over 3 s. With BBR the median is 230 ms.
  A host whose default is not BBR gets only the fifth row.
- **Wrong guess: that f728bdf failed no read.** Its first runs read 600 photos three times, and `--reconstruction-cache-size 0` seems not to have reached its servers.
- A range is *overtaken* if it has been idle for 225 ms although its source has answered a later request, and no other body is ahead of it. A queue on the link delays that request too.
  With the fifth link about 90% full, 9 reads failed with the repetition and 8 without it. Its gain under loss is within the noise.

**What is left.** One connection still needs over 2 s for about 1 range in 100. The reader's window then takes the coordinators' delay for a queue, and sheds a few reads.
Splitting a range over several connections was not tried.

**Tests.** `router.TestStalledRangeWithoutASpareSourceIsRepeated` now passes. `transport.TestPacketLossMovesBodiesToFurtherConnectionsAndToBBR` drops real packets.

The expected failure is `saturation.TestPacketLossWithoutASpareMemberFailsNoRead`. Its streams stall for 20 ms at each fifth packet, which is near the median rate of Reno.
The model has no random tail, so the test reads a photo of 1 MB, whose range needs 2.7 s on one connection. The transport sees no loss counter there, so the read runs alone.

## Is it a physical limit?

**No. It is a limit of the kernel's TCP, and it stays open.** A program without bellstore code fetched replies on warm connections between two network namespaces, on Linux 7.3 with segmentation offload off.
A bridge dropped 20% of the packets in each direction. 100 clients ran for 15 s (30 for the last row), and a transfer was cut off at 10 s. Sockets had bellstore's options unless stated. Ranges of three runs:

| Transport, for 150 KB unless stated | Median, ms | Over 2 s |
| --- | --- | --- |
| BBR with the kernel's default timeouts | 1,992 to 2,528 | 50 to 58% |
| CUBIC | 1,098 to 1,230 | 26 to 29% |
| Reno | 1,032 to 1,098 | 25 to 26% |
| **BBR** | 246 to 247 | **3.6 to 4.4%** |
| BBR, 1 MB | 2,239 to 2,450 | 58 to 63% |
| BBR, 1 KB | 0 | 0.02 to 0.07% |
| BBR, a quarter on each of 4 connections | 190 to 200 | 3.1 to 3.8% |
| BBR, and the receiver sends 4 bytes after each 10 ms without data | 107 to 113 | 0.21 to 0.27% |
| BBR, parts of 15 KB on whichever of 4 connections is idle, with repeats at the end | 131 to 136 | 0.06 to 0.15% |
| The same with Reno | 407 to 427 | 1.2 to 1.7% |
| UDP without congestion control, missing packets requested after 20 ms | 101 to 105 | 0 of 4,086 |
| The same, 1 MB | 436 to 480 | 0 of 962 |

- **The link suffices.** A packet or its acknowledgement is lost with a chance of 1 − 0.8² = 0.36. With a fixed timeout of 20 ms, a packet has 100 tries in 2 s.
- **TCP doubles its timeout.** From a timeout of r, k failures in a row take r × (2^k − 1). At 20 ms it takes 7 to pass 2 s, a chance of 0.08% per lost packet. At 150 ms it takes 4, or 1.7%. A range of 150 KB has 104 packets and over 20 losses.
- **The timeout does not stay at 20 ms.** `ss` showed smoothed round trips of 1 to 100 ms on a path of 0.01 ms, and timeouts of up to 1.8 s. A lost acknowledgement presumably makes the next sample as long as the timeout.
  That fits the gain from the receiver's 4 bytes, which repeat the acknowledgement.
- **No socket option helps enough.** In one noisier run, 4.5% exceeded 2 s: 4.8% with `TCP_QUICKACK`, 3.8% with `TCP_DELACK_MAX_US`, 5.4% with `TCP_RTO_MAX_MS` at its minimum, and 2.5% with timeouts of 8 ms.
- **Wrong guess: that splitting a range is the fix.** Fixed quarters gain nothing, because the slowest connection decides. The model of the expected-failure test has no random tail, so it would show a gain.

So bellstore's 1 in 100 is already below one plain connection's, and no variant on TCP reached zero. The next step would be a no-op frame that a receiver sends on an idle range.
Removing the tail needs ranges in datagrams, with their own congestion control and encryption. Neither was built: both extend the protocol, and repeats have failed reads on full links before.
