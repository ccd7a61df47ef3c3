# K1346: a leader with a fast clock stored a covered time after the loss

**Found by** an independent tester of the operators' tools (a model).

**Trigger.** The leader's clock was 10 minutes fast. The restore printed a time 586 s in the future, and 40 earlier deletes were undone.

**Cause.** The checkpoint had the leader's wall clock, which nothing checked.

**Fix.** Each heartbeat carries the server's clock. If the leader is more than a second ahead of their median, it subtracts that. A restore takes a time in the future for unknown. If most clocks are wrong alike, nothing can tell.

**Cost.** 11 bytes per heartbeat.

**Tests.** `backupsync.TestFastClockOfTheLeaderStoresNoLaterCoveredTime`.
