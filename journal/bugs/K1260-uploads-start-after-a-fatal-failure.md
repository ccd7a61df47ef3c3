# K1260: `put` could start further uploads after a failure that stops it

**Found by** the full test suite: `TestPutStopsWhenEveryUploadWouldFail` counted one upload too many. Nothing was lost, because each started upload is recorded.

**Cause.** A file released its transfer slot before its failure was counted, so a waiting file could start in between.

**Fix.** The slot is released after the result is recorded.

**Cost.** None.

**Test.** The same one. It failed 8 of 600 runs before, and 0 of 600 after.
