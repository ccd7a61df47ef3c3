# K423: Masters on a backup from between a salvage and its retirement kept that volume unreadable

**Found by** an independent tester of the operator's tools (a model), on real processes. `status` stayed UNREADABLE, and the salvage script failed on each repeat. No photo was lost.

**Cause.** The fix of [K190](K190-backup-of-masters-before-retirement.md) asks a volume's holders for the placement in their dropped journals, and a fenced placement has no holders.

**Fix.** For a salvaging or salvaged volume, the leader asks its last members.

**Cost.** None measured. Those requests are sent only for a placement of an earlier incarnation.

**Test.** `lifecycle.TestMastersOnABackupAskForTheRetirementOfAFencedVolume` failed before. On real processes, the cluster is HEALTHY after either backup.
