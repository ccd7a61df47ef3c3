# K1008: the covered time ignored the other site

**Found by** an independent tester of the two sites (a model).

**Trigger.** The link between the sites failed, and the site without the backup acknowledged 50 uploads. `backup --wait` succeeded 10 s later, and a restore had none of them.

**Cause.** The covered time came only from the reports of the local servers.

**Fix.** It passes a time only once the mirrors had reached it, and the backup has copied them since. See [the covered time](../covered-time.md).

**Cost.** The time is older by the lag of the mirrors, and stops during a partition until the sites detach.

**Tests.** `backupsync.TestCoveredTimeWaitsForTheUploadsOfThePeerSite`.
