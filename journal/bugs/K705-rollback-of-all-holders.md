# K705: a delete was lost if all its journals were rolled back, although each server detected that

**Trigger.** At least 10 members of a volume, among them every holder of a tombstone, start on old log devices, and all 14 members run. The deleted photo is served, and `status` does not mention it.
That is far beyond the 4 old disks of the assumptions. Since [K700](K700-rollback-of-one-directory.md) the servers detect it, so the answer should be an error.

**Cause.** [K591](K591-rolled-back-journals-return-a-delete.md) lets a merge of all 14 journals always suffice, because no further journal could add a tombstone.

**Fix.** The tombstone no longer exists, so the only safe answer is 503 for the whole volume. A merge of all 14 now needs 5 journals without a rollback, or 6 during a move, whose target may be empty.
`status` names the state, and `accept-rollback` ends it: the leader tells the rolled-back members, which then count any undamaged journal.

| Option for the command | Verdict |
| --- | --- |
| A flag of the server | It needs restarts, covers all volumes, and stays in a unit file |
| A part of `acknowledge` | The manual has `acknowledge --all` after every restore. It must not bring deleted photos back |
| A field of the placement | No epoch can be issued before 10 members have caught up |
| An intent, and a flag in the leader's orders (chosen) | The servers keep it only until the catch-up, so a later rollback needs another command |

**Cost.** With exactly 10 rolled-back members the volume stays blocked, even if one of the other 4 has the delete in question: another delete may have missed all 4.
If 10 members restart before all their blocked volumes are accepted, the accepted ones need the command again, because the mark is per server.

**A second path.** Rollbacks that only the peers can reveal raced with the catch-up: 10 old members could answer each other first. See [K720](K720-catch-up-hides-a-missed-boot.md).

**Tests.** `wholecluster.TestScenarios/rollback-of-the-disks-with-all-journals` and `rollback-of-all-holders-of-a-delete`.
