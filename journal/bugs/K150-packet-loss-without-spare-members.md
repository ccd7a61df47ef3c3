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

A late coordinator is hedged by another, which has its own connection to the lossy source. One coordinator still does not repeat a range, so the expected failure stays.
