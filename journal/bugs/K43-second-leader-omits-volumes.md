# K43: A leader without servers confirmed its old volumes

**Found by** an independent tester of the protocols (a model).

**Symptom.** Beside a second Raft group, `list` succeeded and omitted up to half of the photos.

**Cause.** The leader counted each server that had ever reported to it.

**Fix.** `CheckVolumeSet` counts the servers that report now. Without a confirmation, the listing merges the maps of the servers.

**Test.** `bulk.TestLeaderConfirmsNoVolumesOnceItsServersStopReporting` fails without the fix.
The tester's script now stops in its set-up, because it cannot get a second leader since the fix of K80.
