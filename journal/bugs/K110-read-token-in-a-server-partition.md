# K110: A client without the `shards` scope cannot read while the servers cannot reach each other

**Found by** a comparison of the manual's pages (a model). Open.

**Symptom.** The client reaches all 14 members, but no member reaches 9 others. The read fails as unavailable. With a `shards` token, or without a key, it succeeds.

**Cause.** No member can sync, so only the client can ask 10 journals. It does that as part of a reconstruction, whose raw ranges expose other photos and therefore need the `shards` scope.

**Why it is open.** Nothing was built. A server would have to hand out the photo before anyone has ruled out its delete, and trust the client to check. That gives any holder of an old ID a deleted photo, which is worse than the failed read.

**Test.** `operations.TestReadTokenReadsWhileServersCannotReachEachOther` is the expected failure.
