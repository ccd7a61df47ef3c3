# K293: Times that a fast clock has stored postpone repairs, compactions and scrubs

**Found by** a developer (a model) who stepped the clock of masters in a virtual machine, to check [K9](K9-wrong-clocks-with-lost-state.md).

**Symptom.** A server failed and a photo was deleted while the leader's clock was a year ahead. After the clock was corrected, the shards were not rebuilt
and the deleted bytes stayed, a minute after deadlines of 20 s. A failover changed nothing. A restart of the only master started just the repair.

**Cause.** The log holds wall clock times, and the planner waited for them however far ahead they were. It also compared those with deadlines
on the monotonic clock to choose its next pass. Go then uses the wall clock for both, so a scrub in 14 days hid a repair in 10 s.

**Fix.** Work is due if its stored time is further ahead than its own delay, so a wrong clock adds at most that delay. Stored times get a monotonic reading before they are compared.
Nothing is rewritten, so a leader with a slow clock spoils no correct time. The wait for a late replica is not shortened, because its end can lose photos.

**Cost.** A leader whose clock is behind by more than a delay starts that work early.

**Tests.** `lifecycle.TestTimeOfAFastClockPostponesNoWork`, `TestVolumeOfAFastClockIsNotNew`, `TestWakeTimeOfAStoredTimeIsMonotonic`, `TestStoredTimeOfALateReplicaIsMonotonicAndShortensNoWait`,
`scheduler.TestFailedDrainOfAFastClockDoesNotPostponeTheNextOne` and `TestMoveOfAFastClockDoesNotPostponeTheAutomaticRebalance` fail without the fix.
A script on real processes fails before and passes after: without a restart, with one, and with a failover.
