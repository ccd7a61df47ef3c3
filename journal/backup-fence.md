# The fence of a restore or a salvage that keeps IDs

## Problem

A volume with fewer than 10 live members can get no ordinary epoch. The first salvage fenced it for good and gave its photos new IDs,
so members that were only cut off could do no harm. With the same IDs they can, in two ways:

1. They keep serving a photo that the new members delete later. With a read quorum of 7, 7 cut-off members suffice.
2. New members have empty, intact journals. They catch up from each other, and serve a photo that the old members had deleted.

## Options

| Option | Result |
| --- | --- |
| Fence as `salvaging`, copy the tombstones to the backup, then create the volume again | Rejected on reading the code. Resolvers, drops and drains all assume that a fenced volume stays fenced |
| An epoch without a generation, as for a volume of another cluster | Rejected. The state would decrease, and photos that survive in shards or logs but are newer than the backup would be lost |
| An epoch that changes only the members, and keeps the state and the generation | Chosen. Surviving shards serve as soon as the tombstones are merged. The rest is an ordinary encode, and a salvage is the same without a source |

## Protocol

1. The leader commits a *forced epoch*: live members keep their slots, and the others are replaced. It has `NeedsTombstones`, and names the
   *witnesses*: the slots whose only holder is live and has an intact journal.
2. No sync under that epoch allows a read, a range names no member epoch, and no delete is acknowledged under it.
3. One job makes every witness persist the epoch and export its tombstones. It stores their union, and the backup's, on 10 slots with the two rounds of a delete.
4. An ordinary epoch clears the flag.
5. An encode takes the needles of missing shards from the backup, or omits them and retains the old generation. The existing check of
   retained generations recovers them if the servers return.

The witnesses are fixed in step 1, because a damaged journal that catches up from the new members would later look intact.
The read gate is in `lease.Member`, not in the read handler. A read that starts before step 1 and is checked after step 4 sees no flag at either end, so leaving the epoch discards its syncs.

## Model

I added the forced epoch, the export, the merge and the clearing to the random-schedule model of the read barrier, which has moves, recoveries of the masters,
old disks and duplicate processes. It has 14 slots, and a read quorum of 7 unless stated. Its checker stands for every possible read. That model is not in the repository; [the simulation](#tests) has the same rules on the real code.

| Variant | Seeds | Violations |
| --- | --- | --- |
| 9 witnesses | 150,000 | 0 |
| 9, with up to 3 or 4 old disks | 150,000 each | 0 |
| 9, with one duplicate | 150,000 | **31** |
| **9 if a member has leased the old epoch, else 10; one duplicate** | 150,000 | **0** |
| The same, with old disks | 150,000 | 0 |
| **The same two, but 9 also if the old epoch has kept every holder** | 150,000 each | **0** |
| 8 | 10,000 | 21 |
| 8, if 10 slots have leased the old epoch | 10,000 | 0 |
| 7 | 10,000 | 1,363 |
| 6, with a read quorum of 10 | 10,000 | 0 |
| 9; deletes are acknowledged under the forced epoch | 10,000 | 202 |
| 9; reads are allowed under it | 10,000 | 144 |
| 9; the export does not persist the epoch | 10,000 | 245 |

The safe variant cleared the flag 164,684 times, and 6,854 of its runs came within one slot of a stale read quorum.

The first design was wrong twice:

- **It did not gate deletes.** Until the last witness has persisted the epoch, 7 old members can still serve, while 10 new ones can already confirm.
- **8 witnesses are not the minimum, and 9 do not always tolerate a duplicate.** If the loss interrupts the last epoch of a move, the 5 lost members may still be at
  the previous one. The move's source is a sixth unfenced slot there, and a duplicate a seventh. One lease under the old epoch proves that 10 slots have left the previous one.
  That rule alone refused 9 witnesses after a freeze during the loss, or after their restart. So the record notes whether its last epoch has kept every holder, which needs no lease.

**Not modelled:** a second forced epoch before the first is cleared (it needs `--old-members-destroyed`), a recovery of the masters to a state before the forced epoch,
uploads, and damaged journals. By counting, 4 old disks among 9 witnesses can hide a tombstone if a slot changed just before; the search did not find that schedule.
A restore also merges the backup's tombstones, and a salvage needs 6 witnesses that have caught up since their start.

## Tests

`lease/forced_test.go` has both gates, `lifecycle/forced_test.go` the witness rules, and `test/backup/lostvolume_test.go` real processes.

`internal/simulation/scenarios_salvage.go` runs the real planner and read barrier, with the read quorum of 7. Its 6 scenarios passed 150 seeds each. `test/mutation` plants 8 bugs, and each returns a deleted photo:

| Planted bug | Schedule that shows it |
| --- | --- |
| A delete is acknowledged under the forced epoch; the epoch ends before the merge; the export does not persist it | 2 slow witnesses still form a read quorum with the 5 hidden members |
| 8 witnesses suffice | A duplicate of one forms a read quorum with the 6 hidden members |
| A read is allowed under the forced epoch | The new members catch up from the 4 witnesses that missed a delete |
| A member vouches for a range under it | 3 damaged journals catch up from those too. Without them the bug survived, because new members have no shard |
| A damaged journal is a witness; a restarted member counts | 4 witnesses missed a delete, and 4 have lost it |

The last schedule first failed on the unchanged code, because the simulated heartbeat did not report a damaged journal. That shows a real limit: a witness whose journal is damaged after its last report
catches up from the new members, and then counts as intact. It is one of the old disks of the table above. With 9 witnesses a tombstone is on 5 of them, and with 6 on as few as 2.

**Seed 31** of `salvage-under-random-losses` did not recover, and the simulation was wrong. A replica that has lost its slot is rolled back, and polls nobody. The leader has missed its later boot,
which the members know, so they refused its log for good. A real server learns of that boot by gossip, as `TestServerWithoutVolumesOrMastersPassesABootThatOnlyAPeerKnows` shows.
The simulation now has gossip, but only after the faults end: during them it would hide the schedules in which a duplicate stays unaware of its successor.
