# K268: a delete took 25 s to fail if 10 or more members had failing disks

**Found by** an independent tester of deletes (a model). With 10 of 14 disks frozen, 25 of 25 deletes failed after 24.7 s, and not 5 s.

**Cause.** A coordinator blamed the volume only if 5 members confirmed its rounds, in case it was cut off itself. So the caller tried 5 coordinators.

**Fix.** That condition is removed. Since K265, only a member's own refusal or the reports of 5 members count against the volume, and broken links of the coordinator cause neither.
The tester's 25 deletes then failed after 4.9 s.

**Cost.** None.

**Test.** `journalsync.TestCoordinatorBlamesTheVolumeIfMostDisksFail`.
