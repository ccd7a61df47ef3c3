# Masters with old or empty disks

## Problem

Raft assumes that a node never forgets. A master restored from a backup, or wiped, breaks that in two ways:

1. It can vote for a candidate that lacks a committed command.
2. A master that applied the lost command keeps it in its state machine, because Raft never undoes an entry.

## Options

| Option | Outcome |
| --- | --- |
| Treat every election as a recovery | Safe and one code path. Rejected without building: a new incarnation resets every map cursor, so each failover would send the whole map to every server |
| Decide that a master has caught up by watching its AppendEntries | Rejected: the followers of a leader that dies in the middle of its recovery would count as caught up, and the next leader would skip the recovery |
| Gate votes in the Raft transport, and ask the leader for its state | Built |

## Design

- A master neither votes nor campaigns until it has applied the index that a caught-up leader reported.
- If no leader answers for 3 s, or every master has just started, it raises its term to the Unix time of its
  start in seconds, and votes anyway.
- Each vote says whether the voter had caught up. If one had not, or the candidate itself had not, the term
  is a recovery. Asking the voter in a second call failed when a leader voted for its successor and exited:
  8 of 60 test runs had a needless recovery.
- A recovering leader restores its own snapshot at log index `term << 32`. The gap makes every follower
  install that snapshot, which solves the second problem.
- The leader counts as caught up only once its first command, the new incarnation, is committed.

`TestLostCommandCausesARecoveryAndAllStateMachinesAgree` loses a committed command in exactly this way.

## Wrong guess: terms need no clock

Terms first counted from 1, and a repeated term seemed rare and harmless. It is the normal result of starting two
masters on empty directories: they elect a leader for term 2 again. When the third master returned with its old
log, it installed the leader's snapshot every 7 ms and never applied a command, in 3 runs of 3.
`TestMasterThatOutlivedTwoEmptyOnesAdoptsTheirState` holds the fix.

## Wrong guess: gating votes is enough

A follower that has forgotten a term also accepts the appends of the leader before it. A stalled and partitioned leader thus resumed through one
wiped follower, with no election and so no recovery, and reused the epoch numbers of its successor's commits. In the simulation, two placements with one
epoch gave a false "not found" with no server disk lost, and a returned delete with 4 old ones. A review found this by reading; no fault run had reached it.

A master that has not caught up now refuses appends below a minimum term. It takes that from caught-up masters that intersect every majority, or
from a vote that it grants, which makes that term a recovery. `TestDeposedLeaderCannotCommitThroughAnEmptyMaster` failed 5 of 6 runs before.
The simulation replaces Raft, so it cannot hold this rule, and those two scenarios were not kept.

The first version learned that term once. If the recovery's leader then lost its disk and the others elected a lower term, its voter refused them until the
next election. It now asks again while the leader is below its minimum.

The cost: if one of 3 masters is down and another restarts, the leader always steps down and a recovery follows.

## Wrong guess: a later leader always has higher indexes

Raft takes every snapshot as committed, and the restore of a recovery is not. Two sequences left a master stuck until the end of a 60 s test:

| Sequence | Cause |
| --- | --- |
| The leader of a recovery stops after its local restore. The other two have caught up, and elect a leader without a recovery | Its applied index is above the leader's whole log, so it applies nothing. That index also passes the test for a catch-up |
| A master with a snapshot is down while the others recover in a lower term, which an empty voter allows | The snapshot store keeps the highest term, and removes the leader's snapshot as soon as it has arrived |

| Option | Outcome |
| --- | --- |
| The leader repeats the restore when it sees such a follower | Rejected without building: the restore needs a committed barrier, for which that follower may be the only other vote |
| Choose the index from the clock | Rejected without building: the store still orders snapshots by term |
| The follower compares its snapshot with each new leader's index, erases its files and restarts in the same process | Built. An empty disk is a case that the design already handles |

## A needless erase and an early catch-up

A review suspected two faults in that comparison. A scripted leader reproduced both (`conflict_test.go`).

| Fault | Fix |
| --- | --- |
| Between its election and its restore, a recovering leader still reports the index of the previous recovery. A follower erased a log that was about to be replaced, and the group lost a voter | The follower waits while the leader has not caught up |
| The comparison is skipped when its call fails, but the catch-up went on, and a snapshot above the leader's log passes its test | A master is caught up only in a term in which the comparison has passed |

Wrong guess: that the follower can wait without limit. The leader commits a barrier before its restore, and this follower may be its only other vote.
So the follower still erases its log if the recovery takes longer than an election may.

