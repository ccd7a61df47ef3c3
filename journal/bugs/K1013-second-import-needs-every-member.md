# K1013: one down server blocked the second import, and `list` then omitted its photos

**Found by** an independent tester of the two sites (a model).

**Symptom.** A mirror sealed during a partition, with a replica down. It then lacked up to 55 of 200 photos while that server stayed down. After `acknowledge`, `list` exited with 0 without them, although reads returned them.

**Cause.** A new generation of a sealed volume needed 14 targets. The listing let an acknowledgement count before it asked the peer.

**Fix.** An import that extends a generation needs only as many shards as that has on live members. At an attached site, an incomplete page is merged with the peer's before an acknowledgement counts, also at the origin.
A client that falls back to the peer's listing accepts no loss that was acknowledged there.

**Cost.** The shard of the down member becomes obsolete, and is rebuilt when it returns. The listing of an acknowledged volume needs the other site.

**Tests.** `lifecycle.TestMirrorImportsAgainWhileAMemberIsDown`, `sites.TestAcknowledgementHidesNoPhotoOfThePeerSite`, `listing.TestIncompletePagesMergeUpToTheEarlierEnd`.
