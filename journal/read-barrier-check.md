# An independent check of the read barrier

A tester (a model) that had written none of [the barrier](read-barrier.md) asked whether a read after an acknowledged delete can return the photo, and whether an acknowledged upload can be lost or get 404.
It found [K720](bugs/K720-catch-up-hides-a-missed-boot.md) and [K721](bugs/K721-successive-duplicates.md), both by reading. Real processes showed no violation.

## Histories

3 masters, 19 or 20 servers and a gateway ran in network namespaces, on 4 saturated cores, so the runs say nothing about latency. An *aimed* round cuts members of one volume from the others, deletes its photos
on the larger side, and reads each at once on the cut members: with the Go client, a server's HTTP port and the gateway, by GET, HEAD, Range and If-None-Match. At times the clients reach only the cut side.

| Run | Rounds | Acknowledged uploads | Reads after a delete | Returned |
| --- | --- | --- | --- | --- |
| 4 to 7 cut, with seals, compactions and moves; old disks, duplicates, cached decodes, swapped addresses; only UDP crossing, or up to 2 s late and tripled. TLS | 28 | 10,983 | 16,724 | 0 |
| A move stopped with two holders, with and without a duplicate; UDP blocked or one-way. No TLS | 6 | 2,598 | 5,384 | 0 |
| A build that archives all but 4 to 7 tombstones of a journal, also with failing disks | 14 | 5,183 | 14,248 | 0 |
| Half of the servers on f728bdf, then all upgraded; new and old clients | 21 | 6,871 | 9,033 | 0 |
| 1 to 3 replicas, or a replica's duplicate, keep only UDP to the other members while the volume is sealed | 15 | 17,209 | 1,905 | 0 |
| Random faults, from power losses to wiped masters | 17 | 3,117 | 12,042 | 0 |
| Aimed and random rounds again on 4661aac5, with the fix of K720 | 34 | 7,746 | 21,976 | 0 |

No upload got 404. Two runs ended early on a fault of the harness, so their 7,918 uploads had no final read; all others were read back. The same check fails for smaller quorums:

| Read quorum | Round | Returned |
| --- | --- | --- |
| 1 | 4 cut | 1,650 of 2,763 |
| 5 | 4 cut and a duplicate | 662 of 2,173 |
| 6 | 4 cut, a move's source and a duplicate | 1,037 of 1,996 |

**Wrong guess:** that cutting 5 members would give 5 stale slots by itself. No delete was acknowledged in those rounds. The masters had to be paused when the target of a move created its journal.
Rounds that cut all 3 replicas of an unsealed volume acknowledged no delete either, because no member can look the photo up.

**Not tried:** a restored or paused virtual machine, reused server IDs beyond one duplicate, and more than 20 servers.

## The tests that had changed with the barrier

Of 22 further planted bugs, 7 passed all tests of their packages, and 3 seeds of the simulation where it has that code. Each now fails a test.

| Planted bug | Test |
| --- | --- |
| A reply to a poll of an earlier epoch counts, or one to a poll that was never sent | `TestReplyToAPollOfAnotherProcessOrEpochIsNoGrant` |
| A superseded boot gives its digest | `TestDigestPollGrantsOnlyIfThePeerHasNoOtherTombstone` |
| The digests from before a lost archive still match | `TestDigestFromBeforeALossIsNoGrant` |
| A loss between a delete's rounds keeps the first confirmation | `TestRestartOrLossBetweenRoundsInvalidatesTheFirstConfirmation` |
| A range reports the epoch from before its journal check | `TestRangeHasAnEpochOnlyIfThatSpansTheJournalCheck` |
| The upload mark is judged by the epoch at which its delete began | `TestUploadMarkThatMeetsAFreezeAcknowledgesNoUpload`, with two mutations in `test/mutation` |

Two rewritten tests had lost an assertion, and have it again: the retry of a delete must outlast the delete, and `upload-with-cut-racks` checks the health.
The three mutations that now break only an invariant still fail in the default configuration. A single stale slot can no longer break a promise, so a stricter form would need 6 more.
