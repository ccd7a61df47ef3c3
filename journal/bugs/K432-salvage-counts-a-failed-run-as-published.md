# K432: The salvage script misjudged which mappings were published

**Found by** an independent tester of the bulk commands (a model), as an incomplete fix of [K396](K396-salvage-skips-an-unpublished-photo.md). A run failed at `retire`, and its uploads were deleted as orphans. The repeat mapped 0 of 39 photos, and exited with 0.
In a directory of the previous script, a repeat instead failed for a photo that the application had deleted.

**Cause.** `mapped.txt` was updated before `retire`, and started empty beside an earlier `old-to-new.tsv`.

**Fix.** It is updated after `retire`. If it is missing, it starts with the IDs of `old-to-new.tsv`.

**Cost.** If the mapping of a failed run is used, a photo that the application then deletes must be added to `mapped.txt`. A mapping of the previous script counts as published even if that run failed at `retire`.

**Test** that fails without the fix: `TestSalvageScriptCountsOnlyTheMappingOfASuccessfulRunAsPublished`. On real processes, the first repeat now fails with `unmapped.txt`, and the second succeeds.
