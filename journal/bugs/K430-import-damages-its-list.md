# K430: An import took its URL list for its own table

**Found by** an independent tester of the bulk commands (a model), as a regression of [K361](K361-first-line-with-its-key-in-another-cell.md). `put --manifest NAME --from-urls NAME.urls` appended IDs to the list, cut a last line without a line end, and exited with 0.

**Cause.** The table of URL digests had that natural name of a list.

**Fix.** The table is `MANIFEST.url-digests`. No release wrote the other name. A list that is the manifest or one of its other files is refused.

**Cost.** None.

**Tests** that fail without the fix: `TestImportLeavesAListWithTheSuffixURLsUnchanged` and `TestImportRefusesAListThatIsAFileOfItsManifest`. On real processes, all keys are stored, and the list is unchanged.
