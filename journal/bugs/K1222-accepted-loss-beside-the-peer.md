# K1222: a recovery served deleted photos whose tombstones the other site had

**Found by** the developer and an independent tester of the operator's tools (a model), by reading.

**Symptom.** At an attached site, `accept-rollback` and a restore from the backup serve a volume without its latest deletes, until the comparison of the journals imports them about 2 s later.

**Cause.** Neither command knew of the other site.

**Fix.** A command that could lose deletes refuses while the peer answers with a readable copy that has them all, unless a serving member has the same journal. It names `restore --from peer`.

**Rejected.** Withholding the volume until it has merged. Those commands are needed when the peer's copy is lost too, and the volume would then serve nothing.

**Cost.** Up to 1.5 s for each such command. If the peer does not answer in that time, the operator's statement stands.

**Tests.** `sites.TestRolledBackSiteTakesItsDeletesFromThePeer`.
