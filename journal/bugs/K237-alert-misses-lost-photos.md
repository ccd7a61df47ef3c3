# K237: The alert on missing photos ignored degraded volumes

**Found by** an independent tester of the operator's tools (a model), with the shipped rules in Prometheus. 16 of 100 photos got 503, and no critical alert fired.

**Cause.** `BellstoreVolumesIncomplete` counted the volumes whose health is `incomplete`. With a member down, the health is `degraded`.

**Fix.** The rule uses the new gauge `bellstore_master_volumes_that_may_lack_photos`, which has the count of `status`.

**Test.** `product.TestAlertOnMissingPhotosCountsADegradedVolume`, which fails with the old rule.
