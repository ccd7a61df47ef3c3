# K444: HEALTHY while new photos depended on one rack

**Found by** an independent tester (a model). One of 4 racks of 5 servers was down for 45 s. Afterwards up to half of the new photos depended on one rack.

**Cause.** The volumes from the outage had 5 slots in a rack. The rebalance skipped unsealed volumes, and `status` ignored racks.

**Fix.** See [the failure tolerance](../failure-tolerance.md#racks). On real processes, 0 of 20 volumes then depended on a rack, and all 400 photos read without one.

**Test.** `scheduler.TestVolumesFromTheOutageOfARackAreSpreadAfterItsReturn`.
