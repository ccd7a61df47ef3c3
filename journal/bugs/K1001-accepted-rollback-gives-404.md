# K1001: after accept-rollback, acknowledged photos gave 404

**Found by** independent testers of the core and of the backup (models), on real processes.

All servers started on disks from before a volume's first upload. After `accept-rollback`, 60 of 60 photos gave 404 under HEALTHY, and `list` omitted them.

**Cause.** A caught-up journal without the upload mark counted as proof that the volume had no upload. An accepted rollback lets journals catch up that have all lost the mark.

**Fix.** A member stores the mark before it accepts a rollback, so the doubt is in the journals, and outlives the masters and any restart. [Absence](../absence.md) lists the other users of that proof.
The photos now give 503, `list` fails, and the volume becomes incomplete, which `restore` accepts.

**Cost.** A volume that really was empty needs `acknowledge` after an accepted rollback. No node can tell it from the other.

**Test.** `wholecluster.TestScenarios/accepted-rollback-past-the-upload-mark`.
