# K1053: `reconcile` lists a photo as an orphan if the export encodes its ID

**Found by** the developers, as the remainder of [K1040](K1040-reconcile-misreads-exports.md). An export has some IDs as text and others in hexadecimal, in base64, or in pieces of under 13 characters.
`reconcile` lists the latter as orphans. It deletes nothing, and the manual's count and `delete --max-count` stop the delete, but an operator who skips the count loses those photos.

**Cause.** The scanner looks for the text of an ID, and for fragments of it.

**Not yet tried.** Join the hexadecimal and the 3 base64 alignments of each orphan, of its text and of its bytes, as the fragments are joined. That covers what databases print for a binary column.
No check can cover every encoding, or a table that the export omits.

**Test.** `reconcile.TestEncodedPartOfAnExportListsNoOrphan` is expected to fail.
