# K430: An import took its URL list for its own table

**Found by** an independent tester of the bulk commands (a model), as a regression of [K361](K361-first-line-with-its-key-in-another-cell.md). `put --manifest NAME --from-urls NAME.urls` appended IDs to the list, cut a last line without a line end, and exited with 0.

**Cause.** The table of URL digests had that natural name of a list.

**Fix.** The table is `MANIFEST.url-digests`. No release wrote the other name.

**Cost.** None. A list that has the name of one of the manifest's own files is still not refused.

**Test** that fails without the fix: `TestImportLeavesAListWithTheSuffixURLsUnchanged`. On real processes, all keys are stored, and the list is unchanged.
