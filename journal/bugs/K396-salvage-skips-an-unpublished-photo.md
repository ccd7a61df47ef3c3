# K396: The salvage script retired a volume although a saved photo had no new ID

**Found by** an independent tester of the bulk commands (a model), by reading. A developer (a model) reproduced it: a run failed after some uploads, and those were deleted as orphans, against the condition of the reconciliation script. The repeat exited with 0.

**Cause.** `put --skip-deleted` ([K358](K358-salvage-script-after-a-delete.md)) takes every delete for one of the application, which cannot know an ID that no run has published.

**Fix.** The script keeps the old IDs that it has published in `mapped.txt`. If a saved photo is neither there nor in the new mapping, it names it in `unmapped.txt`, and fails before it publishes or retires anything.
A delete after the publication still counts as deliberate.

**Cost.** Two sorts of the saved IDs.

**Test** that fails without the fix: `TestSalvageScriptRetiresNothingAfterADeleteOfAnUnpublishedID`. On real processes, the repeat mapped 25 of 30 photos and succeeded. It now fails, and maps all photos after the remedy.
