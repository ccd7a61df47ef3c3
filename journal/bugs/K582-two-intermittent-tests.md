# K582: two tests failed intermittently on correct behavior

## `scheduler.TestNewRackLabelsAreFollowedOnNearlyFullDisks`

It found 5 slots in one rack under a healthy verdict, in 5 of 700 runs. The first guess was a placement that finds no space. But the verdict had come in time, and both logged placements had a move target.
Once that target serves, its slot survives the loss of the source's rack, so the verdict was right. The test counted only the members, and sampled between the target's lease and the last epoch of the move.

It now counts what the loss of each rack would cost at the first healthy verdict. A target counts only with its lease and shard. It then requires at most 4 members per rack within one heartbeat interval.
That passed 1,500 runs, and no other test of the package failed in 300.

## `consensus.TestDelayedCommandCannotCommitInALaterTerm`

It failed once on saturated cores, and its message was lost. 300 runs beside busy loops passed. With the process paused at random for up to 0.9 s, 9 of 840 runs failed:
4 in the transfer of the leadership, and 5 because a command of the set-up met a change of the leader. None failed the safety assertion.

That assertion cannot fail while the gate works. `isLeadRunning` is set before the leader's barrier and cleared after `lead` has returned, and `Apply` returns only with Raft's verdict.
A later term needs vote requests that start after that barrier, and the gate refuses them. The checks of the cluster ID and the master set only add refusals.

The set-up now retries its commands, and delays whichever master first ends a term. It passed 960 runs under the same pauses, and fails its safety assertion in 10 of 10 runs without the gate.
