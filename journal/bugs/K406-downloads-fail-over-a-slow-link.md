# K406: hedges made downloads over a slow link time out

**Found by** an independent tester of the clients (a model). `get --output-directory` of 8 photos of 2 MB over 10 Mbit/s, which need 13 s, saved 1 in 124 s. 9004693 shows it too.

**Cause.** That of [K405](K405-hedges-keep-a-full-link-full.md), whose fix alone saved 0 of 8 in 40 s. A new client started up to 4 hedges per read before the first byte had arrived, and all ran until one finished.

**Fix.** Once the transfer that will finish first is limited by the process's link, the read cancels its other attempts.

**Result,** on real processes at 10 Mbit/s. 8 of 8 photos were saved in 16 s, with 1.22 times their bytes on the link, and 24 of 24 photos of 1 MB in 21 s, with 1.10 times.

**Cost.** A canceled transfer closes its connection. If the remaining one then fails, the read starts again from the first byte.

**What that left.** With fewer than 5 peers sending, a full link looks like slow members, which a read must bypass. So one download at a time is still hedged until 5 peers send.
With `--concurrency 1`, 6 photos that need 10 s took 18 s and 1.83 times their bytes, against 31 s and 3.21 times on 4cc7046. None failed.

**Tests.** `attempt.TestHedgesBeforeTheFirstByteEndOnAFullLink` fails without the fix. 

## Fixed by ranges

A hedge now asks for [other bytes](../resumable-ranges.md), and a canceled transfer keeps its own. The same 6 downloads take 11.2 s and 1.12 times their bytes, against 14.5 s and 1.45 times.

The expected failure required no hedge beside one slow transfer, while the test next to it requires one beside each of 4, because their owners may be slow. A reader cannot tell those apart.
`router.TestDownloadsOverAFullLinkRepeatFewBytes` replaces it, and bounds the bytes on the link.
