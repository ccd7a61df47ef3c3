# K920: reads of a volume with 3 slow replicas failed the reads of other volumes

**Found by** an independent tester (a model), in the [final audit](../final-audit.md). **Fixed.**

**Symptom.** While the links of 4 servers carried 2 Mbit/s, reads of sealed volumes with 10 fast members failed as overloaded, or took over 2 s.
It needed all 3 replicas of an unsealed volume among the 4: 127 such reads in 2 rounds that had one, and 1 in 8 rounds that had none.

**Cause.** A read that its replicas fail asks the other members, which fetch the photo from the same replicas. Each such call held a slot of the reader's window for coordinated reads for 2 s or more.
A few reads per second filled that window at every member, so the reconstructions of the slow servers' shards expired in the reader's queue.

**Fix.** A coordinated read of an unsealed volume is a long call, which has its own window.

| Option | Result |
| --- | --- |
| The coordinator takes no reconstruction slot for a fetch from a log | The test still failed in 6 of 6 runs, because the reader's window fills first |
| The class of long calls (chosen) | See below |

15 servers on 4 cores with TLS, about 300 reads/s, and 5 rounds of 7 to 10 s in which the 3 replicas of the largest log and one more server are slow. The two builds of a pair ran at the same time, and swapped cores for the second.

| Reads of other volumes | Before | After |
| --- | --- | --- |
| Failed; over 2 s | 147; 18 of 16,334 | 0; 0 of 17,318 |
| The second pair | 103; 20 of 10,253 | 0; 0 of 15,009 |

**Limits.** Those calls now share a window with the coordinated reads of photos over 2 MiB, which were not measured. Many readers together can still fill a coordinator's reconstruction slots.
A read of the slow volume itself took up to 8.5 s to fail, and up to 7.0 s before; each byte that arrives extends its deadline.

**Wrong guess.** A coordinator's log showed it waiting 2 s for a slow source, so I blamed the rule that the photo's own shard is the last source. A run without that rule had 3 violations instead of 124,
but its rounds had barely read a volume with 3 slow replicas. That wait seems to have served an HTTP read on a slow server, which no promise covers. The rule stays.

**Test.** `router.TestReadsOfAVolumeWithThreeSlowReplicasDelayNoOtherVolume`, which failed in 12 of 12 runs without the fix.
