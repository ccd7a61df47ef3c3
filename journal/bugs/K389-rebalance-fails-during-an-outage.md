# K389: A rebalance failed at once while its targets were unreachable

**Found by** the history checker of an independent tester (a model). `rebalance --fraction 0.05` failed with "no server can take slot 6" during a partition of 6 s.

**Cause.** That of [K369](K369-drain-fails-during-a-restart.md), whose fix covered only drains. A move without a target failed at once, so the 3 rounds ended within moments.

**Fix.** The moves of an operator's rebalance wait 30 s for a target too. An automatic rebalance is repeated, so it does not wait.
`--fraction` is refused at once in a cluster of 14 servers, where no move can ever have a target.

**Cost.** A rebalance for which no server has space fails after about 90 s instead of at once.

**Tests.** `scheduler.TestRebalanceOutlastsARestartOfItsOnlyTarget` and `TestRebalanceOfAFractionIsRefusedWithoutASpareServer` failed before.
On real processes, with one of 15 servers down for 17 s, the command failed after 3 s before, and succeeds now.
