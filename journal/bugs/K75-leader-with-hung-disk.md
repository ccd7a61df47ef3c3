# K75: A leader whose disk hangs keeps leading

**Found by** an independent tester of open leads, and by a review (both models).

**Symptom.** With the leader's file system frozen for 100 s, every upload got 503, a lost shard was not rebuilt, and `status` could print HEALTHY.

**Cause.** Raft's heartbeats need no disk, and its main loop waited for the store without a timeout. `VerifyLeader` and `PollFollowers`
waited for that loop and ignored their caller's context.

**Fix.** A write that takes 10 s fails the store. The master then stops Raft, answers `GetMasterState` with the cause, and restarts in the
same process once the disk takes writes. It still answers lookups meanwhile. The 10 s are counted in steps, so a pause of the process does not use them up.
`VerifyLeader` ends with its context, and `PollFollowers` also after an election timeout.

Keeping Raft running was rejected after reading the library: a failed append after a truncation leaves its last index wrong, and a failed
configuration entry still takes effect.

**Cost.** The failover takes the 10 s and an election. A disk that needs over 10 s for one commit counts as failed.

**Test.** `consensus.TestLeaderWithAHungDiskIsReplacedAndReturns`. `leader_with_hung_disk.py` passes: a new leader, no failure among the last uploads, 14 of 14 shards.
