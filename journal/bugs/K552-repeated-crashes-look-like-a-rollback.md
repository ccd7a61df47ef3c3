# K552: two crashes during a start looked like a rollback

**Found by** the history check, which cut the power of 4 servers repeatedly, 10 to 300 ms after each start. In one round all 4 logged that their directories were older than their last start,
and marked their logs as damaged. On three replicas, that makes a volume incomplete. With a new host name, as in a recreated container, the server stayed superseded and needed `--reclaim-id`.

**Cause.** A boot publishes the version of its first catch-up before the gossip loop stores it. A start recognized that version as its own by the random remainder, but only for the previous boot.
A second boot that stored its entry and died before it had heard from a peer replaced that remainder.

| Option | Verdict |
| --- | --- |
| Store the established version before it is published | It puts a synced write into the first catch-up, and a server with a stalled disk would not catch up at all |
| Keep the remainder across starts | Two copies of one disk could get equal versions |
| Store the versions of the earlier boots until one is established (chosen) | Up to 32 numbers in `peers`, and usually none |

**Limits.** More than 32 starts in a row that reach no peer forget the first. A boot that can store nothing, on disks that are full and have lost their reserve, still counts as missed.

**Test.** `gossip.TestRepeatedCrashesDoNotLookLikeARollbackOrACopy` fails without the fix. Before it, two runs with 4 such rounds logged 10 false rollbacks. After it, 371 power losses in 5 rounds logged none.
