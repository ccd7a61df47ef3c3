# K1085: one expired site token stopped the mirrors of its server

**Found by** an independent tester of the two sites (a model).

**Symptom.** A sixth of the uploads never arrived, and the status named a server of the other site.

**Cause.** The follower was the first replica that answered local probes, whether or not it reached the peer.

**Fix.** Each replica asks the earlier ones for their progress every second. It follows too once none has had a working follower for 3 s. The status names the stalled server, and is DEGRADED if another succeeds.

**Cost.** One call per second to each earlier replica. After a partition, all three follow for about a second. `both-sites` uploads to such a volume still time out, and go to another.

**Tests.** `sites.TestAnotherReplicaFollowsIfTheFirstCannotCallThePeerSite`.
