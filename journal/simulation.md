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
| Whole servers under `testing/synctest` | Rejected at first, because the goroutine order is not seeded. [Added later](whole-cluster-simulation.md) |
| The decision code, with the runtime around it replaced | Chosen |

Real: `lease`, `lifecycle`, `registry`, `replication`, `tombstone.Contents`, `salvage.Survivors` and `reconstruct.SelectRanges`. Replica
recovery, the completeness of a union, the checks of fences and drop orders, the choice of an incarnation, the salvage epoch and the
selection of ranges were moved out of the runtime for this. Recovery is a sequence whose order is the rule, so it
stayed sequential code behind an interface, and the simulation runs it as a coroutine.

Replaced, and so not checked here: Raft (a log that only the newest leader can extend), file formats and torn writes,
locking, the client's routing, the placement policy, the steps of an upload and of a job, the export of a salvage and the wait
before it, and the 2-second bound. The rules inside those, such as the fsync on three logs, have no mutation. Photos are bits in a set.
One volume changes on 20 servers; a second, idle one shares their polls.

## Checks

| Check | Fails if |
| --- | --- |
| Returned delete | A server lacks an acknowledged tombstone and allows a read; or the ranges that servers would have returned at any time since the delete form a read quorum; or a salvage lacks the tombstone |
| False not found | A caught-up log, or a complete index of a committed generation, lacks a live photo |
| Lost upload | The disk losses that the budget still allows could destroy a live photo |
| No recovery | 5 minutes after the faults, a shard or a lease is missing, or a leftover file or operation remains; or a request or a repair that a scenario leaves possible does not finish |
| Broken invariant | See [below](#rules-that-only-an-invariant-shows) |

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

## Finding: three lost logs could give a complete, empty index

The upload mark tells three empty replacement logs from those of a new volume. It is in the journal, so a replaced disk
loses it too, until the catch-up. A replica's recovery waited for that, but an encoder's listing did not. A seal in that
interval made the lost photos "not found" and the volume healthy. A listing now says whether its journal has caught up.
The search for a scenario that needs the recovery's wait led to this; `three-empty-replicas` confirmed it.

## Finding: an encode under an adopted epoch

Wrong guess: that a job only adds files, so a recovered leader needs its fence only for the commit. A fence stops orders, but an
epoch that reaches one unfenced member still spreads through polls. An encode under an epoch of an earlier incarnation broke two promises:

| Scenario | Sequence | Result |
| --- | --- | --- |
| `superseded-freeze` | Masters A commit a freeze. Masters B miss it, and commit a writable epoch. Both are delayed. Masters C adopt the freeze, encode, fence and commit. B's epoch arrives before C's, and the volume takes an upload | False not found |
| `drop-by-older-masters` | Restored masters compact. No server has learned of their incarnation, so the original masters drop the new shards as abandoned. The fence finds no newer epoch, and the commit uses reports from before the drops | Lost upload: the placement names a generation with no shards |

An encode now starts only after 10 slots have reported a lease under an epoch of the leader's own incarnation. Any higher incarnation fences some of those slots.
If it did so before their reports, the heartbeats carried its number, and the leader started over. If it does so later, it adopts that epoch.
So every higher epoch descends from the freeze, and those slots refuse older drop orders. This costs one epoch per volume and recovery, at its first encode.
The argument needs a heartbeat to read the incarnation after its reports. The server did the reverse, which the simulation's atomic heartbeats could not show.

A freeze that no such quorum has confirmed can still be replaced by a writable epoch. Nothing is encoded under it.

The commit no longer compares the incarnation of its job: other masters need an epoch of their own to change or drop anything, so comparing the
epoch covers it. `epoch-during-an-encode` loses an upload without that comparison. No random seed reached any of these three.

## Finding: sibling epochs that moved different slots

Wrong guess: that any two quorums share 5 servers, because each epoch changes one slot. That holds for a parent and its child, and not for two children.
A review of the lease rules produced `sibling-moves`, which returned a deleted photo in 20 of 20 seeds, within the loss budget:

1. Masters add a move target to slot 3. Only that target learns of the epoch.
2. The masters return on old disks, and fence the members. Their first epoch adds a target to slot 4, and is delayed.
3. The first epoch spreads through polls, and a delete is acknowledged under it.
4. The 4 servers that both quorums share return on old disks, and the second epoch arrives.

An incarnation's first epoch now adds no holder, so it differs from any sibling in at most one slot. That costs one epoch per volume and recovery,
at its first move. The bug was in every earlier commit. It needs a rollback of the masters and of 4 members, and no random seed reached it.

## Finding: two holes in the fence

A second review looked for more of that class. It found [a deposed leader that commits](master-recovery.md#wrong-guess-gating-votes-is-enough), and these:

| Scenario | Sequence | Fix |
| --- | --- | --- |
| `drop-on-unfenced-members`, `drop-after-an-unfenced-repair` | A transfer carries no epoch, so 4 members hold new shards and are not fenced. A second group of masters drops those as abandoned, and the volume has no redundancy left | Such shards count neither for the commit nor for the removal of logs |
| `fence-lost-in-two-rollbacks` | Two successive groups of 3 fenced members return on old disks, each within the loss budget. Masters with a wrong clock and a lower incarnation compact, and then a delayed epoch of the higher one arrives: lost uploads | Polls carry the fence, and a member persists it before it catches up |

Only members that are catching up take a peer's fence, so a recovery costs no write on the others. The first version wrote it inside the
poller, where a hung directory cost the server all of its leases. The write is now in the background, and suspends only the catch-up.

## Finding: three listings are not a snapshot

A third review examined the replicated phase. An encoder took the union of all 3 logs as complete. In `rollback-between-listings`, two old logs are
listed and then catch up, and the third is rolled back before it answers. The index was complete without 11 acknowledged photos, in 10 of 10 seeds.
A replica's recovery already guarded against this. The encoder now does the same: it probes every log first, and compares boot IDs.
No seed reached it, because the simulation never renews the loss budget during a seal.

## Findings outside the simulation

Five more reviews read the code that the simulation does not drive. Each finding has a test that failed before its fix.

| Sequence | Result | Fix |
| --- | --- | --- |
| A failed delete leaves a tombstone on 4 members. Its retry reaches a coordinator with no usable index, which asks one of them | A final "not found", and no delete | `Stat` ignores tombstones |
| A suspend stops a server's monotonic clock, and a reader's wall clock is slow | A lease without an acknowledged tombstone | The check also uses the server's own wall time |
| An encode that may skip targets commits on 4, and is run again after a restart and a delete | One generation with two layouts, and the logs dropped | [Each run draws its own generation](encode-runs.md) |
| A power loss cuts a log one byte before the end of a frame header, and the next append supplies that byte | The next start skips synced photos in that log | A start zeroes such a tail |
| A start lacks descriptors or memory while it lists or reads the journals | An undamaged journal is replaced by an empty one | The start fails |
| A process is killed before a sync, and the next start finds the disk full | Grants under records that a power loss then removes | The start syncs the file that it cannot rewrite |
| A goroutine of the scheduler stalls while its master loses the leadership and regains it | Its command commits after another leader's, with a used epoch | A former leader requests no votes until its scheduler has stopped |

The last three tests show the lost record or the stale commit, and do not follow it to a client's answer.

In all, 8 short reviews found 12 safety bugs that over 400,000 random seeds and every fault run had missed. Most need several faults in a particular order.
Only the review of the transport and the upload path found none.

## A second series of reviews

Four more reviews started from the untested suspicions of the first eight, one followed the planner's liveness, and three read the new fixes.
All four suspicions were real. These findings could lose data or give a wrong answer, and each has a test that failed before its fix:

| Sequence | Result | Fix |
| --- | --- | --- |
| A start lacks a descriptor for a log, and two replicas are on old disks | False "not found", and the last copy removed | The start fails |
| The directory sync of a journal's rewrite gets ENOSPC | An acknowledged tombstone is lost in a power loss | The next write is a rewrite again |
| A sync fails while a log opens, then a restart and a power loss | A torn header hides acknowledged photos | A start writes the whole unsynced tail again |
| ENOSPC while two logs of a volume are combined, and two replicas are on old disks | False "not found" | The unmerged log stays readable |
| A disk is unmounted or replaced under a running server | A fence is confirmed on the wrong disk | State files check the identity first |
| A delete has a wrong checksum, on an incomplete volume | The real photo is deleted | Any reachable index refutes the ID |
| A plain `acknowledge` follows a pending `--drop-files` | The files of a later loss are dropped | It is refused |
| A volume is created with the ID of one that is unreported after a rebuild (collision forced) | 14 shards dropped | No volume is created while half of the holders are unreported |
| Another cluster's master takes a replaced master's address | It receives acknowledged uploads | The map stream names its cluster |
| A master with another group's log joins | The state is replaced | It refuses to start, unless its address is still in the configuration |
| A cloned server runs beside its original | 15 of 16 deleted photos are returned | The later boot [supersedes](identity.md) the earlier one |
| Salvage reads only the current generation | A recoverable photo is omitted | It reads every generation |

The reviews also found stalls: of seals and compactions beside full members, of masters after a bad snapshot, and of uploads beside a hung log.
The three reviews of the new fixes found 5 regressions in them, none of which lost data. The rate of findings has not fallen, so more probably remain. Open findings and suspicions:

- Reproduced and [fixed](log-marks.md#a-log-that-is-replaced-under-a-running-server): a scrub did not detect a log that was replaced by an older copy under a running server.
- Reproduced and [fixed](verified-drops.md): a delayed drop of a log named no version of that log (`delayed-log-drop`).
- Reproduced and [fixed](master-recovery.md#a-needless-erase-and-an-early-catch-up): a lagging master erased its log during a recovery, and counted as caught up before an erase.

## Random faults are not enough

Wrong guess: that random faults would find most removed rules. Each seed enables a subset of the faults, and fires
some just after a commit, a confirmation or a listing. With 200 seeds each, that found 19 of the first 66 mutations.
Two quorums share 6 slots and gossip repairs a gap in milliseconds, so most rules matter only when 6 to 10 servers are
stale in the same way. The 71 directed scenarios build those states.

`test/mutation` removes 128 rules, one at a time, and the simulation fails for each. For 110 it must break a promise, with
the invariants switched off: 43 return a delete, 14 give a false "not found", 24 lose an upload and 29 do not recover.
Ten scenarios lose more disks than the budget allows, and say so. Within the budget, any 10 slots hold the tombstone and
any 10 shards decode, so the rules that only those scenarios find are slack.

## Rules that looked redundant

Wrong guess: that a rule whose removal passes 1,000 seeds is covered by the others. Most of those break a promise alone.

| Rule | Scenario | Result without it |
| --- | --- | --- |
| An encode waits for the freeze | The only live replica is full, so another member encodes; the replica then loses its freeze mark | False not found |
| Empty logs count as new only after a journal's catch-up | Three empty disks merge before they have the upload mark (over budget) | False not found |
| A member confirms a delete only after its catch-up | Six former members on old disks confirm under an obsolete epoch (over budget) | Returned delete |
| A cursor is for one epoch | Six members leave and rejoin with reordered journals; no disk is lost | Returned delete |
| A generation needs enough reported shards | Five members lose it before the commit, and keep the old one (over budget) | Lost upload |
| A server refuses a drop order of an older epoch | A slot moves away and back, and the source returns to the disk with the named copy | Lost upload |
| A move copies before it adds the target | Any move of a shard | No recovery |
| A move waits for a lease on the target | The target reaches only the masters, and 4 members are cut off | No recovery |

Modelling more also hid rules. With the upload mark, an empty log no longer needs three of the rules of recovery, so
their scenarios now use old logs.

## Rules that only an invariant shows

No scenario breaks a promise without one of these 18, so the simulation checks the step that the rule secures. The
first seven invariants are checked in every run, against what the disks have held and the replies contain. The others
do not hold under every fault, and are checked by the scenario that sets up their precondition.

| Invariant | Rules that keep it |
| --- | --- |
| Ten slots have persisted the epoch of a lease | The digest covers the epoch; neither a shared grant nor a delta counts for another epoch |
| A grant is between members, and has the tombstones that its sender once dropped | Only members exchange journals; a member catches up again after a rejoin |
| A running server's journal never returns to an older epoch | A journal ignores an older placement |
| Ten slots have persisted the predecessor of an epoch | An epoch needs leases under the previous one |
| Ten slots have persisted the fence before an incarnation's first epoch | A fence needs a quorum |
| No order from below a server's fence changes its disk | A fenced server refuses older orders |
| A placement has distinct holders, and has replicas until 14 shards were installed | None of the 18: both rules also break a promise |
| Nine slots renew no lease | The two holders of a slot count once |
| A former member that polls learns of its removal | A reply carries a newer placement |
| An acknowledged delete had two rounds under one epoch | A round of an older epoch is ignored |
| A log that has merged a frozen one is frozen | A recovery merges the freeze marks |
| The primary appends nothing after an encode has started | An unconfirmed freeze lasts a lease duration |
| A move never replaces an intact shard by a missing or corrupt one | A move ends if the target loses its copy; a restarted target verifies it again |
| Two recoveries of the masters choose different incarnations | An incarnation has random bits |
| No drop removes the only generation that the live servers can decode | An old generation stays while the new one is unreadable |

Four further checks in the code were removed with no violation in the scenarios and 120 seeds, and have no mutation. Each is reachable, and stays:

| Check | Why |
| --- | --- |
| Ranges are counted once per shard | Fewer than 10 distinct shards do not decode, so a wrong count fails a read instead of waiting for another range. A unit test covers it |
| A fence response with a newer placement is no confirmation | The same response makes the planner adopt that placement first. The check keeps the fence independent of the order of the planner's steps |
| A repair copies a shard that it finds elsewhere | It saves work: a rebuild reads that copy too |
| A prepared copy is not dropped | The member's own shard is verified then, so a drop costs another copy |

## Grants of the previous epoch

A simulated write takes no time, so a peer used to persist a new epoch before it answered the poll that carried it. A fault now
stalls those writes on a group of servers. Random faults include it, and four scenarios check [the rule](deletes.md#grants-of-the-previous-epoch).

| Condition | Scenario | Result without it |
| --- | --- | --- |
| Such a delta is a grant | `deletes-under-the-previous-epoch` | No recovery |
| The delta is not truncated | The same | Returned delete |
| The granter has caught up | `old-disks-at-the-previous-epoch` (over budget) | Returned delete |
| The grant does not count toward the lease epoch | `delete-after-a-stalled-epoch`: a quick delete ignores the lease of a move's source | Returned delete |
| A delta from two epochs back is a grant too | `peers-two-epochs-behind` | No recovery |

The holder's links come from its own epoch E, so its grants are from 9 other slots of E, on caught-up servers that have not passed E.
The overlap with a delete's 10 slots needs no more than that. Three conditions are therefore redundant, and with all three removed the scenarios and 5,000 seeds broke no promise:

| Condition | Why it breaks nothing alone |
| --- | --- |
| The holder had its slot | A peer sends no delta to a server outside its own placement. A holder with a new slot also has no lease until it has merged 10 slots at E. Those include a member that confirmed any quick delete under the previous epoch, and confirm no further one |
| The granter had its slot | A server outside its own placement sends no delta. One that had another slot has the same journal, and counts once, for its slot in E |
| The epochs are adjacent | Ten slots had a lease under the parent of E, so most grants come from servers that have left any older epoch |

All three have since been [removed](deletes.md#grants-of-any-older-epoch), because adjacency cost reads. `peers-two-epochs-behind` used to forbid that lease.
It now requires it, after a delete that the holder and its 3 stalled peers have missed.

## One build for all mutations

Compiling a test binary for each of 53 mutations took most of their 232 s of CPU time. Each mutation now wraps an expression in a test of an
environment variable, so one binary holds them all, and they take about 40 s. That binary must first pass with none active.

Without the rule that a journal ignores an older placement, two epochs replaced each other without end, and the run took
20 GB of memory. A run now fails after 3 million events.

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
With the invariants, the upload mark and retained generations added, seeds 0 to 10,999 and 300,000 to 319,999 passed at commit afb1af6.
With the rule for encodes under adopted epochs, seeds 0 to 9,999, and 100 seeds of each scenario, passed at commit 30a84b1.
Seeds 200,000 to 299,999 passed at commit 99ca5d1: 4.6 billion events in 59 minutes of CPU time.
Seeds 7,000,001 to 7,100,000 passed at commit 77c89ba.
Seed 8,051,357 then failed, on that commit too, through another error in the simulation: a wiped host joined under a new identity beside its old one
and was wiped again, so 5 members were lost on 4 hosts. With each counted, seeds 8,000,001 to 8,100,000 passed at commit edbce23.
With stalled placement writes among the random faults, seeds 0 to 9,999 passed.
Seeds 10,000,001 to 10,100,000 passed at commit 0dd453a.
Seeds 11,000,001 to 11,100,000 passed on the code of commit 6258002.
