# Rules of deletes and the read barrier

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## What a caller sees

| Situation | Delete |
| --- | --- |
| At least 10 members work, also during a move or a seal | Takes a journal sync and three round trips, after the coordinator's index lookup |
| 1 to 4 members cannot reach the others | Asks a second coordinator once the first is late, after at most 450 ms. A batch of over 512 photos waits up to 5 s for each |
| Fewer than 10 slots confirm | Fails as `unavailable` within 5 s |

A delete that failed or timed out may still take effect. Repeat it until it succeeds: a retry on the same
server joins the delete in progress, and gets 5 s of its own. One server coordinates about 65,000 deletes at a time at most.
Concurrent deletes take up to 175 ms longer, because they are batched. Deletes in many volumes at once wait for their turn.

## Read barrier

A *grant* is the reply of a member that has caught up, once the poller has persisted all of its tombstones. A *sync* waits for grants to polls
that were sent after a request arrived. Sequence numbers order the two, so a stopped clock does no harm. The two holders of a moving slot count once.

| Sync | Slots, with the server's own | Precedes |
| --- | --- | --- |
| Read barrier | 7 | The bytes of a photo, `HEAD`, 304 and cache hits |
| Full sync | 10 | A page of a listing, "not found" from a log or for a delete, a job, and `check-stop`. The leader waits for one under each epoch |

Four slots can miss a delete, a fifth can have confirmed it through its other holder, and a sixth can have a duplicate process. The seventh has the tombstone.
An upload needs no sync for its safety. Its primary only checks that 10 slots have replied within a second.

1. The server asks 7 peers for their digests of its ID, epoch and tombstones. One of them is a spare. It prefers fast peers, and those that other reads need.
   A digest that its own journal has, or has lately had, is a grant. The reads that arrive during one round of these *digest polls* share the next.
2. If the replies are late by the measured round trips, it polls the other peers, and repeats that at doubling intervals. Later reads avoid a silent peer.
3. A peer that has another digest, or stays silent, gets a journal poll.

A reply under an older epoch also counts, if its poll was sent under the current one. Reads thus continue while slow disks persist new epochs.

A sync fails with `no_lease` after 750 ms, as soon as the journal polls of too many slots have failed, after 200 ms if those were already failing, or early if the member's
own journal writes for that volume have stalled. The reader then tries other members, and reconstruction.

## Journal polls

A server has one journal poll in flight to each peer at most, for all the volumes that they share.

1. The poll carries the sum of their digests. If the peer's is equal, its reply is a grant for all of them.
2. Otherwise the peer answers a *query* for each volume that has a waiting read or a new epoch: with the tombstones that the sender may lack, in pages, and with its placement
   if that is newer. A query holds the digests of prefixes of the sender's log, and the peer sends what follows the longest match.
3. After an idle poll with a mismatch, the sender queries the other shared volumes in turn, about 1,000 per second at most.

| A server polls | When |
| --- | --- |
| At once | On start, on joining a volume, for a waiting read, and when a peer returns or catches up |
| Up to 100 times per second in all | For a new epoch that 4 digest polls have not confirmed, and for tombstones that a peer's query has revealed |
| Every second | Until an epoch has its full sync, and its members have caught up |
| After 1 to 30 s | A peer whose polls fail. After 200 ms if a read may need it |
| Every 30 s | Otherwise |

Each side of a poll waits only briefly for its journal writes. A slower write continues in the background, and delays only the
grant of its own volume. Volumes with a waiting read are queried first, also by the peers that have yet to catch up on them.
A placement that a peer's read waits for, or that creates a volume, is written at once. Others wait in a queue.

## Delete

The coordinator checks that 10 slots answer its polls, looks the photo up, and sends the tombstone and the placement to every
member, in rounds. It needs no working disk itself: if its disk refuses an index lookup, or has not finished one after 600 ms, it asks the other members.

1. In the first round, at least 10 slots sync the tombstone under one epoch.
2. In the second, 10 of those confirm it under the same epoch and boot IDs. A round that falls short is
   repeated, and a newer epoch restarts the delete. A member that has confirmed, or has yet to reply,
   gets one request for several repeats.
3. The delete is acknowledged. The calls to slower members continue.

