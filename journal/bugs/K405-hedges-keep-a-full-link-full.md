# K405: after one burst, hedges kept a gateway's link full

**Found by** an independent tester of the clients (a model). A gateway read at 60% of its link's rate, and got one burst that needed 2 s of that link.
70 to 100% of the later reads exceeded 2 s until the run ended. 9004693 recovers within 8 s.

**Cause.** Since 85f973b, a read that has waited for 450 ms is hedged whatever the estimates say, if 10 members reply promptly. They do, because the limit is the reader's own link.
Each read then added up to 4 transfers to that link, which made the next reads late.

**Fix.** The peer table keeps each peer's latest rate, from incomplete bodies too. A transfer is limited by the process's link if at least 5 peers, and over two thirds of those that
have sent a body in the last second, have at most 4 times its rate. Such a transfer is not hedged, unless it has had no byte for 450 ms or its peer is silent. The 4 slow members of a volume cannot cause that alone.

**Result,** on real processes, with a token bucket on a router:

| Link and photos | Build | Reads over 2 s or failed, from 8 s after the burst | Link bytes per delivered byte |
| --- | --- | --- | --- |
| 50 Mbit/s, 1 MB | 4cc7046 | 30 of 30 | 3.56 |
| The same | The fix | 0 of 60 | 1.05 |
| 200 Mbit/s, 2 MB | The fix | 0 of 120 | 1.06 |

The history checker ran both builds with slow links, packet loss, slow disks, dropped large packets, kills and pauses of 4 servers. In 16 rounds each, no read failed. Under packet loss, 15 exceeded 2 s with the fix and 24 with 4cc7046, and beside slow links 0 and 1.

**Cost.** While most peers are about as slow, a transfer that makes progress is not hedged even if another server would be up to 4 times faster.

**Test** that fails without the fix: `attempt.TestTransfersThatShareAFullLinkAreNotHedged`.
