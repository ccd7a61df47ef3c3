# K150: Packet loss fails reads while 4 members are down

**Found by** an independent tester of the read fixes (a model). Fixed for light loss, and open for heavy loss.

**Cause.** Since the fix of K1, each read needs a new reply from all 9 other survivors. A peer had one poll in flight, so one lost packet stalled every read of a server for a retransmission timeout.
The leases of 9004693 hid most of that: the tester counted 7 failed and 6 slow reads there with 20% loss on one survivor.

**Fix.** If a volume has no spare members, a poll that is 50 ms late is repeated on another connection. Each prompt poll pays for one such hedge.

Failed / slow reads with the tester's script, one run each, beside other work:

| Build | 3 to 5% loss, 8 cores | 20% on one survivor, 8 cores | 3 to 5%, 3 cores | 20%, 3 cores |
| --- | --- | --- | --- | --- |
| No hedges | 49 / 19 | 28 / 45 | 842 / 1,195 | 44 / 67 |
| Unlimited hedges | 0 / 0 | 6 / 11 | 1,638 / 2,027 | 1,558 / 1,750 |
| Limited hedges (chosen) | 0 / 0 | 8 / 28 | 0 / 0 | 4 / 19 |

**What is left.** A sync gives up after 750 ms, and the next member needs the same lossy peer.

**Tests.** `journalsync.TestSyncWithoutASpareMemberSurvivesAStalledConnection` fails without the fix. `TestSyncWithoutASpareMemberOutlastsRepeatedRetransmissions` is the expected failure.
