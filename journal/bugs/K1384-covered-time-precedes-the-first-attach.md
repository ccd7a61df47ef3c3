# K1384: during the first attach, a restore claimed photos that it lacked

**Found by** an independent tester of the fixes to the recoveries (a model).

**Trigger.** A site with a backup attached to one with sealed photos, and both were lost during the fill. The restore exited with 0, and printed a time after 100 uploads that it lacked.

**Cause.** The fix of K1008 only stopped the time. A new mirror inherited the stored one, although its photos were older.

**Fix.** A mirror that is listed before a time was committed under the attachment has no covered time, and neither has a retired volume that returns. The time of the whole is then unknown. A restore prints that of the others, and fails for such a volume unless its copy is complete.

**Cost.** The age is unknown during the first fill, and for a moment if a mirror is created just after a change of leader.

**Tests.** `backupsync.TestMirrorOfTheFirstFillInheritsNoCoveredTime`.
