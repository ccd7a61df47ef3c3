# K188: The manual's salvage retired healthy volumes

**Found by** an independent tester of the operator's tools (a model). One volume had lost 5 shards and kept its members. The manual said to stop 5 of them, and to run its script.
Up to 256 of 351 photos of healthy volumes then got 503 for ever.

**Cause.** `salvage` refused every volume with a quorum, and the script selected every volume with fewer than 10 live members. A server that merely restarted had the same effect.

**Fix.** `salvage` and `retire --discard-unsalvaged` accept a sealed volume with 10 serving members if it has no log and fewer than 10 readable shards, corrupt ones included. No repair exists for that state.
The fence never depended on the lack of a quorum: it needs only 6 members that persist it. The script now acts only on the volumes that the operator names.

**Cost.** The script needs `VOLUMES`.

**Tests** that fail without the fix: `operations.TestVolumeWithFiveLostShardsIsSalvagedWhileAllMembersRun`, `lifecycle.TestVolumeWithAQuorumIsFencedOnlyIfNoRepairIsPossible`, `bulk.TestSalvageScriptRetiresOnlyAfterEveryPhotoHasANewID`.
