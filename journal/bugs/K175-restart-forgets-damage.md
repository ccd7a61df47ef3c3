# K175: a restart made a damaged log count as a copy again

**Found by** reading the code (a model), and reproduced on real processes. A read found one photo corrupt in two logs while the third replica was paused and the master was down.
After a restart of the two, the volume stayed writable, and `check-stop` printed SAFE for the only intact copy. Without the restart, the volume was sealed first.

**Cause.** The damaged needles and the request for a seal were only in memory.

**Fix.** The log stores the offsets of up to 64 damaged needles in the unused second sector of its file. A start verifies them, and requests the seal again.
Earlier versions ignore that sector, so the format version is unchanged.

**Cost.** One write and one sync when a needle cannot be replaced, and up to 64 reads at a start. A log that has failed writes the list without a sync.

**Tests.** `replica.TestNeedleThatNoPeerCanReplaceIsReportedAfterARestart` fails without the fix. `needlelog.TestDamageOutlastsRestartsUntilTheNeedleIsIntact` and `TestDamageOfAFailedLogOutlastsARestart` cover the list.
On real processes, the volume is sealed before SAFE, and the photo is readable.