## VerifyLeader

The library counts every reply that arrives after the call, also one to an earlier request. With replies delayed by less than the stream timeout,
it succeeded after another leader had committed. Tagging the heartbeats in the transport would fix that without a write, but depends on the library's internals.
A barrier entry cannot be acknowledged before it exists. It costs one commit for each batch of drop orders, which is its only use.

## A master that returns with a higher term

A master that starts in a partition raises its term to the clock, far above that of a leader whose last recovery is old. The library's leader steps down for that term but does not
adopt it, and the returning master refuses votes while it sees leaders, so it deposed one after another. A master without a leader now takes the highest term of the others.

| 12 runs each | Time without a leader | Runs with a recovery |
| --- | --- | --- |
| Before | 4.0 to 5.8 s | 6 |
| After | 0.7 to 1.2 s | 0 |

## Half-read snapshots

The gate refused a snapshot without reading its body, and the transport decoded the body as the next request. That could not run a command, but only
by accident: the format version, 1, is the type of a vote request, and no CBOR map header is a MessagePack map. The gate now reads the body first.

Raft reads an accepted snapshot in its main loop, with no deadline. A leader that stalled in the transfer thus kept its follower out of the election,
and one paused master of 3 left no leader. An incoming stream now closes if a request stalls for 3 s. Buffering the snapshot in the gate was
rejected, because a delayed one could then be installed after its successors.

## Another cluster with the same key

| Sequence | Result | Fix |
| --- | --- | --- |
| Its master takes the address of a replaced one, which the servers keep | They merged its map, and acknowledged uploads went to its servers | The map stream carries the cluster ID |
| The same | Its refusal counted as a leader's reply, so 0 of 16 servers were live for the next 2 minutes | Any error makes the next call start at another address |
| A master with its log lists this cluster's master in `--peers` | It joined, was elected, and replaced the state | A master exits if its configuration has no address in common with the leader's |
| Its server calls empty masters between their choice of the cluster ID and the first inventory | One server overturned the vote | A cluster ID stays if a server with volumes voted for it |

The third rule first applied to masters that the leader had added too. After all three masters were replaced between two snapshots, the last one got the original
configuration with the snapshot, and exited in 12 of 12 runs (`TestMastersAreAllReplacedBetweenTwoSnapshots`).

That left a master of another cluster on an address that is still in the configuration. Streams now carry the cluster ID, with three refinements:

| Wrong guess | Why | Rule |
| --- | --- | --- |
| The state machine knows the ID | After a start it holds only the snapshot, and the first snapshot precedes the choice of the ID | A start replays the stored log on a scratch state |
| Any mismatch is refused | A leader without volumes replaces its ID, and a follower that missed this could never return | A follower without volumes may learn another ID |
| A caller without an ID is harmless | An empty master that leads a group of its own would replace the state by an empty one | A master with volumes refuses it. Empty masters get the ID from the servers first |

## A volume ID that is chosen twice

A rebuilt leader cannot know a volume whose members are all down. With the ID of a new volume forced to equal such a one, on 28 servers, its 14 shards
were dropped as another generation when the members returned, and its photos read as not found. The chance is the number of unreported volumes
times the number of new ones, over 2³². By calculation, that is 3 in 100,000 if 20 of 300 servers report and 10 volumes are created.

| Option | Outcome |
| --- | --- |
| Derive the ID from the clock | Rejected: a burst of creations runs ahead of the clock, and a wrong clock then makes a collision likely |
| Detect the collision when the members return | Rejected: one of the two volumes is lost anyway |
| Wait until fewer than 10 servers are unreported, which is exact | Rejected: one lost rack would stop the uploads |
| Wait until fewer than half are unreported | Built. With random placement, fewer than 2 of 30,000 volumes are then unreported, which gives under 1 in 2 billion for each new volume |

## Two servers with one ID

A copy of a server's disk ran beside the original. Each delete reached one of them and was acknowledged at once, and the other returned the photo
under its lease, in 15 of 16 deletes. The masters cannot prevent that, because neither step involves them. A server that starts on a new address now first calls
its previous one, and exits if its own ID answers. That misses a copy with the same address, and one that starts while the original is down.

## Limit

A term can still repeat if the masters that forgot it also have clocks that are behind the previous recovery. The
returning master then needs an empty directory. The servers are the backstop for the data: a leader that
sees an incarnation or an epoch that its log lacks starts a higher incarnation and fences the volume.
[The simulation](simulation.md#finding-an-encode-under-an-adopted-epoch) showed that it must do so before an encode, not only before its commit.
