# K185: A repeated salvage printed `lost` for photos that an earlier run had saved

**Found by** a tester (a model) as a lead, and reproduced on real processes. A salvage saved 9 shards, and `retire` dropped them. The other 5 servers returned, and the repeat listed the saved photos as lost.
An application that removes the `lost` keys from its database would have removed photos that had new IDs.

**Cause.** `lost` meant only that this run could not read the photo.

**Fix.** A photo counts as saved if its intact file is in the output directory. It counts as saved earlier if a live server's record lists its data shard, and records now keep the shards of those they replace.
Only files that the run has verified let a record cover every file.

**Cost.** One more optional key in the salvage record.

**Test** that fails without the fix: `faults.TestFilesThatReturnAfterRetirementAreKeptAndSalvaged`.
