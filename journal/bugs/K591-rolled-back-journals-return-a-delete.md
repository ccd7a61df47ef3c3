# K591: journals that were rolled back across a start returned a deleted photo

**Found by** a developer (a model), from a lead of [K500](K500-rollback-across-a-start.md). 4 members miss a delete, 9 return to disks from before a restart, and the last holder of the tombstone is down.
The 13 caught up and served the photo. That exceeds the 4 old disks of the assumptions, but each of the 9 had detected its rollback, and a delete must hold wherever the damage is detected.

| Option | Verdict |
| --- | --- |
| Leave it | A wrong answer after detected damage |
| Mark the journals as damaged | With 9 marks the volume stays unreadable, and cannot be salvaged, even if all 14 members run. The journals are also open by then |
| A rolled-back server counts each peer that reports no rollback | Two such servers can poll each other before the second has learned of its own |
| It counts only peers that have caught up, and merging all 14 always suffices (chosen) | One flag in a journal delta, and one in `peers` |

A member that was not rolled back refuses the replies of a peer until that peer has passed its missed boot, and by then they have the flag. It needs 6 journals without the flag.
Any 6 members that have caught up include one with each tombstone, because at most 4 have missed it. With at most 4 members lost or old, the other 10 catch up first, so nothing waits for an operator.

The flag lasts for the whole boot, because an old disk does not know of every volume, but [new volumes](K600-rollbacks-block-new-volumes.md) are exempt. It is stored until all known journals have caught up. A salvage does not count such a member toward its 6 journals either.

**Cost.** If all members restart, a rolled-back one catches up a round of polls after the others. With 9 or more rollbacks, a volume answers 503 until all 14 members run.

**Limits.** A server detects nothing if its first quorum does not know of the missed boot, as when 10 members are rolled back. One refusal before its catch-up [suffices](K720-catch-up-hides-a-missed-boot.md). If all 10 holders of a tombstone are, no journal has it.

**Tests.** `wholecluster.TestScenarios/rollback-of-9-journals` returns the photo without the fix. The boots of the simulation now have a location, so its rollbacks take this path.
