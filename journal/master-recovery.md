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

## Limit

A term can still repeat if the masters that forgot it also have clocks that are behind the previous recovery. The
returning master then needs an empty directory. The servers are the backstop for the data: a leader that
sees an incarnation or an epoch that its log lacks starts a higher incarnation and fences the volume.
[The simulation](simulation.md#finding-an-encode-under-an-adopted-epoch) showed that it must do so before an encode, not only before its commit.
