# K100: uploads that followed a forced retirement were erased, and then unreadable

**Found by** an independent tester of the operator's tools (a model). 20 of 24 servers were down, and their volumes were discarded. They returned while the master and the other 4 were down,
and acknowledged 32 uploads. When the rest returned, those were erased, and `status` said HEALTHY.

**Cause.** The retirement reached 4 or fewer members, so 10 kept a quorum under the old epoch. The returning servers cannot tell this from an outage of the masters, in which uploads must succeed.
The discard's record covered every file of every server, and the fenced placement then ended the volume. A partition that leaves the 10 with the clients has the same result.

**Fix.** A forced retirement commits no fence unless a live replica or 5 live members would persist it. It is otherwise deferred:
only the masters' record hides the volume, and the return of its servers cancels that. The placement never changes, so the lease protocol needs no new argument.
The discard of a fenced, unsealed volume covers only the servers that have persisted the fence. Others keep their logs, and `bellstore salvage` saves those.

| Option | Outcome |
| --- | --- |
| An epoch that returns a retired volume to service | Rejected without building. A salvage of a retired volume commits nothing, so no leader can prove that none has given its photos new IDs. The epoch would also lack its fence and its lease quorum |
| Uploads need a lease from a master | Rejected without building. Every outage of the masters would stop uploads |

The leader counts a member as live for 3 to 15 s after its failure, so `salvage` and the forced retirement first call every live server, and commit nothing unless all answer.

That left a gap: if the fifth member failed between that call and its write of the fence, the committed fence reached only 4, and later uploads of the other 10 got 503.
So the leader now first stores a seal mark, and commits the fence only once a replica or 5 members have confirmed it.
A mark only stops uploads, so it need not be revocable. On real processes, 14 of 14 such uploads were unreadable before, and none of 40 after.
Members that have no contact with any other node remain as [K192](K192-uploads-before-the-freeze-on-drained-servers.md).

**Cost.** A deferred volume keeps its journals on up to 4 servers, and delays their `/readyz` by up to 5 s at each start. Its reads fail after 2 s and not at once, and `list` needs a leader to skip it.
The discarded photos return with its servers. The volume record, the heartbeat reply and the salvage record each have one more optional key.
A volume whose command fails after the mark is sealed early. Replicas of 9004693 ignore the mark.

**Tests** that fail without the fix: `operations.TestForcedRetirementWithoutAFenceEndsWhenTheMembersReturn`, and of `wholecluster.TestScenarios`:
`upload-after-a-forced-retirement`, `forced-retirement-in-a-partition`, `forced-retirement-with-lost-fence` and `forced-retirement-with-lost-member`.

[Upload permits](../upload-permits.md) have since replaced deferred retirements and seal marks.
