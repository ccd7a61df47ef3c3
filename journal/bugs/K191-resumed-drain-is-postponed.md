# K191: Any change of a server postponed a resumed drain

**Found by** a developer (a model) who reviewed the fix of K276. Drained servers held the only copies of 17 new uploads, and their drains resumed about 30 s after the leader's start.
In a unit test with a new server every 15 s, they never did.

**Cause.** The check for drained servers with slots shared the timer of the automatic rebalance, which each change of any server restarts.

**Fix.** The leader checks at every tick. Only the failure of that server's last drain delays the next one, by 30 s.

**Cost.** Each tick visits the list of servers once more.

**Tests** that fail without the fix: `scheduler.TestChangesOfOtherServersDoNotPostponeAResumedDrain` and `TestFailedResumedDrainIsRepeatedAfterAnInterval`.
