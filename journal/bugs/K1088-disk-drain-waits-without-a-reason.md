# K1088: `disk drain --wait` neither ended nor failed while a server was down

**Found by** an independent tester of the core (a model). With 1 of 14 servers down, the command still waited after 150 s, and nothing named the cause.

**Cause.** A log stays until its volume has 14 shards. The server relied on the leader to report a stalled seal, but the seal had succeeded with 13. The command also kept polling the address that the server had at its start.

**Fix.** The server lists the volumes of the disk's logs. After 10 s without progress, the command asks the leader about them, and prints the down member. It fails once a degraded volume has had no job for a minute.
A timeout in the server was rejected, because the seal of a full volume may take hours. After a failed poll, the command looks the server up again by its ID.

**Cost.** Up to 8 status requests every 5 s, while a drain waits.

**Test.** `TestDrainOfALogNamesTheDownMemberAndFailsUnlessAJobRuns`.
