# K190: Masters on a backup from before a retirement kept that volume unreadable

**Found by** an independent tester of the operator's tools (a model) as a lead, and reproduced in the whole-cluster simulation.
The volume was unreadable with 14 live members and no files, so neither `salvage` nor `retire` accepted it.

**Cause.** The members had dropped their journals. Those keep the retired placement, but appear in no report and in no reply to a fence.

**Fix.** A fence's reply includes a dropped journal's fenced placement. The leader asks the members without a journal while they prevent the quorum of a volume that has no epoch of its incarnation, and adopts the answer.

**Limit.** If every member of the backup's placement was replaced before the retirement, none has that answer.

**Test** that fails without the fix: `wholecluster.TestScenarios/master-backup-before-a-retirement`.
