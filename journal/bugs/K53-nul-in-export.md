# K53: A NUL byte in the export turned photos in use into orphans

**Found by** an independent tester of the data tools (a model). 439 of 4,000 exported photos were deleted.

**Cause.** `grep` took the export for binary, stopped printing, and exited with 0.

**Fix.** `tr` first turns every byte other than a letter or a digit into a line end. That also finds an ID beside an underscore, which `grep -w` had omitted.

**Cost.** None.

**Tests** that fail without the fix: `TestReconciliationReadsEveryIDBesideUnusualBytes`.

The tester's script now passes: 0 of 4,000 are deleted.
