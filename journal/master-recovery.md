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
- If no leader answers for 3 s, or every master has just started, it votes anyway.
- A candidate asks each voter whether it had caught up before Raft counts the vote. If one had not, or the
  candidate itself had not, the term is a recovery.
- A recovering leader restores its own snapshot at log index `term << 32`. The gap makes every follower
  install that snapshot, which solves the second problem. Indexes from the wall clock would also work, but
  terms need no clock.
- The leader counts as caught up only once its first command, the new incarnation, is committed.

`TestLostCommandCausesARecoveryAndAllStateMachinesAgree` loses a committed command in exactly this way.

## Limit

Two masters that both forget their terms can elect a leader for a term that a third has already seen. That
master's state machine may then differ until the next recovery. The servers are the backstop: a leader that
sees an incarnation or an epoch that its log lacks starts a higher incarnation and fences the volume.
