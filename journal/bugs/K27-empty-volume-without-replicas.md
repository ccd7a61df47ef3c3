# K27: an empty volume that lost its 3 replicas stayed unreadable

**Found by** the salvage test, which c210027 then made excuse it.

**Cause.** A seal needed at least one log.

**Fix.** The upload mark is on a quorum before any acknowledgement. If the quorum that confirms the freeze lacks it, the volume is sealed without a log.
Its index is incomplete, so it proves no absence, and a log that returns is still compared with it.

**Cost.** None.

**Tests.** `wholecluster.TestScenarios/empty-volume-without-replicas`, which fails on 9004693. The exceptions in `TestSealedVolumeIsSalvagedAndRetired` and in the simulation's recovery check are removed, and both pass.
