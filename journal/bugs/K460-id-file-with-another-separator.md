# K460: The error for an ID file with commas did not name them

**Found by** an independent tester (a model). `get -` and `delete -` refused each line with "photo ID has 50 characters".

**Fix.** The error names commas, semicolons, vertical bars or spaces as the separator, or the column that has the ID. Such lines are still refused: a delete must not guess at its input.

**Test:** `TestIDInputReadsOnlyTheFirstColumnOfEachRow`.
