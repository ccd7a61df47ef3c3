# K110: A client without the `shards` scope cannot read while the servers cannot reach each other

**Found by** a comparison of the manual's pages (a model). Fixed.

**Symptom.** The client reaches all 14 members, but no member reaches 9 others. The read fails as unavailable. With a `shards` token, or without a key, it succeeds.

**Cause.** No member can sync, so only the client can ask 10 journals. It does that as part of a reconstruction, whose raw ranges expose other photos and therefore need the `shards` scope.

**Why it stayed open.** A server would have to hand out the photo before anyone has ruled out its delete, and trust the client to check. That gives any holder of an old ID a deleted photo.

**Fix.** Such a client names 10 members, and asks each for a *share*: its range times its coefficient of the decode, XORed with two key streams. Its neighbors in a ring apply the same streams, so they cancel only in the sum of all 10.
Each member looks the ID up itself and checks its journal. The streams derive from a cluster key, the ID, the location, the set of shards and the member's epoch.

So the client gets the photo or nothing, and only from 10 members of one epoch without a tombstone. That is the barrier of any decode in a client, here enforced by the servers. After a delete, at most 4 shares exist.

**Rejected: signed statements of the members, which the client relays to the owner.** They need a nonce against replay and a new kind of barrier, and do not help if the owner is down too.

**Cost.** The client receives 10 times the photo, and cannot replace a single slow source. The volume must be sealed, and its servers upgraded.
A client without a token needs servers that sign with one key, which they do outside a rotation. A client with the `shards` scope still reads ranges.

**Tests.** `operations.TestReadTokenReadsWhileServersCannotReachEachOther`, `photoservice.TestOnlyAllTenSharesRevealAPhoto` and `TestSharesNeedTenWitnessesOfOneEpoch`.
