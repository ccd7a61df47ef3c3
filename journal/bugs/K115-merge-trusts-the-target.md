# K115: the merge of two logs could erase the only intact copy of a photo

**Found by** a developer (a model), from reading.

**Cause.** A server has two logs of a volume after a directory returns. `MergeLog` skipped each needle that the larger log listed, and the smaller
log was then removed. A listed needle can be corrupt. The photo is lost only if the other two replicas lack an intact copy too.

**Fix.** The merge drops the target's cached pages, reads back each common needle, and appends the source's copy of one that fails. If that
fails too, both logs stay, and reads prefer the second log's copy of a needle that is known to be damaged.

**Cost.** That start reads the common needles once, up to a whole volume, before the server takes uploads or orders. Not measured.

**Tests.** `needlelog.TestMergeSucceedsOnlyIfTheTargetHasAnIntactCopyOfEachNeedle` and `replica.TestCorruptCopyHidesNoIntactCopyInAnUnmergedLog`
failed before. It was not shown on real processes.
