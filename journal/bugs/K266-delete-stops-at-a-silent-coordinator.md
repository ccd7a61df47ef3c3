# K266: a delete gave up when a later coordinator became silent

**Found by** an independent tester of request histories (a model). The first coordinator's rounds timed out, and the second was paused during its wait
for the leases. The delete failed after 6.3 s, with 12 healthy members untried. 9004693 does the same.

**Cause.** Only an attempt that returned extended the retry window. One at a silent server does not return.

**Fix.** The window stays open while fewer than 5 coordinators have been tried and an untried one is responsive, whatever has ended the earlier attempts.
The tester's script failed 300 of 300 deletes before, and none after.

**Cost.** None.

**Test.** `router.TestDeletePassesCoordinatorsThatTurnSilentAfterTheRetryWindow`.
