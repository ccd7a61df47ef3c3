# K310: Masters that lost their log released the files of a repeated salvage

**Found by** reading the code (a model), and reproduced by a developer (a model). Servers returned after `retire`, `salvage` was repeated, and the masters then started on empty disks.
The returned shards were erased without a `retire`, so the output directory had the only copy of their photos.

**Cause.** Only the masters' record said that the volume awaited another retirement (K184).

**Fix.** Each salvage record of a retired volume names its epoch, and the next `retire` commits a new one. A leader that finds a record of the current epoch waits for that `retire`.

**Cost.** Salvage records have the optional key 13. A repeated retirement is an epoch.

**Test** that fails without the fix: `wholecluster.TestScenarios/masters-lost-after-a-second-salvage`. On real processes, 0 of 5 returned shards survived before the fix, and 5 after it.
