# K941: A loop of discarded work never showed as stalled

**Found by** a developer (a model), from a lead. A volume whose encodes were always discarded, or whose move targets never synced, repeated that work without end, and `status` and the alert on stalled work stayed silent.

**Cause.** A stall needed 4 failures in a row, and each job that succeeded reset that count before its result was discarded. The repair of an unsealed volume has no job at all, so it never counted as a retry.

**Fix.** Discarded results have their own count, which only a commit or an idle volume resets. The mark lasts through each step of the next attempt, because a gap would restart the alert's timer.

**Tests.** `lifecycle.TestWorkThatIsAlwaysDiscardedIsStalledUntilItIsCommitted` saw no stall in 20 minutes before, for a seal and for both kinds of repair. It was not reproduced on real processes.
