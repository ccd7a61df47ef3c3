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
