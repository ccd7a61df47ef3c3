# K1461: a refusal led away from the backup that had the photos

**Found by** an independent tester of the last fixes (a model).

**Symptom.** A restore from the backup was refused in favor of the peer, whose mirror lacked 60 of 90 photos. Nothing said that the refused command then works.

**Cause.** The check of [K1222](K1222-accepted-loss-beside-the-peer.md) compares only the deletes.

**Fix.** The refusal and the manual give the order: the peer, the backup, and then an acknowledgement.

**Cost.** Two commands in place of one.

**Tests.** None: only the wording has changed.
