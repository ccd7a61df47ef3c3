# The simulation and the mutation tests

## Problem

The protocols break on orderings that a test of real processes meets too rarely and cannot repeat. The starting
design had a model of leases only, written apart from the code. Uploads, sealing, frozen clocks, master recovery
and the departures in [deletes.md](deletes.md) had no model check.

```sh
go test ./internal/simulation                                              # 400 seeds and the directed scenarios
go test ./internal/simulation -run Swarm -seed-count 100000 -timeout 0
go test ./internal/simulation -run Swarm -first-seed 7 -seed-count 1 -event-log FILE   # FILE is written if it fails
go test ./test/mutation
```

## What runs

| Option | Verdict |
| --- | --- |
| A second model | Checks the design, and not the code |
| Whole servers under `testing/synctest` | Not built: the goroutine order is not seeded, so a failure would not replay |
| The decision code, with the runtime around it replaced | Chosen |

Real: `lease`, `lifecycle`, `registry`, `replication`, `tombstone.Contents` and `reconstruct.SelectRanges`. Replica
recovery, the completeness of a union, the checks of fences and drop orders, the choice of an incarnation and the
selection of ranges were moved out of the runtime for this. Recovery is a sequence whose order is the rule, so it
stayed sequential code behind an interface, and the simulation runs it as a coroutine.

Replaced, and so not checked here: Raft (a log that only the newest leader can extend), file formats and torn writes,
locking, the client's routing, the steps of an upload and of a job, and the 2-second bound. Photos are bits in a set.
One volume changes on 20 servers; a second, idle one shares their polls.

## Checks

| Check | Fails if |
| --- | --- |
| Returned delete | A server lacks an acknowledged tombstone and has a lease or allows a read; or the ranges that servers would have returned at any time since the delete can be decoded together |
| False not found | A caught-up log, or a complete index of a committed generation, lacks a live photo |
| Lost upload | The disk losses that the budget still allows could destroy a live photo |
| No recovery | 5 minutes after the faults, a shard or a lease is missing, or a leftover file or operation remains |

The budget is 4 disks, 2 of them replicas. It is renewed after a lease duration at full redundancy, which is later
than the design requires. A run has frozen clocks or one wrong wall clock, never both. Other faults have no limit.

## Finding: an old log could remove all redundancy

A sealed volume has dropped its logs. A former replica returns on an old disk, whose log holds one needle that was
never acknowledged. The planner encoded the volume again, and accepted 10 shards as it does for a seal. It then
dropped the complete generation. Members that were only down came back with no usable shard, and one more lost disk
before the repair would have lost the volume. An encode may now be degraded only while the placement lists replicas.

No random seed reached this. It was predicted while the third check was being defined, and the scenario
`old-log-with-members-down` confirmed it.

## Finding: a repair that never used the logs

A volume was sealed on 12 members, and 3 shards were then corrupt or lost. Corrupt files counted toward the 10 sources of
a rebuild, so the planner repeated a rebuild that could not succeed, although the logs held every photo. Random faults
reached this in about 1 seed of 30,000. With fewer than 10 intact shards, the logs now come first.

## Random faults are not enough

Wrong guess: that random faults would find most removed rules. Each seed enables a subset of the faults, and fires
some just after a commit, a confirmation or a listing. With 200 seeds each, that found 19 of the first 66 mutations.
Two quorums share 6 slots and gossip repairs a gap in milliseconds, so most rules matter only when 6 to 10 servers are
stale in the same way. The 25 directed scenarios build those states.

The table now removes 53 rules, and the simulation fails for each. It takes about 30 s on 14 cores, and 4 minutes of CPU time.
Six entries remove two or three checks together, because each is backed by the others.
The rules of catch-up, damaged journals, cursors and the verification before a drop are found by scenarios with more than 4 lost
disks. Within the budget, any 10 slots hold the tombstone and any 10 shards decode, so those rules are slack.

## Rules that the others make redundant

Each was removed alone, with no violation in the directed scenarios and 1,000 seeds. They stay as slack.

| Rule | What covers it |
| --- | --- |
| An encode waits for the freeze, or a lease duration | A listing freezes its log, an upload needs all three logs, and the encoder syncs with a quorum |
| A replica's recovery starts after the journal's catch-up, and merges freeze marks | It ends with a sync |
| A member confirms a delete only after its catch-up | A quorum for an outdated epoch needs more than 4 old disks |
| The digest covers the epoch | A former member has no share in its peers' digests, and a grant between members carries the tombstones under any epoch |
| A shared grant does not cover a later epoch | A joining member must merge 10 slots before it uses any grant |
| A cursor is for one epoch | Only a peer that left and rejoined has a reordered journal, and quorums share more than one slot |
| A generation is committed only with enough reported shards | The job succeeds only if every target has synced its shard, so a missing one is a counted loss |
| A move copies before it changes the slot | The source's shard is dropped only after the member has verified its own |
| A move waits for a lease on the target | The next epoch needs 10 leases |
| A server refuses a drop order of an older epoch | The order names install IDs, and a log or journal that the placement needs is never dropped |
| A fenced server refuses older orders | Its heartbeats carry the fence, so the older leader starts an incarnation before it sees another lease quorum |

## Planted bugs in the real programs

`bellbench run` passes each workload with the unmodified program, and names the broken promise with the bug.

| Bug | Workload | Report |
| --- | --- | --- |
| No lease check | 4 members return on old disks while the others are down | Returned deletes |
| No content check | Corrupt shards, read over HTTP | Wrong bytes |
| Logs dropped at 10 shards | 3 wiped servers | Lost uploads |

Wrong guess: that the second would show through the Go client. That client verifies each photo itself, and hid the bug.

## Cost and results

A seed is about 50,000 events and 17 simulated seconds. The first version took 70 to 100 ms of CPU time per seed. Keeping
far timeouts out of the heap, polling with callbacks instead of coroutines, and collecting garbage less often together brought
that to about 45 ms on a loaded 32-core AMD EPYC virtual machine.

The first run of 100,000 seeds found the repair bug above. The second failed on seed 98,137, through an error in the
simulation: it renewed the loss budget while a prepared move target held a corrupt shard, and so demanded tolerance of
a fifth loss. With that corrected, seeds 0 to 99,999 passed at commit 1f717cc: 5.0 billion events in 75 minutes of CPU time.