After a failure the caller tries other coordinators for 3 to 4 s, and at least 5 of them. It stops at once if the rounds
have timed out and 5 members refuse them or are down, because the fault is then the volume's.
Repeated rounds name the members that have not replied to the coordinator. One is down only if 5 members cannot reach it.
After a call has timed out, a member whose write still stalls refuses the next one in time. One that answers only polls proves nothing, because the coordinator's link may be slow or lossy.

## Deletes of absent photos

A delete that finds no photo stores a tombstone before it answers 404, because a log that returns later could hold that photo. It thus costs as much as any other delete, and a repeat gets 404 again.
The tombstone matches only the whole ID, and counts as no garbage. A volume holds about a million of them at most. Further deletes of absent photos then fail as `out_of_space`, and all others still succeed.

## Tombstones of failed deletes

A failed delete may leave its tombstone on a single member. That member reads the photo as not found, and the others return it until
the polls have spread the tombstone. If the member is lost first, the photo stays.

A seal or a compaction omits deleted photos for good. So the encoder first sends all its tombstones through the two rounds of a delete, and its job
fails unless 10 slots confirm them. A photo that is absent from a complete index is thus deleted on a quorum, or was never acknowledged.

## Batches

A single delete is a batch of one. Concurrent deletes merge at three points.

1. **Per volume, in the caller.** The Go client, or the server that routes an HTTP request, collects a volume's deletes while its
   previous call runs, for a short time. All callers prefer the same coordinator for a volume. A process sends at most 20,000 deletes/s.
2. **Per volume, in the coordinator.** A batch has one set of rounds, and one journal append on each member.
   Its tombstones are fixed before its first round: a later delete joins the next batch, and only a retry joins a started one.
3. **Per peer.** The batches of all volumes start together, and their rounds share one call to each member. After a call has timed out,
   each of its batches gets its own, so a hung disk fails no delete of another volume.

The next batches start once the previous ones have their quorums, and later the more deletes those had. A batch costs every member
a journal append, so a coordinator runs the rounds of at most 32 at a time, and of as few as 4 while they take over 150 ms. The others
wait in order, and collect the further deletes of their volumes. The load on the members is thus bounded, whatever the callers send.
A batch that has found no quorum for a second delays no other. Nor does one whose quorum needs servers that have confirmed
nothing for a second: if that lasts, it fails within 5 s of its arrival, even if it has not started. A server with another working directory counts only for the volumes of its stalled one,
which it lists after about 3.5 s. The first upload to a volume does not wait for deletes.

## Catch-up

After a start or a join, a member merges the journals of 10 slots, its own included, of which at least 6 must
be undamaged. Until then it gives no grant, confirms no delete and answers no read of that volume. Others can
read its journal, so all 14 members can restart together. Unless all 14 are merged, a rolled-back journal counts as damaged, and its
server needs 6 peers that have caught up, except in a volume that was created since. A volume that cannot catch up delays `/readyz` by at most 5 s.

A member of a new volume does not wait for its disk to create the empty journal: it catches up and gives grants from memory, unless it is a replica.
It confirms no delete, answers no read and reports nothing until the journal exists.

A journal is damaged if records are unreadable, or if its file or its directory is missing. It stays so
across restarts, until it has caught up and been rewritten, or the original has returned. A failed rewrite is repeated.

The member then *claims* its slot: 9 peers store its boot's version. Each confirmation of a delete lists the versions that its sender knows, so an earlier process of that server no longer counts.
Until the claim, the slot counts only toward syncs of 10.

## Archived tombstones

A server keeps about 16 million tombstones in memory. Beyond that, the journals that were written or loaded least recently keep only their digests,
their latest 256 to 511 tombstones, and a bit for each deleted key. Polls between current members, new deletes, and reads of live photos need no more.

A read or a repeated delete of an archived key, a listing, a job, and a peer that lags far behind load the journal from its disk. They fail with `no_lease` after 500 ms, and the reader tries other members.
If a load or a scrub finds the records damaged, or their directory has failed, the journal becomes damaged and catches up. Until then the member answers no read of the lost keys.

## Assumptions and limits

- Guarantees limits old disks, duplicate processes and restored virtual machines. Detected damage must leave 6 journals
  intact; with fewer, the volume answers no read, and `status` lists it as unreadable.
- With 7 to 9 members, a volume serves the photos whose copies are on them, and takes no delete. It counts as unreadable, because no member can catch up after a restart.
- A member that cannot persist a new tombstone or placement answers no read of that volume until it can.
- Tombstones are never removed. Each costs 23 bytes on disk on every member, and about as much memory until it is archived.
