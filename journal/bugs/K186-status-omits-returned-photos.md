# K186: `status` omitted a retired volume whose lost photos had returned

**Found by** a tester (a model) as a lead, and reproduced on real processes. Servers returned after `salvage` and `retire`, with photos that had been reported as lost.
`status` did not list the volume, so nothing told the operator, and the salvage script stopped with "no volume has fewer than 10 live members".

**Cause.** Only a log that had missed a discard made a retired volume visible.

**Fix.** Any shard or needle on a live server that no salvage record covers does. The script also uploads the saved files when no volume is left,
because a repeated salvage releases the files of a retired volume before `put` has run.

**Cost.** `status` is UNREADABLE until the salvage is repeated, or `retire --discard-unsalvaged` gives those photos up. After an exhaustive salvage, it can be so for a moment while a returning server drops its files.

**Tests** that fail without the fix: `faults.TestFilesThatReturnAfterRetirementAreKeptAndSalvaged`, `bulk.TestSalvageScriptUploadsTheSavedPhotosOfARetiredVolume`.
