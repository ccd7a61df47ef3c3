# K68: A line over 64 KiB stopped every repeat

**Found by** an independent tester of the data tools (a model). No line after one with a large metadata column was processed.

**Cause.** The scanner had its default limit.

**Fix.** The parser keeps the cells within the first MiB of a line, and skips the rest. A manifest's line may have 16 MiB.

**Cost.** None.

**Tests** that fail without the fix: `TestIDInputReadsOnlyTheFirstColumnOfEachRow`.

The tester's script now passes: 100 of 100 are imported.
