# K51: An empty cell shifted the columns

**Found by** an independent tester of the data tools (a model). `delete -` deleted the photo of the second column, and an import stored the URL of the third. Both exited with 0.

**Cause.** `splitCells` dropped empty cells, because it also served edited manifests.

**Fix.** Input has its own parser, in which a column is its position. An empty required cell fails its line. A manifest of keys is positional too. A manifest of paths stays lenient, because the checksum verifies each path.

**Cost.** A line that is indented with a tab now fails.

**Tests** that fail without the fix: `TestIDInputReadsOnlyTheFirstColumnOfEachRow`, `TestImportFailsLinesWithAnEmptyCell`.

The tester's script now passes: both commands exit with 1 and touch no other photo.
