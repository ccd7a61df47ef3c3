# K590: one rolled-back replica made an index incomplete

**Found by** `faults.TestFreezeSurvivesReplicaRestarts`, in one run of the CI. One replica returned to a snapshot while the other two restarted. The volume was sealed as `incomplete`
with no photo missing. That is within the tolerance, and f728bdf healed by itself. The test fails only if no log catches up before the rollback.

**Cause.** [K500](K500-rollback-across-a-start.md) gave a detected rollback the [mark of a lost log](../log-marks.md). One such mark makes the union of three restarted logs incomplete.

| Option | Verdict |
| --- | --- |
| Keep that mark | Detecting an old disk makes the result worse than not detecting it. A fault within the tolerance needs an operator |
| Remove it | Three detected rollbacks give 404 again, and the store must not do that for damage that it can detect |
| Ignore a rollback if the other logs have needles | They copy the needles of the rolled-back log before the check |
| A separate mark, which counts if every other log has it too or has never caught up (chosen) | One more map in `expected`, and two flags in a listing |

A log that has never caught up stands for a disk that is older than the volume, whose server cannot know which logs to mark. The rule also needs the upload mark, so an unused volume heals.
The leader does not see the new mark. It would otherwise keep the logs for a replica that is down only for the repair delay, and not for `--max-garbage-age`.

**Limits.** A detected rollback beside two rollbacks within one boot gives the same listings as one beside two restarts, so a later upload can read as not found, as on f728bdf.
One case within the tolerance still needs an `acknowledge`: the volume has an upload mark, but its only current log has never caught up.

**Tests.** `wholecluster.TestScenarios/rollback-of-1-replicas-in-a-restart` and its variant with 2 fail without the fix. `successors-are-rolled-back` now also restarts the three replicas again.

## A mutation that survived

The same CI run passed the simulation without the rule "an incomplete index waits for the log of a live replica". We suspected K500, which was wrong: the mutation also survives on the commit before it.
The parent of 14ff453, which changed how a boot takes its version, still finds it with seed 0. `power-loss-with-two-old-disks` reached the rule only through the order of a replica's first messages.
The rule is needed: `late-log-of-an-old-disk` withholds the placement for 3 s, and fails with seed 0 without it.
