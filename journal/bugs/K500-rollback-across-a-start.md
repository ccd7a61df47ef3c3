# K500: replicas that were rolled back across a start answered 404

**Found by** a developer (a model) while fixing [K442](K442-originals-displace-their-copies.md). 3 replicas returned to earlier disks in the same paths, as when a rescued disk is mounted again.
On f728bdf, 30 of 30 photos got 404 under HEALTHY. That exceeds the tolerance, but the peers knew a boot that those disks had missed.

**Fix.** Before it passes an established boot of its own location, a server marks its logs. Until then its peers refuse its listings. The same run now gives 503 and INCOMPLETE.

A start must not take its own previous boot for a missed one, so it stores its entry before its first message. It waits at most 0.5 s for that.

The first fix used the mark of a lost log, which made one old disk cost an `acknowledge` ([K590](K590-one-rollback-makes-an-index-incomplete.md)). It left the journals unmarked ([K591](K591-rolled-back-journals-return-a-delete.md)).
A false mark needs a boot that no directory has recorded.

**Cost.** One synced write before a start serves, and up to one round of gossip for a start on an old disk.

**Limit.** A rollback within one boot leaves no evidence.

**Test.** `wholecluster.TestScenarios/successors-are-rolled-back` fails without the marks.
