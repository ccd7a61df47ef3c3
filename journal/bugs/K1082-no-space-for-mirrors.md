# K1082: two empty sites could not mirror each other

**Found by** an independent tester of the two sites (a model).

**Symptom.** With disks of 4.7 volumes, the attach never finished, and 35 of 60 deletes failed.

**Cause.** A mirror needed three times its origin's size limit as headroom, after the site's own pool had taken most. Only that pool could halve its volumes.

**Fix.** A mirror is halved in the same way, and its origin seals once it has nearly filled it. Without room for any log, the copy has only its journals, so deletes work, and is imported after the seal.
The origin then fills at least a sixteenth of its limit. Sealing it at once would make a full peer multiply the volumes without end.

**Cost.** Smaller volumes while space is short. A site without any headroom still creates no copy, because its import would use the reserves for repairs. Deletes of such a volume give 503.

**Tests.** `placement.TestSiteWithItsOwnPoolHasACopyOfEachVolumeOfAnIdenticalSite`, `mirrorsync.TestOriginFreezesOnceItHasNearlyFilledASmallerMirror`.
