# K110: A client without the `shards` scope cannot read while the servers cannot reach each other

**Found by** a comparison of the manual's pages (a model). Open.

**Symptom.** The client reaches all 14 members, but no member reaches 9 others. The read fails as unavailable. With a `shards` token, or without a key, it succeeds.

**Cause.** No member can sync, so only the client can ask 10 journals. It does that as part of a reconstruction, whose raw ranges expose other photos and therefore need the `shards` scope.

**Why it is open.** Nothing was built. A server would have to hand out the photo before anyone has ruled out its delete, and trust the client to check. That gives any holder of an old ID a deleted photo, which is worse than the failed read.

**Test.** `operations.TestReadTokenReadsWhileServersCannotReachEachOther` is the expected failure.

**A design, not built.** Each member signs "no tombstone for this ID, in this slot and epoch" with every cluster key that it has, and the client passes 10 such statements of one epoch to the owner, in place of its polls.
They must cover a nonce of the owner, or they would serve a holder of the ID after a delete. That changes the read barrier, so it needs the model check. It does not help if the owner is down too.
