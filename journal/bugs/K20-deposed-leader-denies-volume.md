# K20: a deposed leader briefly denied a new volume

Found by the project's own reading of the code.

**Cause.** The leader called its map complete after Raft's `VerifyLeader`, which also counts replies that were sent before a pause. The server's search ended there, and the read failed.

**Fix.** The leader also asks the masters for their terms, and needs a majority in its own. Those calls start after the lookup has arrived.
Repeating each search after 750 ms was rejected, because every invented ID would then wait that long in the server.

**Cost.** One more call to each master for each batch of unknown volumes.

**Test.** `consensus.TestPollFollowersIgnoresRepliesFromBeforeAnElection` injects the old replies among three real Raft nodes.
The bug was never reproduced on separate processes, before or after the fix.
