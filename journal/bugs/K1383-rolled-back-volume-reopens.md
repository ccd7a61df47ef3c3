# K1383: a retired volume reopened on rolled-back journals

**Found by** an independent tester of the fixes of the recovery (a model).

**Symptom.** The survivor started on disks from before its deletes, and retired the volume. The attach reopened it, and 5 of 5 deleted photos returned at both sites.

**Cause.** I had exempted retired volumes from the rule that only a journal that has caught up since its start counts. **Wrong guess:** that their members never report a sync. They keep the one from before the retirement.

**Fix.** The exemption is removed. A report of the rollback would not do: a server forgets it once its other volumes have caught up.

**Cost.** After a restart of 9 of its servers, a retired volume needs `restore --from peer --accept-lost-deletes`, even if no delete is lost.

**Tests.** `lifecycle.TestRetiredVolumeOfASiteKeepsItsJournalsAndNeedsThemToReopen`.
