# K457: Each Raft append walks the whole database

**Found by** a design review (a model), which measured 11 to 15 ms per append at 40,000 entries. Fixed.

**Cause.** `boltReader.readsLastChild` was set for an append, and never read. No test counted the pages.

**Fix.** An append checks only the path to the last leaf of each bucket. The periodic scrub and every other write still check the whole file.
The review suggests an append-only file in place of bbolt. That is a format change for the same gain, so it was left out.

**Test.** `consensus.TestCheckBeforeAnAppendReadsOnlyThePathToTheLastLeaf`: under 10 of over 250 pages.
