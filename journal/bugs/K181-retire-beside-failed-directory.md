# K181: `salvage` and `retire` took the shards of a failed directory for lost

**Found by** an independent tester of the fixes to logs and drops (a model). 4 servers were down, and a fifth had its shard in a directory that was out of service. `salvage` and `retire` succeeded,
and erased the other 9 shards. After the remount, only 32 of 56 photos could be saved. Since K188, 5 unmounted disks on live servers also sufficed for the fence, which cannot be undone.

**Cause.** A server forgets the shards of a failed directory, so no report showed an unread file.

**Fix.** The leader refuses to fence a volume or to release its files while evidence is missing, as K180 defines it. That includes `--discard-unsalvaged`, whose user may not know of the directory.
A repeated `salvage` is accepted, because it changes neither.

**Cost.** A failed disk on any running server blocks these commands, until it is repaired or replaced, or its server runs without it. The error names it.

**Tests** that fail without the fix: `wholecluster.TestScenarios/salvage-with-failed-directories` and `retire-with-a-failed-directory`. `lifecycle.TestFenceAndRetirementAreRefusedWhileEvidenceIsMissing` covers each state.
